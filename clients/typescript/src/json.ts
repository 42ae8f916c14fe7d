/**
 * JSON that keeps all 64 bits of a number. `JSON.parse` rounds beyond 2^53, and `JSON.stringify` refuses a `bigint`.
 *
 * An integer is read as a `number` if that is exact, and else as a `bigint`. So equal values are always `===`.
 * Only a source's rows and a `meta` have other numbers. One that a `number` would change is read as a `LongNumber`.
 *
 * No timer runs during `JSON.parse`, and a lease would lapse over a long document. So the rows are read a few at a
 * time, and then what is around them.
 */

import type { Json, Value } from "./documents.js";

/** An integer of fewer digits is exact as a `number`. Spelt out, V8 scans for it five times as fast as for `\d{16}`. */
const MANY_DIGITS = new RegExp("\\d".repeat(16));
const ESCAPE_QUOTE_OR_LONG_INTEGER = /\\.|"|(?<![\d.eE+-])-?\d{16,}(?![\d.eE])/g;
const ESCAPE_QUOTE_OR_NUMBER = /\\.|"|-?\d+(?:\.\d+)?(?:[eE][+-]?\d+)?/g;
const NUMBER = /^-?(?:0|[1-9]\d*)(?:\.\d+)?(?:[eE][+-]?\d+)?$/;
/** A `meta` may have any name, but no writer knows this one. */
const TAG = `$${Math.random().toString(36).slice(2)}`;
const TAGGED = new RegExp(`\\{"\\${TAG}":"([^"]*)"\\}`, "g");
const RUN = `${TAG}s`;

/** So many characters take a few milliseconds. */
const AT_ONCE = 1 << 16;

/** A number in a document, with all its digits. Arithmetic rounds it. */
export class LongNumber {
  constructor(readonly text: string) {
    if (!NUMBER.test(text)) throw new TypeError(`${text} is no JSON number`);
  }

  toString(): string {
    return this.text;
  }

  valueOf(): number {
    return Number(this.text);
  }

  /** `JSON.stringify` cannot write all its digits as a number, so that writes a string. The client writes the number. */
  toJSON(): string {
    return this.text;
  }
}

/**
 * Which numbers a text has beside integers. A `meta` has them as they were written. A `json` column has them in canonical
 * form, which gives a large integer an exponent.
 */
type Others = "none" | "written" | "canonical";

/** Reads a document. */
export async function parse(text: string, others = othersOf(text)): Promise<unknown> {
  if (text.length <= AT_ONCE) return parseAtOnce(text, others);
  const runs: unknown[][] = [];
  let [outline, read, paused] = ["", 0, 0];
  for (const [start, end] of findRuns(text)) {
    outline += `${text.slice(read, start)}{"${RUN}":${runs.length}}`;
    runs.push(parseAtOnce(`[${text.slice(start, end)}]`, others) as unknown[]);
    read = end;
    if (read - paused >= AT_ONCE) {
      await nextTask();
      paused = read;
    }
  }
  return putBack(parseAtOnce(outline + text.slice(read), others), runs);
}

/** Where each run begins and ends: some flat arrays that follow one another in an array. */
function* findRuns(text: string): Generator<[number, number]> {
  let run: [number, number] | undefined;
  for (const [start, end] of findRows(text)) {
    if (run && start === run[1] + 1 && start - run[0] < AT_ONCE) {
      run[1] = end;
    } else {
      if (run) yield run;
      run = [start, end];
    }
  }
  if (run) yield run;
}

/** The same for each flat array in an array. A regular expression would run out of stack on millions of escapes. */
function* findRows(text: string): Generator<[number, number]> {
  let start: number | undefined;
  for (let at = 0; at < text.length; at++) {
    switch (text[at]) {
      case '"':
        for (at++; at < text.length && text[at] !== '"'; at++) if (text[at] === "\\") at++;
        break;
      case "[":
        start = text[at - 1] === "[" || text[at - 1] === "," ? at : undefined;
        break;
      case "]":
        if (start !== undefined) yield [start, at + 1];
        start = undefined;
        break;
      case "{":
        start = undefined;
    }
  }
}

