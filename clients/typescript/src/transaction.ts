/** What a caller writes, and how that is checked and encoded. */

import type { Json, Meta, Positions } from "./documents.js";
import type { Sightings } from "./history.js";
import { stringify, stringifyCell } from "./json.js";

/** Such as an array or a set. An iterator or a cursor is none, as it can be read only once. */
export type Collection<Item> = Iterable<Item> & ({ readonly length: number } | { readonly size: number });

/** Rows by the name of their relation. */
export type Rows<Column = Json> = Readonly<Record<string, Collection<readonly Column[]>>>;

/** A relation, or its rows that have these values in some leading columns. */
export type Clear = string | { readonly relation: string; readonly where: Readonly<Record<string, Json>> };

/** Its changes apply in this order. */
export interface Transaction {
  /** What to empty. Only the net change flows on. */
  clear?: readonly Clear[];
  /** In a relation with a key, the other columns may be null. */
  delete?: Rows;
  insert?: Rows;
  /** No cut holds the transaction without these positions of other sources. */
  follows?: Positions;
  /** A position of its own source. It is refused if a later transaction has changed that source. */
  ifPositions?: Positions;
  /** That of those positions, if they come from another process. The transaction is refused if a restore has undone one. */
  history?: string | undefined;
  /** That of a producer's latest transaction is kept, for `Client.latestWrite`. */
  checkpoint?: string;
  /** Is logged with it. Only the operator and the source see it. */
  meta?: Meta;
  /** Gives it a cut of its own, whose diffs name it as their cause. */
  alone?: boolean;
}

/** Plain JavaScript has no compiler to refuse others. */
const MEMBERS = ["clear", "delete", "insert", "follows", "ifPositions", "history", "checkpoint", "meta", "alone"];

/** A transaction as JSON. */
export interface Encoded {
  /** The members that a transaction of a batch has. */
  readonly changes: string;
  /** The members `follows`, `if_positions` and `history`. */
  readonly follows: string;
  readonly followed: Positions;
  /** Whether it has `ifPositions`, and so shares no batch. */
  readonly isConditional: boolean;
  readonly checkpoint: string;
  /** Only a fence has it. */
  readonly continued?: true | undefined;
}

export function encode(transaction: Transaction, sightings: Sightings): Encoded {
  check(transaction);
  const { follows, ifPositions, meta, alone } = transaction;
  const followed = { ...follows, ...ifPositions };
  const history =
    (Object.keys(followed).length > 0 && (transaction.history || sightings.historyOf(followed))) || undefined;
  const clear = transaction.clear?.length ? `"clear":[${transaction.clear.map(encodeClear).join()}]` : "";
  const front = [stringify({ meta, alone }).slice(1, -1), clear].filter(Boolean).join();
  const rows = `"delete":${encodeRelations(transaction.delete)},"insert":${encodeRelations(transaction.insert)}`;
  return {
    changes: front ? `${front},${rows}` : rows,
    follows: JSON.stringify({ follows: { ...follows }, if_positions: ifPositions, history }).slice(1, -1),
    followed,
    isConditional: Boolean(ifPositions),
    checkpoint: JSON.stringify(transaction.checkpoint ?? null),
  };
}

/** A value that is `undefined` is an error, as to leave it out would clear more. */
function encodeClear(clear: Clear): string {
  if (typeof clear === "string") return JSON.stringify(clear);
  const where = Object.entries(clear.where).map(([name, value]) => `${JSON.stringify(name)}:${stringifyCell(value)}`);
  return `{"relation":${JSON.stringify(String(clear.relation))},"where":{${where.join()}}}`;
}

function encodeRelations(relations: Rows = {}): string {
  const members = Object.entries(relations).map(([name, rows]) => `${JSON.stringify(name)}:${encodeRows(name, rows)}`);
  return `{${members.join()}}`;
}

/** What can be read only once would be empty in a block that is repeated, and its `clear` would then stand. */
function encodeRows(relation: string, rows: Collection<readonly Json[]>): string {
  const size = () => ("size" in rows ? rows.size : rows.length);
  const count = Symbol.iterator in Object(rows) && typeof rows === "object" && !("next" in rows) && size();
  if (typeof count === "number") {
    const encoded = Array.from(rows, (row) => `[${row.map(stringifyCell).join()}]`);
    if (encoded.length === count && size() === count) return `[${encoded.join()}]`;
  }
  throw new TypeError(`the rows of ${relation} are an array or another collection, and no iterator; use Array.from`);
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
  expect(Array.isArray(transaction.clear ?? []), "clear is an array of names, or of objects with a relation and where");
  for (const relations of [transaction.delete ?? {}, transaction.insert ?? {}]) {
    expect(
      isPlain(relations) && !inheritsMembers(relations),
      "delete and insert are plain objects, with an array of rows for each relation",
    );
  }
  for (const member of ["follows", "ifPositions"] as const) {
    const positions = transaction[member] ?? {};
    expect(
      isPlain(positions) && !inheritsMembers(positions) && Object.values(positions).every(Number.isInteger),
      `${member} is a plain object, with a position for each source`,
    );
  }
  expect(isPlain(transaction.meta ?? {}), "meta is a plain object");
}
