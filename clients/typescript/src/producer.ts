/**
 * Writing to a source: in order, exactly once, and in batches that form by themselves.
 *
 * A producer has one batch in flight, and the next is whatever has come up meanwhile. It keeps trying through any
 * outage, for as long as something is queued. Whoever waits for it hears of an outage that has lasted the timeout.
 */

import {
  Delivery,
  encode,
  type Encoded,
  guardingRows,
  latestWrite,
  type Outcome,
  type Transaction,
  type Writer,
} from "./delivery.js";
import { Aborted, Ambiguous, InDoubt, Refused, Unavailable } from "./errors.js";
import { type Gateways, MAX_PAUSE_MS } from "./gateways.js";
import { unref } from "./health.js";
import { undoers } from "./undoing.js";

/** A batch is no larger, unless it is one transaction. Here and below, a character counts as a byte. */
const BATCH_BYTES = 4 << 20;
const DEFAULT_BUFFER_BYTES = 32 << 20;
/** What a waiting transaction counts for, beyond its JSON. */
const TRANSACTION_BYTES = 256;

/** To be exact across its own crashes, a program gives a `name` that lasts, and the `seq` of its `latestWrite`. */
export interface ProducerOptions {
  name?: string;
  seq?: number | undefined;
  /** `send` waits while so much has yet to be acknowledged. The default is 32 MiB. */
  bufferBytes?: number;
}

/** What becomes of a transaction that was sent. */
export interface Receipt {
  /**
   * Waits until it is written. Rejects with `Refused`, `Aborted`, `InDoubt`, or `Unavailable`, after which wait again.
   * For a `write` that equalled an earlier one it rejects with `Ambiguous`, unless that still stood.
   */
  position(): Promise<number>;
}

interface Entry extends Encoded {
  /** Whether its caller may have sent more before it hears of a refusal. */
  readonly stopsProducer: boolean;
  seq: number;
  outcome?: number | Error;
  waiters: Waiter<number>[];
}

interface Waiter<T> {
  /** When it began to wait. */
  began: number;
  resolve(value: T): void;
  reject(reason: unknown): void;
}

/**
 * Writes to one source, in the order of the calls, whether they are awaited or not.
 *
 * A transaction from `send` that is refused stops the producer: all before it are written, and none after it. So does any
 * that ends `InDoubt`. `Unavailable` drops nothing that was queued: it is tried until the client is closed.
 *
 * Once a restore has undone some of its writes, all further ones are refused.
 */
export class Producer {
  readonly name: string;
  readonly #writer: Writer;
  readonly #gateways: Gateways;
  readonly #source: string;
  /** The client's. It has `#close` while something is queued, or nobody has heard of a failure. */
  readonly #unfinished: Set<() => Promise<void>>;
  #seq: number;
  #freeBytes: number;
  /** All that are queued and have no outcome yet. Their `seq`s are consecutive. */
  readonly #queue: Entry[] = [];
  /** Those that wait for room in the queue. */
  readonly #blocked: (Waiter<void> & { entry: Entry })[] = [];
  /** That of the batch at the front of the queue, once it has been attempted. */
  #delivery: Delivery | undefined;
  /** By `seq`, those whose `write` has ended without their outcome, until a caller has that. */
  readonly #unheard = new Map<number, Entry>();
  /** Those that an equal `write` has repeated before anybody could tell whether they stand, and the `seq` at that call. */
  readonly #repeats = new Map<Entry, number>();
  /** Keeps later calls in their order, while it is open whether a `write` is new. */
  #deciding: Promise<void> | undefined;
  #isSending = false;
  /** Since when all attempts have failed. */
  #outageSince: number | undefined;
  /** The `seq` of the latest transaction of whose outage a caller has been told. */
  #toldUpTo = 0;
  /** The latest `seq` that a caller has been told is written. */
  #confirmed = 0;
  #retryTimer: ReturnType<typeof setTimeout> | undefined;
  /** Why it has stopped for good. */
  #failure: Refused | InDoubt | undefined;

  /** See `Client.producer`. It writes nothing on a log that lacks the `seq` that is `written`. */
  constructor(
    gateways: Gateways,
    unfinished: Set<() => Promise<void>>,
    source: string,
    options: ProducerOptions,
    written = 0,
  ) {
    this.name = options.name ?? `typescript-${crypto.getRandomValues(new BigUint64Array(2)).join("-")}`;
    this.#writer = { name: this.name, isOnlyWriter: options.name === undefined, written, hasOldGateway: false };
    this.#gateways = gateways;
    this.#unfinished = unfinished;
    this.#source = source;
    this.#seq = options.seq ?? 0;
    this.#freeBytes = options.bufferBytes ?? DEFAULT_BUFFER_BYTES;
  }

