/**
 * Getting a batch into a source's log, and knowing whether it is there.
 *
 * An attempt without an answer is *in doubt*: it may have been written, or may yet be. The refusal of a retry does not
 * settle that, as a revision may have removed a relation in between. The producer's latest `seq` shows whether it has been
 * written. If not, it is *fenced*: any other write with its first `seq`, if only an empty one, keeps it out for good.
 *
 * Nothing is written on a log that has lost what was acknowledged, as by a restore. A batch that directly follows that is
 * `consecutive`. Before any other, the producer's latest `seq` is read.
 */

import type { LatestWrite, Positions, Value } from "./documents.js";
import { InDoubt, Refused, Unavailable } from "./errors.js";
import { type Call, type Gateways, ignore, segment } from "./gateways.js";
import { stringifyValue } from "./json.js";

/** Rows by the name of their relation. */
export type Rows<Column = Value> = Readonly<Record<string, Iterable<readonly Column[]>>>;

/** Its changes apply in this order. */
export interface Transaction {
  /** Relations to empty. Only the net change flows on. */
  clear?: readonly string[];
  /** In a relation with a key, the other columns may be null. */
  delete?: Rows<Value | null>;
  insert?: Rows;
  /** No cut holds the transaction without these positions of other sources. */
  follows?: Positions;
  /** That of a producer's latest transaction is kept, for `Client.latestWrite`. */
  checkpoint?: string;
}

/** Plain JavaScript has no compiler to refuse others. */
const MEMBERS = ["clear", "delete", "insert", "follows", "checkpoint"];

/** The iterators that have been given as rows, and whatever was read in part. A retry with one would be another transaction. */
const spent = new WeakSet<object>();
/** Other iterables may be good for one reading too. For each, how many failures there had been when it was read. */
const readings = new WeakMap<object, number>();
/**
 * A new wrapper around spent rows looks like any empty iterable. So, by source and relation, this has how many failures
 * there had been when an iterable that can be used up last gave it rows.
 */
const filled = new Map<string, number>();
/** Of all calls, as a caller may repeat more than the one that failed, and through another producer or client. */
let failures = 0;
const USED_UP = "an earlier call has used these rows up; wait for its receipt, or give the rows as an array";

/** A transaction as JSON. */
export interface Encoded {
  /** The members that a transaction of a batch has. */
  readonly changes: string;
  readonly follows: string;
  readonly checkpoint: string;
}

/** Transactions with consecutive `seq`s. */
export interface Batch {
  readonly seq: number;
  readonly transactions: readonly Encoded[];
}

/** A producer, as its deliveries know it. */
export interface Writer {
  readonly name: string;
  /** A name that its caller chose may have other writers, so its `seq` does not prove what was written. */
  readonly isOnlyWriter: boolean;
  /** The latest `seq` that it has seen written. */
  written: number;
  /** Whether a gateway of version 0.2.0 has refused `consecutive`. */
  hasOldGateway: boolean;
}

export type Outcome = number | Refused | InDoubt;

/** What is known of one batch, until some of it has an outcome. Each request goes once to each gateway at most. */
export class Delivery {
  readonly #gateways: Gateways;
  readonly #source: string;
  readonly #name: string;
  readonly #writer: Writer;
  readonly #seq: number;
  /** What the next attempt has. */
  #transactions: readonly Encoded[];
  readonly #doubt = { attempts: 0 };
  /** How many transactions the largest attempt in doubt has. */
  #doubted = 0;
  #isPosting = false;
  /** One that has been sent, and the refusal that it will make final. */
  #fence: [Encoded, Refused] | undefined;

  constructor(gateways: Gateways, source: string, writer: Writer, batch: Batch) {
    this.#gateways = gateways;
    this.#source = source;
    this.#name = writer.name;
    this.#writer = writer;
    this.#seq = batch.seq;
    this.#transactions = batch.transactions;
  }

  /** Whether some of it may be in the log by now. */
  get isInDoubt(): boolean {
    return this.#isPosting || this.#doubt.attempts > 0 || this.#doubted > 0;
  }

