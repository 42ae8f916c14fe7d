/** What the cluster sends. */

import { type LongNumber, parse } from "./json.js";

/** A string for a symbol. A number is a `number` below 2^53, and a `bigint` from there on. */
export type Value = string | number | bigint;

/** Some rows of a source, as a write takes them. */
export interface SourceRows {
  columns: { name: string; type: "symbol" | "number" | "json" }[];
  rows: Json[][];
  position: number;
  history: string;
}

/** What a source's `json` column takes. */
export type Json = Value | LongNumber | boolean | null | readonly Json[] | { readonly [key: string]: Json | undefined };

export type Row = readonly Value[];

/** How many transactions of each source are included. */
export type Positions = Readonly<Record<string, number>>;

/** A cut, and what it stands for. */
export interface Cut {
  /** A watch that starts after it carries exactly the changes since. */
  readonly cursor: string;
  readonly cut: number;
  /** The revision of the network that is in force at the cut. */
  readonly revision: number;
  readonly time: Date;
  readonly positions: Positions;
  /** To be stored with the positions, or handed to another process. */
  readonly history: string;
  /** Those of its sources that have been silent for longer than expected, if any have. */
  readonly stale?: readonly string[];
  /** With `partial`: the tenants that wait for a failed program, and whose rows are of an earlier cut, if there are any. */
  readonly behind?: Readonly<Record<string, Behind>>;
}

/** The cut at which a waiting tenant's rows stay. */
export interface Behind {
  readonly cut: number;
  readonly positions: Positions;
}

/** The whole answer of a query at one cut. */
export interface Answer extends Cut {
  readonly rows: readonly Row[];
}

/** Some rows of a query at one cut, in order. */
export interface Page extends Answer {
  /** The `page` that has the following rows, if there are any. */
  readonly next: string | null;
}

/** What one cut did to one answer. It inserts only absent rows, and deletes only present ones. */
export interface Change {
  readonly insert: readonly Row[];
  readonly delete: readonly Row[];
}

/** What a writer says of a transaction: any JSON object of up to 1 KiB. */
export type Meta = Readonly<Record<string, unknown>>;

/** The transaction of which a diff is the whole effect. */
export interface Cause {
  readonly source: string;
  readonly position: number;
  /** Only the operator is told it. */
  readonly meta?: Meta;
}

/** One cut of a watch. A snapshot has the whole answers as inserts, and progress has no rows. */
export interface WatchEvent<Query extends string = string> extends Head {
  /** For each watched query, whether it changed or not. A subscription's diff has those that changed or are added. */
  readonly changes: Readonly<Record<Query, Change>>;
}

/** Some of an event's rows. A query may have many parts. */
export interface Part<Query extends string = string> extends Change {
  readonly query: Query;
}

/** All of an event but its rows. */
export interface Head extends Cut {
  readonly kind: "snapshot" | "diff" | "progress";
  /** Whether it stands for several diffs that were too old to be kept apart. */
  readonly merged: boolean;
  /** In a diff, the only transaction that is new in its cut, if that was `alone`. */
  readonly cause?: Cause;
  /** Where a subscription's queries change: those that it has from now on, whose whole answers are the inserts. */
  readonly added?: readonly string[];
  /** Those that it has no more. Forget their answers first, as another query of the same name may be added. */
  readonly removed?: readonly string[];
  /** The number of the reader's lease. */
  readonly lease?: number;
}

/** The notice that a watch waits. Its next event ends the wait. */
export interface Waiting {
  readonly code: string;
  readonly detail: string;
  /** The first cut at which one of its queries has no answer, or whose diff is held. */
  readonly sinceCut: number;
  /** With the code `held`: the cursor to release, and the size of its diff. */
  readonly cursor?: string;
  readonly rows?: number;
  /** With the code `held`: the cursor after which that diff begins. */
  readonly after?: string;
}

/** A named set of queries, and how far its reader has come. */
export interface Subscription {
  readonly queries: readonly string[];
  /** Whether it has all queries, at any time. */
  readonly all: boolean;
  readonly holdAbove: number | null;
  /** The cursor of the diff that is held for its size. */
  readonly held: string | null;
  /** The cursor after which it begins. */
  readonly heldAfter: string | null;
  readonly acked: string | null;
  readonly lagMs: number;
  /** The number of the lease, while one lasts. */
  readonly lease: number | null;
}

