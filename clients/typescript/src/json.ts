/**
 * JSON that keeps all 64 bits of a number. `JSON.parse` rounds beyond 2^53, and `JSON.stringify` refuses a `bigint`.
 *
 * An integer is read as a `number` if that is exact, and else as a `bigint`. So equal values are always `===`.
 */

import type { Value } from "./documents.js";

/** An integer of fewer digits is exact as a `number`. */
const MANY_DIGITS = /\d{16}/;
const ESCAPE_QUOTE_OR_LONG_INTEGER = /\\.|"|(?<![\d.eE+-])-?\d{16,}(?![\d.eE])/g;
/** A `meta` may have any name, but no writer knows this one. */
const TAG = `$${Math.random().toString(36).slice(2)}`;

/** Reads a document. */
export function parse(text: string): unknown {
  if (!MANY_DIGITS.test(text)) return JSON.parse(text);
  let isInString = false;
  const tagged = text.replace(ESCAPE_QUOTE_OR_LONG_INTEGER, (token) => {
    if (token === '"') isInString = !isInString;
    else if (!isInString && !Number.isSafeInteger(Number(token))) return `{"${TAG}":"${token}"}`;
    return token;
  });
  return JSON.parse(tagged, (_, value: Record<string, string> | null) => (value?.[TAG] ? BigInt(value[TAG]) : value));
}

/** Writes one column of a row. A `number` that may have been rounded already is an error. */
export function stringifyValue(value: Value | null): string {
  if (typeof value === "string") return JSON.stringify(value);
  if (typeof value === "bigint" || value === null || Number.isSafeInteger(value)) return String(value);
  throw new TypeError(`a column is a string, a bigint or an integer below 2^53, unlike ${String(value)}`);
}
