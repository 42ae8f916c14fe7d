/**
 * Getting a batch into a source's log, and knowing whether it is there.
 *
 * An attempt without an answer is *in doubt*: it may have been written, or may yet be. The refusal of a retry does not
 * settle that, as a revision may have removed a relation in between. The producer's latest `seq` shows whether it has been
 * written. If not, it is *fenced*: any other write with its first `seq`, if only an empty one, keeps it out for good.
 *
 * Nothing is written on a log that has lost what was acknowledged, as by a restore. A batch that directly follows that is
 * `consecutive`. Before any other, the producer's latest `seq` is read.
 *
 * A made-up name is *temporary*: a tenant's source may forget it, and then refuses it for good. With no attempt in doubt,
 * the producer goes on under another.
 */

import type { LatestWrite } from "./documents.js";
import { InDoubt, Refused, Unavailable } from "./errors.js";
import { type Call, type Gateways, ignore, segment } from "./gateways.js";
import { encode, type Encoded } from "./transaction.js";

/** Transactions with consecutive `seq`s. */
export interface Batch {
  /** The first one's place among those of its producer, from 1. */
  readonly number: number;
  readonly transactions: readonly Encoded[];
}

/** A producer, as its deliveries know it. */
export interface Writer {
  name: string;
  /** A name that its caller chose may have other writers, so its `seq` does not prove what was written. */
  readonly isOnlyWriter: boolean;
  /** The latest `seq` that it has seen written. */
  written: number;
  /** That of that write. After a restore, a namesake may have come to the same `seq`. */
  history: string;
  /** A transaction's `seq` less its number. There is none until the name's latest write has been read. */
  offset: number | undefined;
  /** Another producer of that name may take the same `seq`. This keeps an equal write from passing for a retry. */
  readonly instance: string | undefined;
  /** The id of its pipeline. */
  readonly pipeline: string;
}

type Written = Pick<LatestWrite, "position" | "history">;

export type Outcome = number | Refused | InDoubt;

/** What is known of one batch, until some of it has an outcome. Each request goes once to each gateway at most. */
export class Delivery {
  readonly #gateways: Gateways;
  readonly #source: string;
  readonly #writer: Writer;
  readonly batch: Batch;
  /** What the next attempt has. */
  #transactions: readonly Encoded[];
  readonly #doubt = { attempts: 0 };
  /** How many transactions the largest attempt in doubt has. */
  #doubted = 0;
  /** One that has been sent, and the refusal that it will make final. */
  #fence: [Encoded, Refused] | undefined;
  /** Whether the batch goes with the id of a pipeline. A fence does not, and so keeps out the batches behind it too. */
  #isPipelined = false;
  /** The answer to an attempt that was made ahead. */
  #firstAnswer: Promise<string> | undefined;
  /** Whether the producer has taken a new name for it. */
  #isRenamed = false;

  constructor(gateways: Gateways, source: string, writer: Writer, batch: Batch) {
    this.#gateways = gateways;
    this.#source = source;
    this.#writer = writer;
    this.batch = batch;
    this.#transactions = batch.transactions;
  }