  /** The number of the latest transaction that it has queued. */
  get seq(): number {
    return this.#seq;
  }

  /** Queues a new transaction. It waits only while the buffer is full, and if it rejects, it has queued nothing. */
  send(transaction: Transaction): Promise<Receipt> {
    return guardingRows(() => this.#send(transaction));
  }

  async #send(transaction: Transaction): Promise<Receipt> {
    const entry = { ...encode(this.#source, transaction), stopsProducer: true, seq: 0, waiters: [] };
    while (this.#deciding) await this.#deciding;
    await this.#enqueue(entry, performance.now());
    return this.#receipt(entry);
  }

  /**
   * Sends a transaction, and waits for its position. If it is refused, the producer goes on without it.
   *
   * After `Unavailable` it is still being tried: wait for the error's `receipt`. An equal call in its place gives the
   * first one's position, if nothing has undone that since. If this producer has, it is a new transaction, and if
   * another may have, it rejects with `Ambiguous`. While the outage lasts, that is left to the receipt and to `flush`.
   */
  write(transaction: Transaction): Promise<number> {
    return guardingRows(() => this.#write(transaction));
  }

  async #write(transaction: Transaction): Promise<number> {
    const fresh = { ...encode(this.#source, transaction), stopsProducer: false, seq: 0, waiters: [] };
    const began = performance.now();
    while (this.#deciding) await this.#deciding;
    let entry: Entry = Array.from(this.#unheard.values()).find((other) => isEqual(other, fresh)) ?? fresh;
    this.#unheard.delete(entry.seq);
    this.#repeats.delete(entry);
    const last = this.#seq + this.#blocked.length;
    const isYetToCome = entry.seq === last && entry.outcome === undefined && this.#delivery?.isInDoubt === false;
    try {
      if (entry !== fresh) {
        let decide = () => {};
        this.#deciding = new Promise((resolve) => (decide = resolve));
        try {
          if (!(await this.#standsForItsEqual(entry, began))) entry = fresh;
        } finally {
          this.#deciding = undefined;
          decide();
        }
      }
      if (entry === fresh) await this.#enqueue(entry, began);
      return await this.#position(entry, began);
    } catch (error) {
      if (entry.seq > 0 && entry.outcome !== error) {
        this.#unheard.set(entry.seq, entry);
        const isUndecided = entry !== fresh && !isYetToCome && !(error instanceof Ambiguous);
        if (isUndecided) this.#repeats.set(entry, last);
        if (isUndecided || entry.outcome instanceof Refused) this.#unfinished.add(this.#close);
        if (error instanceof Unavailable) error.receipt = this.#receipt(entry, isUndecided ? last : undefined);
      }
      throw error;
    }
  }

  /**
   * Waits until all that was sent so far is written.
   *
   * Rejects with the failure that has stopped the producer, or the refusal of a `write` that ended without its outcome,
   * or with `Ambiguous` for one that has queued nothing.
   */
  flush(): Promise<void> {
    return guardingRows(() => this.#flush());
  }

  async #flush(): Promise<void> {
    while (this.#deciding) await this.#deciding;
    const newest = this.#seq;
    await this.#waitForAll(performance.now());
    if (this.#failure) {
      this.#unfinished.delete(this.#close);
      throw this.#failure;
    }
    const refused = this.#unheardRefusal();
    if (refused) await this.#position(refused, performance.now());
    if (!this.#unheard.has(newest)) this.#confirmed = Math.max(this.#confirmed, newest);
    for (const [earlier, last] of Array.from(this.#repeats)) await this.#confirmRepeat(earlier, last);
    this.#noteIfFinished();
  }

  /** Flushes it, or gives up what is left and says why. */
  readonly #close = async (): Promise<void> => {
    try {
      while (this.#unfinished.has(this.#close)) await this.flush();
    } catch (cause) {
      if (this.#queue.length === 0) throw cause;
      const left = `the last ${this.#queue.length} transactions of ${this.name}, up to seq ${this.#seq}`;
      const message = `closed, though ${left}, may not be written; latestWrite tells: ${String(cause)}`;
      const doubt = new InDoubt(message);
      // An attempt may be under way, and which transactions it has is not known here.
      this.#settleFront(this.#queue.map(() => doubt));
      this.#unfinished.delete(this.#close);
      throw new Unavailable(message, { cause });
    }
  };

  /** `repeatedAfter` is for an equal `write` that has queued nothing. */
  #receipt(entry: Entry, repeatedAfter?: number): Receipt {
    const position = async () => {
      if (repeatedAfter !== undefined) await this.#confirmRepeat(entry, repeatedAfter);
      return this.#position(entry, performance.now());
    };
    return { position: () => guardingRows(position) };
  }

  /** Whether an equal `write` has the outcome of this one, or is a new transaction. */
  async #standsForItsEqual(earlier: Entry, began: number): Promise<boolean> {
    await this.#waitForAll(began);
    if (typeof earlier.outcome !== "number") return !(earlier.outcome instanceof Refused);
    let isAmbiguous = false;
    for await (const { producer, seq } of this.#undoers(earlier, earlier.outcome)) {
      if (producer === this.name && !this.#unheard.has(seq ?? 0)) return false;
      isAmbiguous = true;
    }
    if (isAmbiguous) throw new Ambiguous(this.#receipt(earlier));
    return true;
  }

  /** Rejects with `Ambiguous` if it may have been undone before an equal `write`, which came after the `seq` `last`. */
  async #confirmRepeat(earlier: Entry, last: number): Promise<void> {
    await this.#waitForAll(performance.now());
    let isUndone = false;
    if (typeof earlier.outcome === "number") {
      for await (const { producer, seq } of this.#undoers(earlier, earlier.outcome)) {
        isUndone ||= producer !== this.name || (seq ?? 0) <= last;
      }
    }
    if (this.#repeats.get(earlier) === last) this.#repeats.delete(earlier);
    this.#noteIfFinished();
    if (isUndone) throw new Ambiguous(this.#receipt(earlier));
  }

  /** As `undoers`. A restore counts as this producer's own doing, and so does a new checkpoint if the rows stand. */
  async *#undoers(written: Entry, position: number): ReturnType<typeof undoers> {
    try {
      const latest = await latestWrite(this.#gateways, this.#source, this.name, {});
      if (!latest || latest.seq < written.seq) {
        yield { producer: this.name };
        return;
      }
      let doRowsStand = true;
      for await (const undoer of undoers(this.#gateways, this.#source, written, position)) {
        doRowsStand = false;
        yield undoer;
      }
      const checkpoint = JSON.parse(written.checkpoint) as string | null;
      const isReplaced = doRowsStand && checkpoint !== null && checkpoint !== latest.checkpoint;
      const isByWrite = this.#confirmed > written.seq || this.#unheard.has(latest.seq);
      if (isReplaced && isByWrite) yield { producer: this.name, seq: latest.seq };
    } catch (error) {
      if (!(error instanceof Refused)) throw error;
      yield {};
    }
  }

  #enqueue(entry: Entry, began: number): Promise<void> {
    return new Promise((resolve, reject) => {
      this.#gateways.throwIfClosed();
      this.#blocked.push({ entry, began, resolve, reject });
      this.#admit();
      this.#start();
    });
  }

  /** Moves transactions into the queue while there is room. One that is larger than the buffer goes alone. */
  #admit(): void {
    let count = 0;
    for (const { entry, resolve, reject } of this.#blocked) {
      if (this.#failure) {
        const aborted = new Aborted(this.#failure);
        this.#unfinished.delete(this.#close);
        settle(entry, aborted);
        reject(aborted);
      } else if (size(entry) <= this.#freeBytes || this.#queue.length === 0) {
        entry.seq = ++this.#seq;
        this.#freeBytes -= size(entry);
        this.#queue.push(entry);
        this.#unfinished.add(this.#close);
        resolve();
      } else break;
      count++;
    }
    this.#blocked.splice(0, count);
  }

  /** Gives a caller the outcome. */
  async #position(entry: Entry, began: number): Promise<number> {
    try {
      const position = await this.#wait(entry, began);
      this.#confirmed = Math.max(this.#confirmed, entry.seq);
      return position;
    } catch (error) {
      if (error === this.#failure || error instanceof Aborted) this.#unfinished.delete(this.#close);
      throw error;
    } finally {
      if (entry.outcome !== undefined) this.#unheard.delete(entry.seq);
      this.#noteIfFinished();
    }
  }

  #unheardRefusal(): Entry | undefined {
    return Array.from(this.#unheard.values()).find(({ outcome }) => outcome instanceof Refused);
  }

  #noteIfFinished(): void {
    const isAllHeard = !this.#failure && this.#repeats.size === 0 && !this.#unheardRefusal();
    if (this.#queue.length === 0 && isAllHeard) this.#unfinished.delete(this.#close);
  }

  async #waitForAll(began: number): Promise<void> {
    const last = this.#blocked.at(-1)?.entry ?? this.#queue.at(-1);
    try {
      if (last) await this.#wait(last, began);
    } catch (error) {
      if (last?.outcome !== error) throw error;
    }
  }

  #wait(entry: Entry, began: number): Promise<number> {
    return new Promise((resolve, reject) => {
      entry.waiters.push({ began, resolve, reject });
      if (entry.outcome === undefined) this.#start();
      else settle(entry, entry.outcome);
    });
  }

  /** The sender starts after the caller's code, so that what that sends without a pause goes in one batch. */
  #start(): void {
    if (this.#isSending) return;
    this.#isSending = true;
    clearTimeout(this.#retryTimer);
    queueMicrotask(() => void this.#run());
  }

  /** The sender. It ends when nothing is queued, or to start again after a pause. */
  async #run(): Promise<void> {
    while (this.#queue.length > 0) {
      const attempted = performance.now();
      try {
        const outcomes = await (this.#delivery ??= this.#nextDelivery()).attempt();
        this.#delivery = this.#outageSince = undefined;
        this.#settleFront(outcomes);
      } catch (error) {
        this.#noteOutage(error, attempted);
        break;
      }
    }
    this.#isSending = false;
  }

  #nextDelivery(): Delivery {
    let bytes = 0;
    const end = this.#queue.findIndex((entry, index, [first]) => {
      bytes += entry.changes.length;
      return index > 0 && (bytes > BATCH_BYTES || entry.follows !== first?.follows);
    });
    const batch = {
      seq: this.#seq + 1 - this.#queue.length,
      transactions: this.#queue.slice(0, end < 0 ? undefined : end),
    };
    return new Delivery(this.#gateways, this.#source, this.#writer, batch);
  }

  /** Tells those who have waited long enough, and has the sender start again. */
  #noteOutage(error: unknown, attempted: number): void {
    const [since, now] = [(this.#outageSince ??= attempted), performance.now()];
    // Time does not mend a token, nor whatever its function has thrown.
    const isUrgent = !(error instanceof Unavailable) || error.cause instanceof Refused;
    const isOver = ({ began }: Waiter<never>) =>
      began <= attempted && (isUrgent || now - Math.max(began, since) >= this.#gateways.timeoutMs);
    // Each caller gets its own, which may be given a receipt.
    const copy = () => (error instanceof Unavailable ? new Unavailable(error.message, { cause: error.cause }) : error);
    // Those behind one that is not queued must not overtake it.
    const dropped = this.#blocked.some(isOver) ? this.#blocked.splice(0) : [];
    for (const waiter of dropped.flatMap((blocked) => [blocked, ...blocked.entry.waiters])) waiter.reject(copy());
    for (const entry of this.#queue) {
      for (const waiter of entry.waiters.filter(isOver)) {
        this.#toldUpTo = Math.max(this.#toldUpTo, entry.seq);
        waiter.reject(copy());
      }
      entry.waiters = entry.waiters.filter((waiter) => !isOver(waiter));
    }
    this.#retryTimer = setTimeout(() => this.#start(), Math.random() * MAX_PAUSE_MS);
    // A program may end on transactions of whose outage it has been told, but not on others.
    const isTold = (entry: Entry) => entry.seq <= this.#toldUpTo && entry.waiters.length === 0;
    if (this.#blocked.length === 0 && this.#queue.every(isTold)) unref(this.#retryTimer);
  }

  #settleFront(outcomes: readonly Outcome[]): void {
    for (const [index, entry] of this.#queue.splice(0, outcomes.length).entries()) {
      const outcome = outcomes[index] as Outcome;
      this.#freeBytes += size(entry);
      if (outcome instanceof InDoubt || (outcome instanceof Refused && entry.stopsProducer)) this.#failure ??= outcome;
      settle(entry, outcome);
    }
    if (this.#failure) {
      const aborted = new Aborted(this.#failure);
      for (const entry of this.#queue.splice(0)) settle(entry, aborted);
    }
    this.#noteIfFinished();
    this.#admit();
  }
}

function settle(entry: Entry, outcome: number | Error): void {
  entry.outcome = outcome;
  for (const waiter of entry.waiters.splice(0)) {
    if (typeof outcome === "number") waiter.resolve(outcome);
    else waiter.reject(outcome);
  }
}

function size(entry: Entry): number {
  return TRANSACTION_BYTES + entry.changes.length;
}

function isEqual(a: Encoded, b: Encoded): boolean {
  return a.changes === b.changes && a.follows === b.follows && a.checkpoint === b.checkpoint;
}
