/**
 * Getting an answer from one of several gateways.
 *
 * Every request of the interface can be repeated. So one whose outcome is unknown goes to another gateway, until one
 * answers or the time is up. While such an attempt is *in doubt*, the refusal of another is not the outcome.
 */

import { CutwaterError, type Problem, Refused, Unavailable } from "./errors.js";
import { FETCH_OPTIONS, type Gateway, Health, sleep, unlessAborted } from "./health.js";
import { Sightings } from "./history.js";
import { parse } from "./json.js";

/** A gateway may wait 30 s for positions before it answers. */
const ANSWER_TIMEOUT_MS = 35_000;
const SLOW_ANSWER_TIMEOUT_MS = 600_000;
/** A body gets as much more time as it takes at this rate. */
const BODY_BYTES_PER_MS = 500;
/** After an attempt has gone unanswered, the link may be as slow as this. No gateway waits longer for a body. */
const SLOW_BODY_BYTES_PER_MS = 16;
const LONGEST_BODY_MS = 120_000;
/** A live stream carries something at least every 5 s. */
const SILENCE_TIMEOUT_MS = 7000;
/** Pauses are random, so that the clients do not all come back at once after an outage. */
export const MAX_PAUSE_MS = 250;
/** For so long, a function for tokens is asked again if it gives one that has expired. */
const RENEWAL_TIMEOUT_MS = 5000;
/** A stream that has lasted for this long is resumed at once. One that keeps breaking is given a pause. */
const STEADY_STREAM_MS = 1000;
/** The refusals that the registry itself gives, knowing of all attempts that have taken effect. */
const VERDICTS = ["cursor_gone", "query_conflict", "too_many_queries", "unknown_query", "unknown_subscription"];

const TARGET_BYTES = 64 << 10;
/** As a gateway refuses it. That closes the connection, so its answer may never be read. */
const TOO_LONG = {
  code: "bad_request",
  status: 414,
  detail: "a request's target may be 64 KiB; divide a watch of so many names among several",
};

export type Token = string | (() => string | Promise<string>);

export interface Call {
  method: "GET" | "PUT" | "POST" | "DELETE";
  /** Below `/v1/`. */
  path: string;
  body?: { type: string; text: string };
  accept?: string;
  signal?: AbortSignal | undefined;
  /** The header for all its attempts, if the caller has already waited for a token. */
  authorization?: string;
  /** For how long it is repeated, if not for the client's timeout. */
  timeoutMs?: number;
  /** Counts the attempts that may have taken effect, or may yet. */
  doubt?: { attempts: number };
  /** If it resumes a watch, a `429` passes: a gateway's streams all come at once, and a lost one counts for a while. */
  resumes?: boolean;
  /** Whether it is evaluated from scratch, which may take minutes. */
  isSlow?: boolean;
}

class Redirected extends Error {}

/** One request to one gateway. It is aborted when it is over, whatever the reason. */
class Attempt extends AbortController {
  isWaiting = true;

  constructor(caller: AbortSignal | undefined) {
    super();
    const abort = () => this.abort(caller?.reason);
    caller?.addEventListener("abort", abort);
    this.signal.addEventListener("abort", () => caller?.removeEventListener("abort", abort));
  }

  async within<T>(timeoutMs: number, step: Promise<T>): Promise<T> {
    const timer = setTimeout(() => this.abort(new Error(`nothing came for ${Math.round(timeoutMs)} ms`)), timeoutMs);
    return unlessAborted(this.signal, step).finally(() => clearTimeout(timer));
  }

  /** Reads only when asked to, so a slow caller holds the gateway back, and is not taken for its silence. */
  async *pieces(response: Response, timeoutMs: number): AsyncGenerator<string, void> {
    const [reader, decoder] = [response.body?.getReader(), new TextDecoder()];
    while (reader) {
      this.signal.throwIfAborted();
      const { done, value } = await this.within(timeoutMs, reader.read());
      if (done) return;
      this.isWaiting = false;
      yield decoder.decode(value, { stream: true });
      this.isWaiting = true;
    }
  }

  async text(response: Response): Promise<string> {
    let text = "";
    for await (const piece of this.pieces(response, ANSWER_TIMEOUT_MS)) text += piece;
    return text;
  }
}

export class Gateways {
  readonly #health: Health;
  #wasServed = false;
  readonly #token: Token;
  readonly #onExpired: ((token: string) => void) | undefined;
  readonly timeoutMs: number;
  readonly sightings: Sightings;
  readonly #fetch: typeof fetch;
  #isClosed = false;