  get #name(): string {
    return this.#writer.name;
  }

  /** That of its first transaction. */
  get #seq(): number {
    return (this.#writer.offset ?? 0) + this.batch.number;
  }

  /** Makes the first attempt while so many batches before it are in flight. It may fail for their sake. */
  async attemptAhead(unanswered: number): Promise<boolean> {
    this.#isPipelined = true;
    const answer = this.#send(this.#transactions, true, unanswered);
    const hasSucceeded = await answer.then(
      () => true,
      () => false,
    );
    if (hasSucceeded || unanswered === 0) this.#firstAnswer = answer;
    if (this.#doubt.attempts > 0) this.#doubted = this.#transactions.length;
    return hasSucceeded;
  }

  /** The outcomes of some transactions from the front of the batch. If it rejects, call it again. */
  async attempt(): Promise<Outcome[]> {
    try {
      for (;;) {
        const outcomes = await (this.#fence ? this.#fenceOff(...this.#fence) : this.#attemptBatch());
        if (outcomes.length > 0 && !this.#renameAfter(outcomes[0])) return outcomes;
      }
    } catch (cause) {
      if (!(cause instanceof Refused)) throw cause;
      // This refusal says nothing of the batch. One of the token or of the moment may pass.
      if (cause.status === 401 || isPassing(cause)) throw new Unavailable(cause.message, { cause });
      return this.#giveUp(`the cluster does not say: ${cause.message}`);
    }
  }

  /** Takes a new name if the source has forgotten its own, and certainly lacks the batch. */
  #renameAfter(outcome: Outcome | undefined): boolean {
    const isForgotten = outcome instanceof Refused && outcome.code === "producer_forgotten";
    if (!isForgotten || !this.#writer.isOnlyWriter || this.#doubted > 0 || this.#isRenamed) return false;
    this.#writer.name = temporaryName();
    this.#writer.written = 0;
    this.#isRenamed = true;
    return true;
  }

  /** Nothing, if something else is to be tried next. */
  async #attemptBatch(): Promise<Outcome[]> {
    const batch = this.#transactions;
    const refused = this.#writer.offset === undefined && (await this.#continueAfterLatest());
    if (refused) return batch.map(() => refused);
    let rewound = this.isConsecutive() ? undefined : await this.#rewound();
    const answer = rewound ?? (await this.#post(batch));
    if (typeof answer === "number") return positions(batch.length, answer);
    if (answer.code === "seq_conflict") rewound ??= await this.#rewound();
    if (rewound) return Array<Outcome>(batch.length).fill(rewound);
    if (isPassing(answer)) throw answer;
    const latest = this.#doubted > 0 ? await this.#latest() : undefined;
    if (latest && latest.seq >= this.#seq) return this.#writtenUpTo(latest, answer);
    if (batch.length > 1 && (answer.status === 400 || answer.status === 413)) {
      // Ever smaller batches write all that precedes the bad one, and single it out.
      this.#transactions = batch.slice(0, batch.length >> 1);
    } else if (latest) {
      // It leaves the producer as it is, or it would publish half of an open transaction.
      const [empty, checkpoint] = [encode({}, this.#gateways.sightings), JSON.stringify(latest.checkpoint)];
      this.#fence = [{ ...empty, checkpoint, continued: latest.continued }, answer];
    } else {
      return batch.map(() => answer);
    }
    return [];
  }

  /** Numbers the batch after its name's latest write, or gives its refusal. */
  async #continueAfterLatest(): Promise<Refused | undefined> {
    let latest: LatestWrite;
    try {
      latest = await this.#latest();
    } catch (error) {
      if (!(error instanceof Refused) || isPassing(error)) throw error;
      return error;
    }
    const rewound = latest.seq < this.#writer.written && (await this.#rewound());
    if (rewound) return rewound;
    if (latest.continued) {
      const danger = `${this.#name} has left a transaction in parts unfinished, and this write would publish half of it`;
      return conflict(`${danger}; to end it, give the seq of latestWrite`);
    }
    this.#writer.offset = latest.seq + 1 - this.batch.number;
    this.#writer.written = latest.seq;
    this.#writer.history = latest.history;
    return undefined;
  }

  /** Whether it comes next after the latest that is written. */
  isConsecutive(): boolean {
    const { offset, written } = this.#writer;
    return offset !== undefined && written > 0 && written === this.#seq - 1;
  }

  /** The refusal of all further writes, if the log has lost some that were acknowledged. */
  async #rewound(): Promise<Refused | undefined> {
    const { written } = this.#writer;
    try {
      if (written === 0 || (await this.#latest()).seq >= written) return undefined;
    } catch (error) {
      if (!(error instanceof Refused) || isPassing(error)) throw error;
      return this.#doubted > 0 ? undefined : error;
    }
    const loss = `${this.#source} has been put back to before seq ${written} of the producer ${this.#name}`;
    return conflict(`${loss}; make a new producer, and go on from what latestWrite gives`);
  }

  /** The refusal, unless an attempt that was in doubt has come first. */
  async #fenceOff(fence: Encoded, refusal: Refused): Promise<Outcome[]> {
    const answer = await this.#post([fence]);
    if (typeof answer === "number") return [refusal];
    if (answer.code !== "seq_conflict") throw answer;
    return this.#writtenUpTo(await this.#latest(), refusal);
  }

  #writtenUpTo(latest: LatestWrite, refusal: Refused): Outcome[] {
    const count = latest.seq + 1 - this.#seq;
    const isOwn = this.#writer.isOnlyWriter && count > 0 && count <= this.#doubted;
    if (!isOwn) return this.#giveUp(`its retry was refused: ${refusal.message}`);
    this.#writer.written = latest.seq;
    this.#gateways.sightings.note(latest, count);
    return positions(count, latest.position);
  }

  /** The outcomes of the transactions that may have been written. */
  #giveUp(why: string): InDoubt[] {
    const advice = `by latestWrite or in the log of ${this.#source}, look for the producer ${this.#name}`;
    const message = (index: number) => `it may have been written, and ${why}; ${advice} with seq ${this.#seq + index}`;
    return Array.from({ length: this.#doubted }, (_, index) => new InDoubt(message(index)));
  }

  /** The producer's latest write, but none that was sent behind the batch. */
  async #latest(): Promise<LatestWrite> {
    const latest: (LatestWrite & { earlier?: (Written & { seq: number })[] }) | undefined = await latestWrite(
      this.#gateways,
      this.#source,
      this.#name,
      { timeoutMs: 0 },
    );
    const own = latest?.earlier?.find(({ seq }) => this.#isPipelined && seq >= this.#seq);
    return latest ? { ...latest, ...own } : { seq: 0, position: 0, history: "", checkpoint: null };
  }

  #send(batch: readonly Encoded[], isConsecutive: boolean, unanswered: number): Promise<string> {
    const [first, last] = [batch[0], batch.at(-1)] as [Encoded, Encoded];
    const [{ name, instance }, consecutive] = [this.#writer, isConsecutive || undefined];
    const pipeline = this.#isPipelined && !this.#fence ? { id: this.#writer.pipeline, unanswered } : undefined;
    // After a change of name, only this shows a restore.
    const previous = (!(this.#writer.isOnlyWriter && this.#writer.written > 0) && this.#writer.history) || undefined;
    const { continued } = last;
    const members = { producer: name, seq: this.#seq, instance, consecutive, pipeline, previous, continued };
    const key = JSON.stringify(members).slice(1, -1);
    const header = `${key},${first.follows},"checkpoint":${last.checkpoint}`;
    const [endpoint, changes] =
      first === last
        ? ["transactions", first.changes]
        : ["batches", `"transactions":[${batch.map((each) => `{${each.changes}}`).join()}]`];
    const body = { type: "application/json", text: `{${header},${changes}}` };
    const path = `sources/${segment(this.#source)}/${endpoint}`;
    return this.#gateways.send({ method: "POST", path, body, timeoutMs: 0, doubt: this.#doubt });
  }

  async #post(batch: readonly Encoded[]): Promise<number | Refused> {
    const [first, firstAnswer] = [batch[0] as Encoded, this.#firstAnswer];
    this.#firstAnswer = undefined;
    try {
      const answer = await (firstAnswer ?? this.#send(batch, this.isConsecutive(), 0));
      this.#doubt.attempts++;
      const { position, history } = this.#gateways.sightings.note(JSON.parse(answer) as Written, batch.length);
      this.#writer.history = history;
      this.#writer.written = this.#seq + batch.length - 1;
      return position;
    } catch (error) {
      this.#gateways.sightings.noteFailure(first.followed, error);
      if (error instanceof Refused) return error;
      throw error;
    } finally {
      if (this.#doubt.attempts > 0) this.#doubted = Math.max(this.#doubted, batch.length);
    }
  }
}

export async function latestWrite(
  gateways: Gateways,
  source: string,
  producer: string,
  options: Partial<Call>,
): Promise<LatestWrite | undefined> {
  const path = `sources/${segment(source)}/producers/${segment(producer)}`;
  const text = await gateways.send({ ...options, method: "GET", path }).catch(ignore("unknown_producer"));
  return text === undefined ? undefined : gateways.sightings.note(JSON.parse(text) as LatestWrite);
}

export function randomText(): string {
  return crypto.getRandomValues(new BigUint64Array(2)).join("-");
}

export function temporaryName(): string {
  return `typescript-${randomText()}~made~${Date.now()}`;
}

/** Whether it is of the token or of the moment, and says nothing of the batch. */
function isPassing(refusal: Refused): boolean {
  return refusal.code === "token_expired" || (refusal.status === 429 && refusal.code !== "too_many_facts");
}

function conflict(detail: string): Refused {
  return new Refused({ code: "seq_conflict", status: 409, detail });
}

function positions(count: number, last: number): number[] {
  return Array.from({ length: count }, (_, index) => last + 1 - count + index);
}
