/** The ways in which a call fails. */

import type { Receipt } from "./producer.js";

/** A call has failed. */
export class CutwaterError extends Error {
  override name = "CutwaterError";
}

/** One error in the text of a query. Lines and columns count from 1. */
export interface RuleError {
  readonly message: string;
  readonly line: number;
  readonly column: number;
  readonly help: string | null;
  /** All of this with an excerpt of the text, for a terminal. */
  readonly rendered: string;
}

/** A problem document (RFC 9457), or the data of an `error` event. */
export interface Problem {
  code: string;
  detail: string;
  status?: number;
  limit?: string;
  temporary?: boolean;
  errors?: RuleError[];
}

/** The cluster said no, and nothing changed; or it has ended a watch for good. */
export class Refused extends CutwaterError {
  override name = "Refused";
  /** Stable, such as `bad_query` or `cursor_gone`. */
  readonly code: string;
  /** That of the response; none at the end of a watch. */
  readonly status: number | undefined;
  /** The quota or other limit that was reached, if that is the reason. */
  readonly limit: string | undefined;
  /** Whether a query has failed only until it fits again. A watch can then go on after its last cursor. */
  readonly temporary: boolean;
  /** With `bad_query`: every error. */
  readonly errors: readonly RuleError[];

  constructor({ code, detail, status, limit, temporary = false, errors = [] }: Problem) {
    super(errors.map((error) => error.rendered).join("\n\n") || detail);
    this.code = code;
    this.status = status;
    this.limit = limit;
    this.temporary = temporary;
    this.errors = errors;
  }
}

/** A transaction was not written, as its producer has stopped at an earlier one. */
export class Aborted extends CutwaterError {
  override name = "Aborted";
  declare readonly cause: Refused | InDoubt;

  constructor(cause: Refused | InDoubt) {
    super(`its producer has stopped: ${cause.message}`, { cause });
  }
}

/** No gateway gave an answer in time. The call may have taken effect all the same, or may yet. */
export class Unavailable extends CutwaterError {
  override name = "Unavailable";
  /** From a `write`: its transaction is still being tried, and this says what becomes of it. */
  receipt: Receipt | undefined;
}

/** An event in parts was cut off, and so never happened. The watch goes on from the event before it. */
export class Interrupted extends CutwaterError {
  override name = "Interrupted";

  constructor() {
    super("the event was cut off; undo what you have taken of it, and ask for the next");
  }
}

/** A transaction may be in the log, and its producer can no longer tell. The message says how to find out. */
export class InDoubt extends CutwaterError {
  override name = "InDoubt";
}

/** An earlier `write` has ended without its outcome, and nobody has asked for that since. Nothing was queued. */
export class Unresolved extends CutwaterError {
  override name = "Unresolved";

  /** The receipt is that of the earlier write. */
  constructor(readonly receipt: Receipt) {
    super(
      "an earlier write has ended without its outcome, and is still tried, so do not write it again; " +
        "first wait for it, by `receipt.position()` or `flush()`",
    );
  }
}