/** What some transactions would do at one cut. The `tenant` of the operator's own queries is `null`. */
export interface Supposed extends Cut {
  /** Those whose answers would change. */
  readonly queries: readonly (Change & { readonly tenant: string | null; readonly query: string })[];
  /** Those that would be ended. */
  readonly broken: readonly { readonly tenant: string | null; readonly query: string; readonly reason: string }[];
}

/** Why a row holds at one cut, or why none does. */
export interface Explanation extends Cut {
  /** The first is the row. A node's `premises` are indexes here. */
  readonly nodes: readonly Step[];
}

/**
 * One node of an explanation. `program` says whose relation it is, unless it is the query's or a source's. One that is
 * `partial` has further premises, which a higher `limit` would show.
 */
export type Step = { readonly relation: string; readonly program?: string; readonly partial?: true } & Readonly<
  | { kind: "rule"; row: Row; premises: readonly number[]; file?: string; line: number; text: string; subsumed?: true }
  | { kind: "view"; row: Row; premises?: readonly number[] }
  | { kind: "fact"; row: Row; source: string; position: number | null; cut?: number; time?: string; meta?: Meta }
  | { kind: "time"; row: Row }
  | { kind: "absent" | "no_other"; row: Pattern; premises?: readonly number[]; source?: string }
  | { kind: "failed_rule"; row: Pattern; premises: readonly number[]; file?: string; line: number; text: string }
  | { kind: "missing"; row: Pattern; source: string; position: number | null; cut?: number; time?: string; meta?: Meta }
  | { kind: "failed_test"; row: Pattern; text: string; values: Pattern }
  | { kind: "blocked_by"; row: Pattern; premises: readonly number[] }
  | { kind: "outranked"; row: Pattern; value: Value; text?: string; premises: readonly number[] }
  | { kind: "aggregate"; row: Pattern; text: string; value: Value; premises?: readonly number[]; rows?: readonly Row[] }
  | { kind: "truncated"; row: Pattern; absent?: true }
>;

/** A row in which `null` stands for any value. */
export type Pattern = readonly (Value | null)[];

/** The last transaction of a producer that its source has. */
export interface LatestWrite {
  readonly seq: number;
  readonly position: number;
  readonly history: string;
  readonly checkpoint: string | null;
  /** Whether the producer has yet to end a transaction that it sends in parts. */
  readonly continued?: true;
}

type AsSent<Document> = Omit<Document, "time"> & { time: string };

export async function readAtCut<Document extends Cut>(text: string): Promise<Document> {
  const sent = (await parse(text)) as AsSent<Document>;
  return { ...sent, time: new Date(sent.time) } as unknown as Document;
}

export function readHead(
  kind: Head["kind"],
  cursor: string,
  document: unknown,
): Head & { moved: boolean; queries: readonly string[] } {
  const sent = document as AsSent<Head> & { queries?: string[]; moved?: boolean };
  const { cut, revision, time, positions, history, stale, behind, merged = false, cause } = sent;
  const { added, removed = [], lease } = sent;
  return {
    kind,
    cursor,
    cut,
    revision,
    time: new Date(time),
    positions,
    history,
    merged,
    moved: sent.moved ?? false,
    queries: sent.queries ?? added ?? [],
    ...(stale && { stale }),
    ...(behind && { behind }),
    ...(cause && { cause }),
    ...(added && { added, removed }),
    ...(lease && { lease }),
  };
}

export function readParts(document: unknown): Part[] {
  const { changes } = document as { changes: Record<string, Partial<Change>> };
  return Object.entries(changes).map(([query, change]) => ({ query, insert: [], delete: [], ...change }));
}

export function readSubscription(text: string): Subscription {
  type Sent = Subscription & { hold_above: number | null; held_after: string | null; lag_ms: number };
  const { queries, all, hold_above, held, held_after, acked, lag_ms, lease } = JSON.parse(text) as Sent;
  return { queries, all, holdAbove: hold_above, held, heldAfter: held_after, acked, lagMs: lag_ms, lease };
}