  constructor(
    urls: readonly string[],
    token: Token,
    timeoutMs: number,
    fetcher: typeof fetch,
    onExpired?: (token: string) => void,
  ) {
    // A browser's `fetch` must not be called as a method.
    this.#fetch = (url, options) => fetcher(url, options);
    this.#health = new Health(urls, this.#fetch, () => this.authorization());
    this.#token = token;
    this.#onExpired = onExpired;
    this.timeoutMs = timeoutMs;
    this.sightings = Sightings.open(urls);
  }

  close(): void {
    if (!this.#isClosed) this.sightings.close();
    this.#isClosed = true;
    this.#health.close();
  }

  throwIfClosed(): void {
    if (this.#isClosed) throw new CutwaterError("the client is closed");
  }

  /** The body of a good response. */
  send(call: Call): Promise<string> {
    return this.#retry(call, async (response, attempt) => {
      const text = await attempt.text(response);
      await checkWhole(response, text);
      attempt.abort();
      return text;
    });
  }

  /** Sends a request that changes the registry, and rejects with `Refused` only if no attempt has. */
  async change(call: Call, verdicts: readonly string[] = VERDICTS): Promise<string> {
    const doubt = { attempts: 0 };
    try {
      return await this.send({ ...call, doubt });
    } catch (cause) {
      if (!(cause instanceof Refused) || doubt.attempts === 0 || verdicts.includes(cause.code)) throw cause;
      throw new Unavailable(`an attempt may have taken effect, and the next was refused: ${cause.message}`, { cause });
    }
  }

  /** The body of a good response, as it comes. If that ends or breaks off, the gateway has failed. */
  async *stream(call: Call, onOpened?: (response: Response) => void): AsyncGenerator<string, void> {
    const [response, attempt, gateway] = await this.#retry(call, async (...opened) => opened);
    onOpened?.(response);
    const began = performance.now();
    try {
      yield* attempt.pieces(response, SILENCE_TIMEOUT_MS);
    } catch {
      this.#throwIfCancelled(call);
    } finally {
      attempt.abort();
    }
    this.#health.noteFailure(gateway);
    if (performance.now() - began < STEADY_STREAM_MS) await pause();
  }

  noteEvent(): void {
    this.#health.noteArrival();
  }

  /** Makes at least as many attempts as it knows gateways. `accept` takes over the attempt that succeeds. */
  async #retry<T>(call: Call, accept: (response: Response, attempt: Attempt, by: Gateway) => Promise<T>): Promise<T> {
    if (call.path.length > TARGET_BYTES) throw new Refused(TOO_LONG);
    const began = performance.now();
    let [location, expired] = ["", Infinity];
    for (let attempts = 1, untrusted = 0; ; attempts++) {
      const authorization = call.authorization ?? (await this.authorization());
      const headers = new Headers({ authorization, ...(call.body && { "content-type": call.body.type }) });
      if (call.accept) headers.set("accept", call.accept);
      this.#throwIfCancelled(call);
      const attempt = new Attempt(call.signal);
      const gateway = this.#health.acquire(attempt);
      const url = location.startsWith(`${gateway.url}/`) ? location : `${gateway.url}/v1/${call.path}`;
      location = "";
      try {
        const response = await gateway.take(call.body?.text.length ?? 0, this.#request(url, call, headers, attempt));
        location = response.headers.get("location") ?? "";
        if (!response.ok) throw await failure(response, attempt);
        this.#health.noteArrival();
        this.#wasServed = true;
        void this.#health.learn(gateway, authorization);
        return await accept(response, attempt, gateway);
      } catch (error) {
        attempt.abort();
        if (call.doubt && !(error instanceof Refused || error instanceof Redirected || foundNobody(error)))
          call.doubt.attempts++;
        this.#throwIfCancelled(call);
        if (error instanceof Refused && error.code === "token_expired") {
          expired = Math.min(expired, performance.now());
          this.#onExpired?.(authorization.slice("Bearer ".length));
          const isRenewed = typeof this.#token !== "string" && !call.authorization;
          if (isRenewed && performance.now() - expired < Math.min(RENEWAL_TIMEOUT_MS, this.timeoutMs)) {
            attempts--;
            await pause();
            continue;
          }
        }
        if (error instanceof Refused && !(call.resumes && error.status === 429)) throw error;
        const reason = `${gateway.url}: ${describe(error)}`;
        untrusted += Number(isUntrusted(error));
        // Otherwise the fault is one gateway's, and not the caller's.
        if (untrusted === attempts && attempts >= this.#health.count && !this.#wasServed) {
          throw new CutwaterError(`${reason}; see NODE_EXTRA_CA_CERTS`, { cause: error });
        }
        const isRedirected = this.#health.follow(location);
        if (!isRedirected) this.#health.noteFailure(gateway);
        if (attempts < this.#health.count + Number(isRedirected)) continue;
        if (performance.now() - began >= (call.timeoutMs ?? this.timeoutMs)) {
          throw new Unavailable(`no gateway served the request (${reason}); is the cluster up?`, { cause: error });
        }
        await pause();
      }
    }
  }

  async authorization(): Promise<string> {
    return `Bearer ${(typeof this.#token === "string" ? this.#token : await this.#token()).trim()}`;
  }

  #request(url: string, call: Call, headers: Headers, attempt: Attempt): Promise<Response> {
    const body = call.body?.text ?? null;
    const options = { ...FETCH_OPTIONS, method: call.method, headers, body, signal: attempt.signal };
    const bytes = body?.length ?? 0;
    const slowMs = call.doubt?.attempts ? Math.min(bytes / SLOW_BODY_BYTES_PER_MS, LONGEST_BODY_MS) : 0;
    const answerMs = call.isSlow ? SLOW_ANSWER_TIMEOUT_MS : ANSWER_TIMEOUT_MS;
    return attempt.within(answerMs + Math.max(bytes / BODY_BYTES_PER_MS, slowMs), this.#fetch(url, options));
  }

  #throwIfCancelled(call: Call): void {
    call.signal?.throwIfAborted();
    this.throwIfClosed();
  }
}