function putBack(value: unknown, runs: readonly unknown[][]): unknown {
  if (typeof value !== "object" || value === null || value instanceof LongNumber) return value;
  if (!Array.isArray(value)) {
    return Object.fromEntries(Object.entries(value).map(([name, member]) => [name, putBack(member, runs)]));
  }
  const whole: unknown[] = [];
  for (const element of value as (Record<string, number> | null)[]) {
    for (const each of runs[element?.[RUN] ?? -1] ?? [putBack(element, runs)]) whole.push(each);
  }
  return whole;
}

/** Lets timers and requests go on. A browser would delay a timer in a hidden page, but not a message. */
export function nextTask(): Promise<void> {
  const { port1, port2 } = new MessageChannel();
  port2.postMessage(null);
  return new Promise((resolve) => (port1.onmessage = () => resolve(port1.close())));
}

/** Reads a short document. */
export function parseAtOnce(text: string, others = othersOf(text)): unknown {
  if (others === "none" && !MANY_DIGITS.test(text)) return JSON.parse(text);
  let isInString = false;
  const tagged = text.replace(others === "none" ? ESCAPE_QUOTE_OR_LONG_INTEGER : ESCAPE_QUOTE_OR_NUMBER, (token) => {
    if (token === '"') isInString = !isInString;
    else if (!isInString && !fitsNumber(token, others)) return `{"${TAG}":"${token}"}`;
    return token;
  });
  if (tagged.length === text.length) return JSON.parse(text);
  const exact = (token: string) => (/[.eE]/.test(token) ? new LongNumber(token) : BigInt(token));
  return JSON.parse(tagged, (_, value: Record<string, string> | null) => (value?.[TAG] ? exact(value[TAG]) : value));
}

function othersOf(text: string): Others {
  return text.includes('"meta":') ? "written" : "none";
}

/** Whether a `number` prints as the same, and it is no integer from 2^53 on, unless that was written as a double. */
function fitsNumber(token: string, others: Others): boolean {
  const digits = (text: string) => /[1-9](?:\d*[1-9])?/.exec(text.replace(/[eE].*|\./g, ""))?.[0];
  const number = Number(token);
  const isDouble = others === "written" && /[.eE]/.test(token);
  return (isDouble || Math.abs(number) <= Number.MAX_SAFE_INTEGER) && digits(String(number)) === digits(token);
}

/** As `JSON.stringify`, but a `LongNumber` is a number. */
export function stringify(document: object): string {
  function tag(this: Record<string, unknown>, name: string, value: unknown): unknown {
    return this[name] instanceof LongNumber ? { [TAG]: value } : value;
  }
  return JSON.stringify(document, tag).replace(TAGGED, "$1");
}

/** Writes one column of a source's row. What `JSON.stringify` would turn into `null` or `{}` is an error. */
export function stringifyCell(value: Json): string {
  // By itself, a fraction is far more often a mistake in a `number` column than a document.
  return typeof value === "number" ? stringifyValue(value) : stringifyJson(value);
}

function stringifyJson(value: Json): string {
  if (typeof value === "boolean" || (Number.isFinite(value) && !Number.isInteger(value))) return String(value);
  if (value instanceof LongNumber) return value.text;
  if (typeof value !== "object" || value === null) return stringifyValue(value);
  if (Array.isArray(value)) return `[${Array.from(value as Json[], stringifyJson).join()}]`;
  if (![Object.prototype, null].includes(Object.getPrototypeOf(value) as object | null)) {
    throw new TypeError(`an object in a column is a plain one, unlike ${String(value)}`);
  }
  const members = Object.entries(value).filter((member): member is [string, Json] => member[1] !== undefined);
  return `{${members.map(([name, member]) => `${JSON.stringify(name)}:${stringifyJson(member)}`).join()}}`;
}

/** Writes a symbol or a number. A `number` that may have been rounded already is an error. */
export function stringifyValue(value: Value | null): string {
  if (typeof value === "string") return JSON.stringify(value);
  if (typeof value === "bigint" || value === null || Number.isSafeInteger(value)) return String(value);
  throw new TypeError(`a column is a string, a bigint or an integer below 2^53, unlike ${String(value)}`);
}
