/** Writing, querying and watching. */

import { Acknowledger } from "./acknowledger.js";
import { latestWrite } from "./delivery.js";
import {
  type Answer,
  type Cut,
  type Explanation,
  type LatestWrite,
  type Page,
  type Pattern,
  type Positions,
  readAtCut,
  readSubscription,
  type SourceRows,
  type Subscription,
  type Supposed,
  type Value,
  type Waiting,
} from "./documents.js";
import { Refused, type RuleError } from "./errors.js";
import { ACKED, type Events, events, follow, type Pieces } from "./events.js";
import { type Call, Gateways, ignore, pause, segment, type Token } from "./gateways.js";
import { parse, stringifyValue } from "./json.js";
import { Producer, type ProducerOptions } from "./producer.js";
import { encode, type Transaction } from "./transaction.js";

export interface ClientOptions {
  /** For how long a call is repeated before it rejects with `Unavailable`. It is a minute, and may be `Infinity`. */
  timeoutMs?: number;
  /** What to make requests with, if not the global one. */
  fetch?: typeof fetch;
  /** Gets a token that has expired, as a cache may give. The function for tokens is then asked again for 5 s. */
  onExpired?: (token: string) => void;
}

const PARTIAL = { partial: "ok" };
/** As `after`, this stands for the snapshot that is ordered. */
const ORDERED = "resnapshot";

export interface CallOptions {
  /** Ends the call, which then rejects with the signal's reason. It may have taken effect all the same. */
  signal?: AbortSignal | undefined;
}

export interface AddQueryOptions extends CallOptions {
  /** Takes the place of a query of that name which has other rules or has failed, at one cut and in its subscriptions too. */
  replace?: boolean | undefined;
}

export interface SnapshotOptions extends CallOptions {
  /** Waits for a cut that includes these positions. */
  atLeast?: Positions;
  /** That of those positions, if they come from another process. One that a restore has undone is refused. */
  history?: string | undefined;
  /** Takes the latest cut that is ready, though a later one may have been served before. */
  stale?: boolean;
  /** For the operator: goes on while single tenants wait for a failed program. Those are `behind`, and keep their rows. */
  partial?: boolean;
}

export interface ReadOptions extends Omit<SnapshotOptions, "partial"> {
  /** A value for each parameter of the query. */
  args?: Readonly<Record<string, Value>> | undefined;
  /** Names of columns, with `-` before one that descends. */
  order?: readonly string[] | undefined;
  /** At most so many rows. */
  limit?: number | undefined;
  /** The `next` of the page before. */
  page?: string | undefined;
}

export interface WatchOptions extends SnapshotOptions {
  /** A cursor or `ACKED`, for the diffs since. After `ACKED`, a snapshot comes in place of a merged diff. */
  after?: string | undefined;
  /** After so long without a diff, a `progress` event comes. The default is a second. */
  progressMs?: number;
  /** Called when the queries wait for a failed program, and again if the watch reconnects meanwhile. */
  onWaiting?: (notice: Waiting) => void;
}

export interface AskOptions extends CallOptions {
  /** The cut to ask about. The default is one with every acknowledged write. */
  cursor?: string | undefined;
  /** Takes the latest cut, whichever writes it lacks. */
  stale?: boolean | undefined;
}

export interface SubscriptionOptions extends CallOptions {
  /** A diff of more rows is held until it is released. */
  holdAbove?: number | undefined;
}

export interface SubscribeOptions extends CallOptions, Pick<WatchOptions, "onWaiting" | "partial"> {
  /** A cursor, or `null` for a snapshot. The default is the acknowledged cursor, or a snapshot if there is none. */
  after?: string | null | undefined;
  /** Waits until no other reader has a lease, and takes one. If it loses that, it throws `Refused`. */
  leaseMs?: number | undefined;
  /** With `false` it only looks. */
  acknowledge?: boolean | undefined;
}

export interface WhyOptions extends AskOptions {
  /** Asks why no row matches. `null` then stands for any value, and the likeliest causes come first. */
  absent?: boolean | undefined;
  /** Whose query it is, if the operator asks about a tenant's. */
  tenant?: string | undefined;
  /** To go on from a `truncated` node: its relation, and its program if it has one. */
  relation?: string | undefined;
  program?: string | undefined;
  /** At about how many nodes the explanation is cut off. */
  limit?: number | undefined;
}

/** One subject's connection to one cluster. */
export class Client {
  readonly #gateways: Gateways;
  /** What `latestWrite` has last given, by source and producer. Any other `seq` may never have been written. */
  readonly #latestWrites = new Map<string, LatestWrite | undefined>();
  /** Closes each producer that has something queued, or a failure that nobody has heard of. */
  readonly #unfinished = new Set<() => Promise<void>>();
  readonly #acknowledgers = new Set<Acknowledger>();

