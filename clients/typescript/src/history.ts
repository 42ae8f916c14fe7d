/**
 * Which history a position is of. After a restore, the same number stands for another transaction.
 *
 * A number cannot carry its history, and a writer and a reader have different tokens, and so different clients. So the
 * clients of a program that name a gateway in common share the histories that they have been given.
 */

import type { Positions } from "./documents.js";
import { Refused } from "./errors.js";

/** The positions of a source that have been seen with one mark. One leader has written them all. */
interface Span {
  first: number;
  last: number;
  /** Whether a caller has been told that it may be undone, or all clients were closed. It then yields to a later span. */
  isDoubted: boolean;
}

const byGateway = new Map<string, Sightings>();

export class Sightings {
  /** By source and mark, from the earliest seen. */
  readonly #spans = new Map<string, Map<string, Span>>();
  /** The latest that has been seen. A number that has not been seen is taken to be of that. */
  #epoch = "";
  #openClients = 0;

  /** Those of a new client. */
  static open(urls: readonly string[]): Sightings {
    const keys = urls.map((url) => url.replace(/\/+$/, ""));
    const sightings = keys.map((key) => byGateway.get(key)).find(Boolean) ?? new Sightings();
    for (const key of keys) if (!byGateway.has(key)) byGateway.set(key, sightings);
    sightings.#openClients++;
    return sightings;
  }

  /** The next client at these addresses may be of another cluster, as in a suite of tests. */
  close(): void {
    if (--this.#openClients > 0) return;
    this.#epoch = "";
    for (const spans of this.#spans.values()) for (const span of spans.values()) span.isDoubted = true;
  }

  /** Takes note of a document's history. It is that of a batch of so many transactions. */
  note<Document extends { readonly history?: string }>(document: Document, count = 1): Document {
    const [epoch = "", ...claims] = (document.history ?? "").split(",");
    this.#epoch = epoch;
    for (const claim of claims) {
      const [source, number, mark] = claim.split(":") as [string, string, string];
      const [first, last] = [Number(number) + 1 - count, Number(number)];
      const spans = this.#spans.get(source) ?? new Map<string, Span>();
      const span = spans.get(mark) ?? { first, last, isDoubted: false };
      [span.first, span.last] = [Math.min(span.first, first), Math.max(span.last, last)];
      this.#spans.set(source, spans.set(mark, span));
    }
    return document;
  }

  /** What is to be sent beside these positions. */
  historyOf(positions: Positions): string {
    const claims = Object.entries(positions).flatMap(([source, position]) => {
      const spans = this.#spansWith(source, position);
      const trusted = spans.filter(([, span]) => !span.isDoubted);
      return (trusted.length > 0 ? trusted : spans.slice(-1)).map(([mark]) => `${source}:${position}:${mark}`);
    });
    return Object.keys(positions).length > 0 ? [this.#epoch, ...claims].filter(Boolean).join() : "";
  }

  /** A request with these positions has failed. A number that has meant two things is refused once. */
  noteFailure(positions: Positions, error: unknown): void {
    if (!(error instanceof Refused && error.code === "position_gone")) return;
    for (const [source, position] of Object.entries(positions)) {
      const spans = this.#spansWith(source, position);
      for (const [, span] of spans.length > 1 ? spans.slice(0, -1) : spans) span.isDoubted = true;
    }
  }

  #spansWith(source: string, position: number): [string, Span][] {
    const spans = Array.from(this.#spans.get(source) ?? []);
    return spans.filter(([, { first, last }]) => first <= position && position <= last);
  }
}
