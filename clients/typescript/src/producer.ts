/**
 * Writing to a source: in order, exactly once, and in batches that form by themselves.
 *
 * A producer has a few batches in flight, and the next is whatever has come up meanwhile. It keeps trying through any
 * outage, for as long as something is queued. Whoever waits for it hears of an outage that has lasted the timeout.
 *
 * Every call is a new transaction, and only the sender retries one. A caller who repeated a `write` would have it written
 * twice, so the producer takes no more while the outcome of one is unheard.
 */

import { Delivery, type Outcome, randomText, temporaryName, type Writer } from "./delivery.js";
import { Aborted, InDoubt, Refused, Unavailable, Unresolved } from "./errors.js";
import { type Gateways, MAX_PAUSE_MS } from "./gateways.js";
import { unref } from "./health.js";
import { Pipeline } from "./pipeline.js";
import { encode, type Encoded, type Transaction } from "./transaction.js";

/** A batch is no larger, unless it is one transaction. Here and below, a character counts as a byte. */
const BATCH_BYTES = 4 << 20;
/** Nor has it more transactions, so that it fits `alone_backlog` with room to spare. */
const BATCH_TRANSACTIONS = 1 << 14;
const DEFAULT_BUFFER_BYTES = 32 << 20;
/** What a waiting transaction counts for, beyond its JSON. */
const TRANSACTION_BYTES = 256;

/** To be exact across its own crashes, a program reads `latestWrite`, goes on from its `checkpoint`, and gives its `seq`. */
export interface ProducerOptions {
  name?: string;
  /** The one before its first. Without it, a name continues after its latest write. */
  seq?: number | undefined;
  /** `send` waits while so much has yet to be acknowledged. The default is 32 MiB. */
  bufferBytes?: number;
}

/** What becomes of a transaction that was sent. */
export interface Receipt {
  /** Waits until it is written. Rejects with `Refused`, `Aborted`, `InDoubt`, or `Unavailable`, after which wait again. */
  position(): Promise<number>;
}

interface Entry extends Encoded {
  /** Whether its caller may have sent more before it hears of a refusal. */
  readonly stopsProducer: boolean;
  /** Its place among those of its producer, from 1, once it is queued. */
  number: number;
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
  readonly #writer: Writer;
  readonly #gateways: Gateways;
  readonly #source: string;
  /** The client's. It has `#close` while something is queued, or nobody has heard of a failure. */
  readonly #unfinished: Set<() => Promise<void>>;
  /** How many transactions it has queued. */
  #count = 0;
  readonly #bufferBytes: number;
  #freeBytes: number;
  /** All that are queued and have no outcome yet. Their numbers are consecutive. */
  readonly #queue: Entry[] = [];
  /** Those that wait for room in the queue. */
  readonly #blocked: (Waiter<void> & { entry: Entry })[] = [];
  /** That of the batch at the front of the queue, once it has been attempted. */
  #delivery: Delivery | undefined;
  /** The batches behind that which have been sent. */
  readonly #pipeline = new Pipeline();
  /** Those whose `write` has ended without their outcome, until a caller has that. */
  readonly #unresolved = new Set<Entry>();
  #isSending = false;
  /** Since when all attempts have failed. */
  #outageSince: number | undefined;
  /** The number of the latest transaction of whose outage a caller has been told. */
  #toldUpTo = 0;
  #retryTimer: ReturnType<typeof setTimeout> | undefined;
  /** Why it has stopped for good. */
  #failure: Refused | InDoubt | undefined;

  /** See `Client.producer`. It writes nothing on a log that lacks the write that it begins after. */
  constructor(
    gateways: Gateways,
    unfinished: Set<() => Promise<void>>,
    source: string,
    options: ProducerOptions,
    { seq: written, history } = { seq: 0, history: "" },
  ) {
    const name = options.name ?? temporaryName();
    const isOnlyWriter = options.name === undefined;
    const offset = options.seq ?? (isOnlyWriter ? 0 : undefined);
    const instance = offset === undefined ? randomText() : undefined;
    this.#writer = { name, isOnlyWriter, written, history, offset, instance, pipeline: randomText() };
    this.#gateways = gateways;
    this.#unfinished = unfinished;
    this.#source = source;
    this.#freeBytes = this.#bufferBytes = options.bufferBytes ?? DEFAULT_BUFFER_BYTES;
  }