  /** `token` may be a function that gives a fresh one. It is called for each request. */
  constructor(gateways: string | readonly string[], token: Token, options: ClientOptions = {}) {
    const urls = typeof gateways === "string" ? gateways.split(",") : gateways;
    this.#gateways = new Gateways(urls, token, options.timeoutMs ?? 60_000, options.fetch ?? fetch, options.onExpired);
  }

  /**
   * Waits until all that its producers were given is written, and acknowledges what is due. Then all other calls and
   * watches reject.
   *
   * If that takes an outage of `timeoutMs`, it gives up and rejects with `Unavailable`. It also rejects with the failure
   * that has stopped a producer, if no other call has.
   */
  async close(): Promise<void> {
    const outcomes = await Promise.allSettled(Array.from(this.#unfinished, (close) => close()));
    await Promise.all(Array.from(this.#acknowledgers, (acknowledger) => acknowledger.stop()));
    this.#gateways.close();
    for (const outcome of outcomes) if (outcome.status === "rejected") throw outcome.reason;
  }

  /** A writer to a source. */
  producer(source: string, options: ProducerOptions = {}): Producer {
    const latest = this.#latestWrites.get(JSON.stringify([source, options.name]));
    const { seq = Infinity } = options;
    const after = latest && seq < latest.seq ? { seq, history: "" } : latest;
    return new Producer(this.#gateways, this.#unfinished, source, options, after);
  }

  /** Where the producer of this name left off, if it has written. */
  async latestWrite(source: string, producer: string, { signal }: CallOptions = {}): Promise<LatestWrite | undefined> {
    const latest = await latestWrite(this.#gateways, source, producer, { signal });
    this.#latestWrites.set(JSON.stringify([source, producer]), latest && { ...latest });
    return latest;
  }

  /** The present rows of a source's relation, or those that have these values in some leading columns. */
  async sourceRows(
    source: string,
    relation: string,
    { where = {}, signal }: CallOptions & { where?: Readonly<Record<string, Value>> } = {},
  ): Promise<SourceRows> {
    const text = (value: Value) => (typeof value === "string" ? value : stringifyValue(value));
    const parameters = new URLSearchParams(
      Object.entries(where).map(([name, value]): [string, string] => [name, text(value)]),
    );
    const path = `sources/${segment(source)}/relations/${segment(relation)}?${parameters}`;
    const answer = await this.#gateways.send({ method: "GET", path, signal });
    return this.#gateways.sightings.note((await parse(answer, "canonical")) as SourceRows);
  }

  /** Tells a source that its writer is alive, by an empty transaction. From then on it is stale if it falls silent. */
  async heartbeat(source: string, { signal }: CallOptions = {}): Promise<void> {
    const body = { type: "application/json", text: '{"heartbeat":true}' };
    await this.#gateways.send({ method: "POST", path: `sources/${segment(source)}/transactions`, body, signal });
  }

  /** Registers a query, and gives the warnings of its text. It is no error if the same one exists. */
  async addQuery(name: string, rules: string, { replace, signal }: AddQueryOptions = {}): Promise<string[]> {
    const body = { type: "text/plain", text: rules };
    const call: Call = { method: "PUT", path: `queries/${segment(name)}`, body, signal };
    const answer = await this.#change(call, replace ? "&replace=true" : "");
    return answer ? (JSON.parse(answer) as { warnings: RuleError[] }).warnings.map(({ rendered }) => rendered) : [];
  }

  /** The rules of each query, by its name. */
  async queries({ signal }: CallOptions = {}): Promise<Map<string, string>> {
    const listed = await this.#gateways.send({ method: "GET", path: "queries", signal });
    return new Map((JSON.parse(listed) as { name: string; text: string }[]).map(({ name, text }) => [name, text]));
  }

  /** Deletes a query. It is no error if there is none, as an attempt whose answer was lost may have deleted it. */
  async removeQuery(name: string, { signal }: CallOptions = {}): Promise<void> {
    const path = `queries/${segment(name)}`;
    await this.#change({ method: "DELETE", path, signal }).catch(ignore("unknown_query"));
  }

  /** A query's answer. It reflects every acknowledged write, unless `atLeast` or `stale` asks for less. */
  async answer(name: string, options: SnapshotOptions = {}): Promise<Answer> {
    const parameters = { ...this.#snapshotParameters(options), ...(options.partial && PARTIAL) };
    const path = `queries/${segment(name)}/answer?${new URLSearchParams(parameters)}`;
    try {
      return this.#read(await this.#gateways.send({ method: "GET", path, signal: options.signal }));
    } catch (error) {
      this.#gateways.sightings.noteFailure(options.atLeast ?? {}, error);
      throw error;
    }
  }

  /** A query's rows for the `args` of its parameters, in order, and as fresh as an `answer`. */
  async read(name: string, options: ReadOptions = {}): Promise<Page> {
    const { args = {}, order, limit, page, stale, atLeast, signal } = options;
    const history = (atLeast && (options.history || this.historyOf(atLeast))) || undefined;
    const values = Object.entries(args).map(([key, value]) => `${JSON.stringify(key)}:${stringifyValue(value)}`);
    const rest = JSON.stringify({ args: {}, order, limit, page, stale, at_least: atLeast, history });
    const body = { type: "application/json", text: rest.replace("{}", () => `{${values.join()}}`) };
    const path = `queries/${segment(name)}/read`;
    try {
      return this.#read(await this.#gateways.send({ method: "POST", path, body, signal }));
    } catch (error) {
      this.#gateways.sightings.noteFailure(atLeast ?? {}, error);
      throw error;
    }
  }

  /** Each page of a `read`, of 1,000 rows by default. A row that stays throughout is in exactly one. */
  async *pages(name: string, options: ReadOptions = {}): AsyncGenerator<Page, void, undefined> {
    let page = options.page;
    do {
      const found = await this.read(name, { ...options, limit: options.limit ?? 1000, page });
      yield found;
      page = found.next ?? undefined;
    } while (page !== undefined);
  }

  /** The history of positions that this program has been given, to be stored with them or handed to another process. */
  historyOf(positions: Positions): string {
    return this.#gateways.sightings.historyOf(positions);
  }

  /** The answer of a query that is not registered. */
  async ask(rules: string, { signal, cursor, stale }: AskOptions = {}): Promise<Answer> {
    return this.#ask(JSON.stringify({ rules, cursor, stale }), signal);
  }

  /** The diff that each query would get from a transaction for each of some sources. It is for the operator, and writes nothing. */
  async suppose(transactions: Readonly<Record<string, Transaction>>, options: AskOptions = {}): Promise<Supposed> {
    const members = Object.entries(transactions).map(
      ([source, transaction]) => `${JSON.stringify(source)}:{${encode(transaction, this.#gateways.sightings).changes}}`,
    );
    const cursor = JSON.stringify(options.cursor ?? null);
    return this.#ask(`{"suppose":{${members.join()}},"cursor":${cursor},"stale":${!!options.stale}}`, options.signal);
  }

  async #ask<Document extends Cut>(text: string, signal: AbortSignal | undefined): Promise<Document> {
    const body = { type: "application/json", text };
    return this.#read(await this.#gateways.send({ method: "POST", path: "ask", body, signal, isSlow: true }));
  }

  /** Why a row is in a query's answer. A tenant's explanation ends at its views, and the operator's at the sources. */
  async why(name: string, row: Pattern, { signal, ...options }: WhyOptions = {}): Promise<Explanation> {
    const text = JSON.stringify({ row: [], ...options }).replace("[]", () => `[${row.map(stringifyValue).join()}]`);
    const body = { type: "application/json", text };
    const path = `queries/${segment(name)}/why`;
    return this.#read(await this.#gateways.send({ method: "POST", path, body, signal }));
  }

  /**
   * Each event of some queries, once and in order, whatever becomes of the gateways.
   *
   * It begins with a snapshot, as `answer` would give it, or else with the diffs `after` a cursor.
   */
  watch<Query extends string>(queries: Query | readonly Query[], options: WatchOptions = {}): Events<Query> {
    return events(this.#watch(typeof queries === "string" ? [queries] : queries, options));
  }

  /** Makes or changes a subscription, and gives the first cut at which it has those queries, or with `"*"` all. */
  async setSubscription(
    name: string,
    queries: string | readonly string[],
    { holdAbove, signal }: SubscriptionOptions = {},
  ): Promise<number> {
    if (holdAbove !== undefined && !Number.isInteger(holdAbove)) throw new RangeError("holdAbove must be an integer");
    const text = JSON.stringify({ queries: queries === "*" ? queries : [queries].flat(), hold_above: holdAbove });
    const [path, body] = [`subscriptions/${segment(name)}`, { type: "application/json", text }];
    return (JSON.parse(await this.#change({ method: "PUT", path, body, signal })) as { cut: number }).cut;
  }

  /** A subscription's queries, cursor and lag. */
  async subscription(name: string, { signal }: CallOptions = {}): Promise<Subscription> {
    const path = `subscriptions/${segment(name)}`;
    return readSubscription(await this.#gateways.send({ method: "GET", path, signal }));
  }

  /** Deletes a subscription. It is no error if there is none. */
  async removeSubscription(name: string, { signal }: CallOptions = {}): Promise<void> {
    const path = `subscriptions/${segment(name)}`;
    await this.#change({ method: "DELETE", path, signal }).catch(ignore("unknown_subscription"));
  }

  /** Lets the held diff go that ends at a cursor, and begins `after` another if that is given. */
  async release(name: string, cursor: string, options: CallOptions & { after?: string } = {}): Promise<void> {
    const { after, signal } = options;
    const body = { type: "application/json", text: JSON.stringify({ cursor, after }) };
    await this.#gateways.change({ method: "POST", path: `subscriptions/${segment(name)}/release`, body, signal });
  }

  /** Has a subscription's reader skip to a snapshot of the present, once. That passes any diff held by now. */
  async resnapshot(name: string, { signal }: CallOptions = {}): Promise<void> {
    await this.#gateways.change({ method: "POST", path: `subscriptions/${segment(name)}/resnapshot`, signal });
  }

  /** Each event of a subscription, which is acknowledged once the next is asked for. Any may be a snapshot. */
  subscribe(name: string, options: SubscribeOptions = {}): Events {
    return events(this.#subscribe(name, options));
  }

  /** Has the cluster keep a cursor good beyond the retention. Call it once the event is applied. */
  async acknowledge(queries: string | readonly string[], cursor: string, { signal }: CallOptions = {}): Promise<void> {
    const body = { type: "application/json", text: JSON.stringify({ queries: [queries].flat(), cursor }) };
    // A refusal for one of several queries says nothing of what an earlier attempt has done to the others.
    const verdicts = [queries].flat().length > 1 ? [] : undefined;
    await this.#gateways.change({ method: "POST", path: "acks", body, signal }, verdicts);
  }

  async *#watch(queries: readonly string[], options: WatchOptions): Pieces {
    if (queries.some((name) => name.includes(","))) {
      throw new RangeError('a name has no comma; give each by itself, as in watch(["a", "b"])');
    }
    const { after, progressMs = 1000, partial, signal, onWaiting } = options;
    const named = { queries: queries.join(), progress_ms: String(progressMs), notices: "true" };
    const fixed = { ...named, ...(partial && PARTIAL) };
    const start = after ? { after } : this.#snapshotParameters(options);
    try {
      return yield* follow(this.#gateways, { target: "watch", fixed, start, queries, signal, onWaiting });
    } catch (error) {
      this.#gateways.sightings.noteFailure(options.atLeast ?? {}, error);
      throw error;
    }
  }

  async *#subscribe(name: string, options: SubscribeOptions): Pieces {
    const path = `subscriptions/${segment(name)}`;
    const { after = ACKED, leaseMs, acknowledge = true, partial, signal, onWaiting } = options;
    const acknowledger = new Acknowledger(this.#gateways, path, leaseMs);
    const what = { target: `${path}/events`, fixed: partial ? PARTIAL : {}, queries: [], signal, onWaiting };
    this.#acknowledgers.add(acknowledger);
    let from = after ?? undefined;
    let lastChange = after === ACKED || after === ORDERED ? undefined : from;
    if (lastChange && acknowledge) acknowledger.given = { cursor: lastChange, unchanged_since: lastChange };
    try {
      for (;;) {
        try {
          const start = from ? { after: from } : {};
          for await (const piece of follow(this.#gateways, { ...what, start, acknowledger })) {
            await acknowledger.checkLease(signal);
            yield piece;
            if (!piece?.isLast || !acknowledge) continue;
            if (piece.head.kind !== "progress") lastChange = piece.head.cursor;
            acknowledger.applied = { cursor: piece.head.cursor, unchanged_since: lastChange };
          }
        } catch (error) {
          const code = error instanceof Refused && error.code;
          const isStandby = code === "lease_conflict" && leaseMs && acknowledger.number === undefined;
          if (!isStandby && code !== "not_acked") throw error;
          from = (isStandby && after) || undefined;
          if (isStandby) await pause();
        }
      }
    } finally {
      await acknowledger.finish();
      this.#acknowledgers.delete(acknowledger);
    }
  }

  async #read<Document extends Cut>(text: string): Promise<Document> {
    return this.#gateways.sightings.note(await readAtCut<Document>(text));
  }

  #snapshotParameters({ atLeast = {}, history: given, stale }: SnapshotOptions): Record<string, string> {
    const positions = Object.entries(atLeast).map(([source, position]) => `${source}:${position}`);
    const history = given || this.historyOf(atLeast);
    return {
      ...(stale && { stale: "ok" }),
      ...(positions.length > 0 && { at_least: positions.join(), ...(history && { history }) }),
    };
  }

  /** All attempts carry the version that the name had before the first, so none can undo a later request. */
  async #change(call: Call, parameters = ""): Promise<string> {
    for (;;) {
      const known = await this.#gateways.send({ method: "GET", path: `${call.path}/version`, signal: call.signal });
      const path = `${call.path}?version=${(JSON.parse(known) as { version: string }).version}${parameters}`;
      const answer = await this.#gateways.change({ ...call, path }).catch(ignore("version_conflict"));
      if (typeof answer === "string") return answer;
    }
  }
}
