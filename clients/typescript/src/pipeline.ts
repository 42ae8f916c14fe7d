/**
 * Several batches of one producer in flight, for one that is far from the cluster or has much to write.
 *
 * Only each batch's first attempt is made ahead, and their ends are taken in order. If one has failed, the producer goes
 * on with that batch as if it were the only one, as all before it have been answered, and sends nothing new meanwhile.
 * The log applies a batch only after its predecessor, so none behind one that is refused is ever written.
 */

import type { Delivery } from "./delivery.js";

/** The most batches in flight. */
const DEPTH = 8;
/** Batches that are not full get a place for each such part of the quickest round trip. A nearby producer has one. */
const ROUND_TRIP_PER_BATCH_MS = 8;
/** While answers take longer, the link or the cluster has enough to do with one batch. */
const CONGESTED_MS = 1000;

export class Pipeline {
  readonly #batches: { delivery: Delivery; bytes: number; hasSucceeded?: boolean }[] = [];
  #lastSent = -Infinity;
  #quickestMs = Infinity;
  #latestMs = 0;
  /** Ends the present `wait`. */
  wake = () => {};

  /** What its batches count for in the buffer. */
  get bytes(): number {
    return this.#batches.reduce((sum, { bytes }) => sum + bytes, 0);
  }

  /** The numbers of its first transaction and of the one after its last, unless it is empty. */
  get numbers(): { start: number; end: number } | undefined {
    const [first, last] = [this.#batches[0]?.delivery.batch, this.#batches.at(-1)?.delivery.batch];
    return first && last && { start: first.number, end: last.number + last.transactions.length };
  }

  /** For how long the next batch is to be held back, unless an attempt ends. They are spread over a round trip. */
  delayMs(isFull: boolean): number {
    if (this.#batches.length === 0) return 0;
    const parts = Math.floor(Math.min(this.#quickestMs, this.#latestMs) / ROUND_TRIP_PER_BATCH_MS);
    const places = isFull ? DEPTH : Math.min(DEPTH, parts);
    const hasFailed = this.#batches.some(({ hasSucceeded }) => hasSucceeded === false);
    if (this.#batches.length >= places || hasFailed || this.#latestMs > CONGESTED_MS) return Infinity;
    return Math.max(0, this.#lastSent + this.#latestMs / places - performance.now());
  }

  /** Begins a batch's first attempt. */
  send(delivery: Delivery, bytes: number): void {
    const [batch, began] = [{ delivery, bytes }, (this.#lastSent = performance.now())];
    void delivery.attemptAhead(this.#batches.push(batch) - 1).then((hasSucceeded) => {
      const tookMs = performance.now() - began;
      if (hasSucceeded || tookMs > CONGESTED_MS)
        this.#quickestMs = Math.min(this.#quickestMs, (this.#latestMs = tookMs));
      Object.assign(batch, { hasSucceeded });
      this.wake();
    });
  }

  /** The earliest batch, if its first attempt has ended. */
  pop(): Delivery | undefined {
    return this.#batches[0]?.hasSucceeded === undefined ? undefined : this.#batches.shift()?.delivery;
  }

  /** Waits for so long at most, until an attempt ends or `wake` is called. */
  wait(ms: number): Promise<void> {
    return new Promise((resolve) => {
      const timer = ms < Infinity ? setTimeout(resolve, ms) : undefined;
      this.wake = () => resolve(clearTimeout(timer));
    });
  }
}