  /** The one that it was given, or else a temporary one. That changes once its source has forgotten it. */
  get name(): string {
    return this.#writer.name;
  }

  /** That of the latest transaction that it has queued. A name without a `seq` has it from its first write on. */
  get seq(): number {
    return (this.#writer.offset ?? 0) + this.#count;
  }

  /** Queues a new transaction. It waits only while the buffer is full, and if it rejects, it has queued nothing. */
  async send(transaction: Transaction): Promise<Receipt> {
    const entry = { ...encode(transaction, this.#gateways.sightings), stopsProducer: true, number: 0, waiters: [] };
    await this.#enqueue(entry, performance.now());
    return this.#receipt(entry);
  }

  /**
   * Sends a new transaction, and waits for its position. If it is refused, the producer goes on without it.
   *
   * After `Unavailable` it is still being tried: wait for the error's `receipt`, or `flush`. Until one of those has given
   * its outcome, `write` and `send` reject with `Unresolved`.
   */
  async write(transaction: Transaction): Promise<number> {
    const entry: Entry = {
      ...encode(transaction, this.#gateways.sightings),
      stopsProducer: false,
      number: 0,
      waiters: [],
    };
    const began = performance.now();
    try {
      await this.#enqueue(entry, began);
      return await this.#position(entry, began);
    } catch (error) {
      if (entry.number > 0 && entry.outcome !== error) {
        this.#unresolved.add(entry);
        this.#unfinished.add(this.#close);
        if (error instanceof Unavailable) error.receipt = this.#receipt(entry);
      }
      throw error;
    }
  }

  /**
   * Waits until all that was sent so far is written.
   *
   * Rejects with the failure that has stopped the producer, or the refusal of a `write` that ended without its outcome.
   */
  async flush(): Promise<void> {
    const [last, began] = [this.#blocked.at(-1)?.entry ?? this.#queue.at(-1), performance.now()];
    try {
      if (last) await this.#wait(last, began);
    } catch (error) {
      if (last?.outcome !== error) throw error;
    }
    if (this.#failure) {
      this.#unfinished.delete(this.#close);
      throw this.#failure;
    }
    for (const entry of this.#unresolved) if (entry.outcome !== undefined) await this.#position(entry, began);
    this.#noteIfFinished();
  }

  /** Flushes it, or gives up what is left and says why. */
  readonly #close = async (): Promise<void> => {
    try {
      while (this.#unfinished.has(this.#close)) await this.flush();
    } catch (cause) {
      if (this.#queue.length === 0) throw cause;
      const left = `the last ${this.#queue.length} transactions of ${this.name}, up to seq ${this.seq}`;
      const message = `closed, though ${left}, may not be written; latestWrite tells: ${String(cause)}`;
      const doubt = new InDoubt(message);
      // An attempt may be under way, and which transactions it has is not known here.
      this.#settleFront(this.#queue.map(() => doubt));
      this.#unfinished.delete(this.#close);
      throw new Unavailable(message, { cause });
    }
  };

  #receipt(entry: Entry): Receipt {
    return { position: () => this.#position(entry, performance.now()) };
  }

  #enqueue(entry: Entry, began: number): Promise<void> {
    return new Promise((resolve, reject) => {
      this.#gateways.throwIfClosed();
      const [unresolved] = this.#unresolved;
      if (unresolved && !this.#failure) throw new Unresolved(this.#receipt(unresolved));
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
        entry.number = ++this.#count;
        this.#freeBytes -= size(entry);
        this.#queue.push(entry);
        this.#unfinished.add(this.#close);
        resolve();
      } else break;
      count++;
    }
    this.#blocked.splice(0, count);
    this.#pipeline.wake();
  }

  /** Gives a caller the outcome. */
  async #position(entry: Entry, began: number): Promise<number> {
    try {
      return await this.#wait(entry, began);
    } catch (error) {
      if (error === this.#failure || error instanceof Aborted) this.#unfinished.delete(this.#close);
      throw error;
    } finally {
      if (entry.outcome !== undefined) this.#unresolved.delete(entry);
      this.#noteIfFinished();
    }
  }

  #noteIfFinished(): void {
    if (this.#queue.length === 0 && !this.#failure && this.#unresolved.size === 0) this.#unfinished.delete(this.#close);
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
      const next = this.#delivery ?? this.#nextDelivery();
      if (typeof next === "number") {
        await this.#pipeline.wait(next);
        continue;
      }
      const attempted = performance.now();
      try {
        const outcomes = await (this.#delivery = next).attempt();
        this.#delivery = this.#outageSince = undefined;
        this.#settleFront(outcomes);
      } catch (error) {
        this.#noteOutage(error, attempted);
        break;
      }
    }
    this.#isSending = false;
  }

  /** The batch at the front of the queue, if it is to be seen through. If not, it sends others ahead, and gives a wait. */
  #nextDelivery(): Delivery | number {
    const front = this.#count + 1 - this.#queue.length;
    for (;;) {
      const ahead = this.#pipeline.numbers;
      if (ahead && ahead.start > front) return this.#deliveryOf(this.#batch(0, ahead.start - front));
      const ended = this.#pipeline.pop();
      if (ended) return ended;
      const start = ahead ? ahead.end - front : 0;
      if (start === this.#queue.length) return Infinity;
      const delayMs = this.#pipeline.delayMs(this.#bufferBytes - this.#freeBytes - this.#pipeline.bytes >= BATCH_BYTES);
      if (delayMs > 0) return delayMs;
      const batch = this.#batch(start, this.#queue.length);
      const delivery = this.#deliveryOf(batch);
      // The producer goes on after the refusal of a `write`, so nothing can be sent behind one.
      if (!(ahead || delivery.isConsecutive()) || !batch.every((entry) => entry.stopsProducer)) {
        return ahead ? Infinity : delivery;
      }
      const bytes = batch.reduce((sum, entry) => sum + size(entry), 0);
      this.#pipeline.send(delivery, bytes);
    }
  }

  /** As many as can go together, from the front of a slice of the queue. */
  #batch(start: number, stop: number): Entry[] {
    let bytes = 0;
    const entries = this.#queue.slice(start, Math.min(stop, start + BATCH_TRANSACTIONS));
    const end = entries.findIndex((entry, index, [first]) => {
      bytes += entry.changes.length;
      return index > 0 && (bytes > BATCH_BYTES || entry.isConditional || entry.follows !== first?.follows);
    });
    return end < 0 ? entries : entries.slice(0, end);
  }

  #deliveryOf(transactions: Entry[]): Delivery {
    const batch = { number: (transactions[0] as Entry).number, transactions };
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
        this.#toldUpTo = Math.max(this.#toldUpTo, entry.number);
        waiter.reject(copy());
      }
      entry.waiters = entry.waiters.filter((waiter) => !isOver(waiter));
    }
    this.#retryTimer = setTimeout(() => this.#start(), Math.random() * MAX_PAUSE_MS);
    // A program may end on transactions of whose outage it has been told, but not on others.
    const isTold = (entry: Entry) => entry.number <= this.#toldUpTo && entry.waiters.length === 0;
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
      // What was sent ahead can have been written only behind the transaction that has failed.
      const doubted = this.#failure instanceof InDoubt ? (this.#pipeline.numbers?.end ?? 0) : 0;
      const doubt = new InDoubt(`it was sent behind a transaction that is in doubt: ${this.#failure.message}`);
      for (const entry of this.#queue.splice(0)) settle(entry, entry.number < doubted ? doubt : aborted);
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
