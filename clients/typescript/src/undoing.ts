/**
 * Whether a transaction in the log still stands, so that to write it again would change nothing.
 *
 * A `write` that equals one whose caller never heard the outcome may be its retry, or a new transaction. While the first
 * still stands the two come to the same, and nothing has to be guessed.
 */

import type { Encoded, Transaction } from "./delivery.js";
import { type Gateways, segment } from "./gateways.js";
import { parse, stringifyValue } from "./json.js";

const PAGE = 1000;
/** No more of a log is read. */
const MAX_PAGES = 100;

interface Writer {
  producer?: string;
  seq?: number;
}

interface Relation {
  name: string;
  columns: { name: string }[];
  key?: string[];
}

/** The producer and `seq` of each later transaction that changes what this one has set. Both may be unknown. */
export async function* undoers(
  gateways: Gateways,
  source: string,
  transaction: Encoded,
  position: number,
): AsyncGenerator<Writer, void> {
  const get = (path: string) => gateways.send({ method: "GET", path: `sources/${segment(source)}/${path}` });
  const relations = JSON.parse(await get("relations")) as Relation[];
  const first = parse(`{${transaction.changes}}`) as Transaction;
  const rows = rowsByKey(first, relations);
  const filled = new Set(Array.from(rows.values(), ({ relation, row }) => row !== null && relation));
  for (let after = position; after < position + MAX_PAGES * PAGE; after += PAGE) {
    const page = (await get(`transactions?after=${after}&limit=${PAGE}`)).split("\n").filter(Boolean);
    for (const later of page.map((line) => parse(line) as Transaction & Writer)) {
      const changes = Array.from(rowsByKey(later, relations)).some(([key, { relation, row }]) =>
        rows.has(key) ? rows.get(key)?.row !== row : row !== null && first.clear?.includes(relation),
      );
      if (changes || later.clear?.some((relation) => filled.has(relation))) yield later;
    }
    if (page.length < PAGE) return;
  }
  yield {};
}

/** What it leaves at each key that it names. */
function rowsByKey(transaction: Transaction, relations: readonly Relation[]) {
  const left = new Map<string, { relation: string; row: string | null }>();
  for (const member of ["delete", "insert"] as const) {
    for (const [relation, rows] of Object.entries(transaction[member] ?? {})) {
      const { columns, key } = relations.find(({ name }) => name === relation) ?? {};
      for (const row of rows) {
        const values = row.map(stringifyValue);
        const keyValues = values.filter((_, index) => key?.includes(columns?.[index]?.name ?? "") ?? true);
        left.set(`${relation}(${keyValues.join()})`, { relation, row: member === "insert" ? values.join() : null });
      }
    }
  }
  return left;
}