  /** The outcomes of some transactions from the front of the batch. If it rejects, call it again. */
  async attempt(): Promise<Outcome[]> {
    try {
      for (;;) {
        const outcomes = await (this.#fence ? this.#fenceOff(...this.#fence) : this.#attemptBatch());
        if (outcomes.length > 0) return outcomes;
      }
    } catch (cause) {
      if (!(cause instanceof Refused)) throw cause;
      // This refusal says nothing of the batch. One of the token or of the moment may pass.
      if (cause.status === 401 || cause.status === 429) throw new Unavailable(cause.message, { cause });
      return this.#giveUp(`the cluster does not say: ${cause.message}`);
    }
  }

  /** Nothing, if something else is to be tried next. */
  async #attemptBatch(): Promise<Outcome[]> {
    const batch = this.#transactions;
    const isConsecutive = this.#isConsecutive();
    let rewound = isConsecutive ? undefined : await this.#rewound();
    const answer = rewound ?? (await this.#post(batch));
    if (typeof answer === "number") return positions(batch.length, answer);
    if (isConsecutive && answer.message.includes("unknown field `consecutive`")) {
      this.#writer.hasOldGateway = true;
      return [];
    }
    if (answer.code === "seq_conflict") rewound ??= await this.#rewound();
    if (rewound) return Array<Outcome>(batch.length).fill(rewound);
    if (answer.code === "token_expired" || answer.status === 429) throw answer;
    const latest = this.#doubted > 0 ? await this.#latest() : undefined;
    if (latest && latest.seq >= this.#seq) return this.#writtenUpTo(latest, answer);
    if (batch.length > 1 && (answer.status === 400 || answer.status === 413)) {
      // Ever smaller batches write all that precedes the bad one, and single it out.
      this.#transactions = batch.slice(0, batch.length >> 1);
    } else if (latest) {
      this.#fence = [{ ...encode(this.#source, {}), checkpoint: JSON.stringify(latest.checkpoint) }, answer];
    } else {
      return batch.map(() => answer);
    }
    return [];
  }

  #isConsecutive(): boolean {
    const { written, hasOldGateway } = this.#writer;
    return written > 0 && written === this.#seq - 1 && !hasOldGateway;
  }

  /** The refusal of all further writes, if the log has lost some that were acknowledged. */
  async #rewound(): Promise<Refused | undefined> {
    const { written } = this.#writer;
    try {
      if (written === 0 || (await this.#latest()).seq >= written) return undefined;
    } catch (error) {
      if (!(error instanceof Refused) || error.code === "token_expired" || error.status === 429) throw error;
      return this.#doubted > 0 ? undefined : error;
    }
    const loss = `${this.#source} has been put back to before seq ${written} of the producer ${this.#name}`;
    const detail = `${loss}; make a new producer, and go on from what latestWrite gives`;
    return new Refused({ code: "seq_conflict", status: 409, detail });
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
    return positions(count, latest.position);
  }

  /** The outcomes of the transactions that may have been written. */
  #giveUp(why: string): InDoubt[] {
    const advice = `by latestWrite or in the log of ${this.#source}, look for the producer ${this.#name}`;
    const message = (index: number) => `it may have been written, and ${why}; ${advice} with seq ${this.#seq + index}`;
    return Array.from({ length: this.#doubted }, (_, index) => new InDoubt(message(index)));
  }

  async #latest(): Promise<LatestWrite> {
    const latest = await latestWrite(this.#gateways, this.#source, this.#name, { timeoutMs: 0 });
    return latest ?? { seq: 0, position: 0, checkpoint: null };
  }

  async #post(batch: readonly Encoded[]): Promise<number | Refused> {
    const [first, last] = [batch[0], batch.at(-1)] as [Encoded, Encoded];
    const producer = `"producer":${JSON.stringify(this.#name)},"seq":${this.#seq}`;
    const condition = this.#isConsecutive() ? `"consecutive":true,` : "";
    const header = `${producer},${condition}"follows":${first.follows},"checkpoint":${last.checkpoint}`;
    const [endpoint, changes] =
      first === last
        ? ["transactions", first.changes]
        : ["batches", `"transactions":[${batch.map((each) => `{${each.changes}}`).join()}]`];
    const body = { type: "application/json", text: `{${header},${changes}}` };
    const path = `sources/${segment(this.#source)}/${endpoint}`;
    this.#isPosting = true;
    try {
      const answer = await this.#gateways.send({ method: "POST", path, body, timeoutMs: 0, doubt: this.#doubt });
      this.#doubt.attempts++;
      const { position } = JSON.parse(answer) as { position: number };
      this.#writer.written = this.#seq + batch.length - 1;
      return position;
    } catch (error) {
      if (error instanceof Refused) return error;
      throw error;
    } finally {
      this.#isPosting = false;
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
  return text === undefined ? undefined : (JSON.parse(text) as LatestWrite);
}

function positions(count: number, last: number): number[] {
  return Array.from({ length: count }, (_, index) => last + 1 - count + index);
}

export function encode(source: string, transaction: Transaction): Encoded {
  check(transaction);
  for (const relation of transaction.clear ?? []) {
    if (isCollection(transaction.insert?.[relation] ?? [])) filled.delete(JSON.stringify([source, relation]));
  }
  const clear = transaction.clear?.length ? `"clear":${JSON.stringify(transaction.clear)},` : "";
  const deletes = encodeRelations(transaction.delete, (_, rows) => encodeRows(rows));
  const inserts = encodeRelations(transaction.insert, (relation, rows) =>
    encodeInserts(source, relation, rows, transaction.clear?.includes(relation) ?? false),
  );
  return {
    changes: `${clear}"delete":${deletes},"insert":${inserts}`,
    follows: JSON.stringify(transaction.follows ?? {}),
    checkpoint: JSON.stringify(transaction.checkpoint ?? null),
  };
}

type SomeRows = Iterable<readonly (Value | null)[]>;

function encodeRelations(
  relations: Rows<Value | null> = {},
  encodeEach: (relation: string, rows: SomeRows) => string[],
): string {
  const member = ([name, rows]: [string, SomeRows]) => `${JSON.stringify(name)}:[${encodeEach(name, rows).join()}]`;
  return `{${Object.entries(relations).map(member).join()}}`;
}

/** No iterable that can be used up replaces a relation with nothing, if a call has failed since one gave it rows. */
function encodeInserts(source: string, relation: string, rows: SomeRows, isCleared: boolean): string[] {
  if (isCollection(rows)) return encodeRows(rows);
  const key = JSON.stringify([source, relation]);
  const earlier = filled.get(key);
  // The reading may fail, and use the rows up.
  filled.set(key, earlier ?? failures);
  const encoded = encodeRows(rows);
  if (encoded.length > 0) filled.set(key, failures);
  else if (isCleared && earlier !== undefined && earlier < failures) {
    throw new TypeError(
      `the rows for ${relation} are empty, and a call has failed since it was given some, so they may be used up; ` +
        "give the rows as an array, which may be empty",
    );
  } else if (isCleared || earlier === undefined) filled.delete(key);
  return encoded;
}

function encodeRows(rows: SomeRows): string[] {
  const encodeRow = (row: readonly (Value | null)[]) => `[${row.map(stringifyValue).join()}]`;
  if (isCollection(rows)) return Array.from(rows, encodeRow);
  const earlier = readings.get(rows);
  readings.set(rows, earlier ?? failures);
  // Until its last row has come, it counts as read in part.
  const encoded = Array.from(rows, (row, index) => {
    if (index === 0) spent.add(rows);
    return encodeRow(row);
  });
  if (!("next" in Object(rows))) spent.delete(rows);
  if (encoded.length > 0) readings.set(rows, failures);
  else if (earlier === undefined) readings.delete(rows);
  else if (earlier < failures) throw new TypeError(USED_UP);
  return encoded;
}

function isCollection(rows: SomeRows): boolean {
  return Array.isArray(rows) || rows instanceof Set || rows instanceof Map;
}

/** A caller hears of a failure, and may give its rows again. */
export function noteFailure(): void {
  failures++;
}

/** Runs a call. If that fails, all rows that have been read are refused should they be given again, and be empty by then. */
export async function guardingRows<T>(call: () => Promise<T>): Promise<T> {
  try {
    return await call();
  } catch (error) {
    noteFailure();
    throw error;
  }
}

function iterablesOf(transaction: Transaction): object[] {
  return [transaction.delete, transaction.insert].flatMap((relations) => Object.values(relations ?? {}));
}

/** Whether it has members that `Object.entries` misses, such as the getters of its class. */
function inheritsMembers(it: object): boolean {
  const parent = Object.getPrototypeOf(it) as object | null;
  if (parent === null) return false;
  const isMember = ([name, { get, enumerable }]: [string, PropertyDescriptor]) =>
    name !== "__proto__" && (get !== undefined || enumerable);
  return Object.entries(Object.getOwnPropertyDescriptors(parent)).some(isMember) || inheritsMembers(parent);
}

/** Refuses what would be encoded as something else, such as a promise in place of rows. */
function check(transaction: Transaction): void {
  const expect = (holds: boolean, rule: string) => {
    if (!holds) throw new TypeError(rule);
  };
  // A promise, a map and an array each have another tag.
  const isPlain = (it: unknown) => Object.prototype.toString.call(it) === "[object Object]";
  const isKnown = (member: string) => MEMBERS.includes(member);
  expect(
    isPlain(transaction) && Object.keys(transaction).every(isKnown),
    `a transaction is a plain object, with some of ${MEMBERS.join(", ")}`,
  );
  expect(Array.isArray(transaction.clear ?? []), "clear is an array of names");
  for (const relations of [transaction.delete ?? {}, transaction.insert ?? {}]) {
    const areRows = (rows: unknown) => Symbol.iterator in Object(rows);
    expect(
      isPlain(relations) && !inheritsMembers(relations) && Object.values(relations).every(areRows),
      "delete and insert are plain objects, with an iterable of rows for each relation",
    );
  }
  for (const rows of iterablesOf(transaction)) {
    expect(!spent.has(rows), USED_UP);
    if ("next" in Object(rows)) spent.add(rows);
  }
  const follows = transaction.follows ?? {};
  expect(
    isPlain(follows) && !inheritsMembers(follows) && Object.values(follows).every(Number.isInteger),
    "follows is a plain object, with a position for each source",
  );
}