/** For `catch`: takes one kind of refusal for no answer. */
export function ignore(code: string): (error: unknown) => undefined {
  return (error) => {
    if (!(error instanceof Refused && error.code === code)) throw error;
  };
}

/** A name as one step of a path. */
export function segment(name: string): string {
  if (name === "." || name === "..") throw new RangeError(`fetch cannot send the name "${name}" in a path`);
  return encodeURIComponent(name);
}

export function pause(): Promise<void> {
  return sleep(Math.random() * MAX_PAUSE_MS);
}

/** A proxy that speaks HTTP/1.0 takes a gateway's death for a body's end. Only the JSON then shows it. */
async function checkWhole({ headers }: Response, text: string): Promise<void> {
  if (!/^application\/(problem\+)?json/.test(headers.get("content-type") ?? "")) return;
  await parse(text).catch(() => Promise.reject(new Error("its answer was cut off")));
}

/** `Refused` if the response is final, and another error if the request is to be sent again. */
async function failure(response: Response, attempt: Attempt): Promise<Error> {
  const { status, statusText, url } = response;
  const text = await attempt.text(response);
  if (status === 307 || response.type === "opaqueredirect") return new Redirected("it is slow, or far from here");
  await checkWhole(response, text);
  const detail = `${url.split("?")[0]} answers ${status} ${statusText}, as no gateway would, but a proxy may`;
  const problem: Problem = gatewaysProblem(response, text) ?? { code: "not_a_gateway", detail, status };
  // A proxy's `429` passes like its `503`.
  const isCrowded = status === 429 && problem.code === "not_a_gateway";
  return status >= 500 || status === 408 || isCrowded ? new Error(problem.detail) : new Refused(problem);
}

/** A proxy may send a problem too, but without a gateway's `code`. */
function gatewaysProblem(response: Response, text: string): Problem | undefined {
  if (response.headers.get("content-type") !== "application/problem+json") return undefined;
  try {
    const problem = JSON.parse(text) as Problem | null;
    return typeof problem?.code === "string" ? problem : undefined;
  } catch {
    return undefined;
  }
}

/** Node's `fetch` says only "fetch failed", and has the reason as the cause. */
function describe(error: unknown): string {
  return error instanceof Error ? (error.cause ? describe(error.cause) : error.message) : String(error);
}

function isUntrusted(error: unknown): boolean {
  return /CERT|UNABLE_TO_VERIFY/.test(codeOf(error));
}

/** Whether no connection was made. A browser does not say. */
function foundNobody(error: unknown): boolean {
  return /ECONNREFUSED|ENOTFOUND|CONNECT_TIMEOUT/.test(codeOf(error)) || isUntrusted(error);
}

function codeOf(error: unknown): string {
  return String((error as { cause?: { code?: unknown } } | undefined)?.cause?.code);
}
