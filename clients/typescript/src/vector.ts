/** Makes whole the events that name only the positions that have moved. */

import type { Positions } from "./documents.js";

interface Stamp {
  readonly positions: Positions;
  readonly history: string;
}

/** As of a stream's last event. */
export class Vector {
  #last: Stamp = { positions: {}, history: "" };
  /** The items of its history by their sources, once an event has lacked some. */
  #claims = new Map<string, string>();

  /** Takes those of the next event, and gives all positions and their history. */
  complete({ positions, history }: Stamp, isMoved: boolean): Stamp {
    if (isMoved) {
      const [epoch, ...claims] = history.split(",");
      const earlier = this.#claims.size > 0 ? [] : this.#last.history.split(",").slice(1);
      for (const claim of [...earlier, ...claims]) this.#claims.set(claim.slice(0, claim.indexOf(":")), claim);
      [positions, history] = [{ ...this.#last.positions, ...positions }, [epoch, ...this.#claims.values()].join()];
    } else {
      this.#claims.clear();
    }
    this.#last = { positions: { ...positions }, history };
    return { positions, history };
  }
}
