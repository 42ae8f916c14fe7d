// The gateway's HTTP interface. The token is kept for this tab alone, and is sent only in a header.

const RETRY_AFTER_MS = 500;
/** A query that has failed comes back once it fits again. */
const RETRY_FAILED_AFTER_MS = 2000;
/** A live stream carries something at least every 5 s. */
const STREAM_TIMEOUT_MS = 10_000;
/** A gateway may wait 30 s before it answers. */
const REQUEST_TIMEOUT_MS = 35_000;
const WHY_SIGNED_OUT = {
  token_expired: "That token has expired, or has been revoked. Paste a new one.",
  bad_token: "This cluster does not accept that token. It may be incomplete, or another cluster's.",
};
const SUBJECT = /^(operator|monitor|(tenant|source):.+)$/;

/** The cluster said no, or ended a watch. Any other error leaves the outcome unknown. */
export class Refusal extends Error {
  constructor({ code, detail, errors, status }) {
    super(detail);
    Object.assign(this, { code, errors, status });
  }
}

export const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

export function signIn(token) {
  sessionStorage.token = token.trim();
}

let isLeaving = false;

/** Starts the page afresh, so that nothing of what the token could see stays on it. */
export function signOut(reason = "") {
  // Requests that go out until the page has gone have no token, and are refused for that.
  if (isLeaving) return;
  isLeaving = true;
  delete sessionStorage.token;
  sessionStorage.reason = reason;
  location.reload();
}

/** Whom the token claims to stand for, or nothing if it is no token. An identity provider may say so in any claim. */
export function subject() {
  try {
    const [, payload] = sessionStorage.token.match(/^[\w=-]+\.([\w=-]+)\.[\w=-]*$/);
    const bytes = Uint8Array.from(atob(payload.replaceAll("-", "+").replaceAll("_", "/")), (it) => it.charCodeAt(0));
    const claims = JSON.parse(new TextDecoder().decode(bytes));
    return Object.values(claims).find((value) => typeof value === "string" && SUBJECT.test(value)) ?? claims.sub;
  } catch {
    return undefined;
  }
}

/** The tenant as whom the operator reads, if any. */
export const viewed = { tenant: undefined };

/** The target of a request about the queries that are shown. */
export function scoped(path, parameters = {}) {
  const search = String(new URLSearchParams({ ...parameters, ...(viewed.tenant && viewed) }));
  return search ? `${path}?${search}` : path;
}

export const queryPath = (name) => `queries/${encodeURIComponent(name)}`;

/** The `signal` may end it early. With a `timeout` of `null`, nothing else does. */
export async function request(method, path, { body, signal, timeout = REQUEST_TIMEOUT_MS } = {}) {
  const headers = { Authorization: `Bearer ${sessionStorage.token}` };
  const ends = AbortSignal.any([signal, timeout && AbortSignal.timeout(timeout)].filter(Boolean));
  const response = await fetch(`../v1/${path}`, { method, headers, body, signal: ends }).catch((cause) => {
    throw new Error("the gateway does not answer", { cause });
  });
  if (response.ok) return response;
  const { status, statusText } = response;
  const isProblem = response.headers.get("content-type") === "application/problem+json";
  const other = { code: "not_a_gateway", detail: `something before the gateway answers ${status} ${statusText}`, status };
  const problem = isProblem ? await response.json() : other;
  if (status === 401) signOut(`${WHY_SIGNED_OUT[problem.code] ?? WHY_SIGNED_OUT.bad_token}\n${problem.detail}`);
  throw status >= 500 ? new Error(problem.detail) : new Refusal(problem);
}

/** A response's whole body. One that was whole already when its signal came is not given either. */
export async function fetchText(method, path, options) {
  const text = await (await request(method, path, options)).text();
  options?.signal?.throwIfAborted();
  return text;
}

export const read = async (path, options) => JSON.parse(await fetchText("GET", path, options));

const post = async (path, body, signal) => parse(await fetchText("POST", path, { body: toJson(body), signal }));

/** Changes a query at its name's present version, so that an attempt that arrives late undoes no later one. */
export async function changeQuery(method, name, body, parameters = {}) {
  const path = queryPath(name);
  const { version } = await read(`${path}/version`);
  try {
    const target = `${path}?${new URLSearchParams({ version, ...parameters })}`;
    const answer = await fetchText(method, target, { body });
    return answer ? JSON.parse(answer).warnings : [];
  } catch (error) {
    if (error instanceof Refusal) throw error;
    throw new Error(`It may or may not have taken effect, and is safe to do again: ${error.message}`);
  }
}

/** A large number is a `bigint`, which `JSON.stringify` alone would refuse. */
export const toJson = (document) =>
  JSON.stringify(document, (_, value) => (typeof value === "bigint" ? JSON.rawJSON(String(value)) : value));

/** The answer of a query that is not registered. */
export const ask = (rules, signal) => post(scoped("ask"), { rules }, signal);

/** A page of a query's rows. */
export const readPage = (query, options, signal) => post(scoped(`${queryPath(query)}/read`), options, signal);

/** The derivation of a row. */
export const explain = (query, options) => post(`${queryPath(query)}/why`, { ...options, ...viewed });

/**
 * A query's events, each once and in order, until the signal ends them or a Refusal does. A stream that breaks is resumed
 * after its last whole event, and an event of the kind "broken" says why meanwhile. `sentAt` is the time by the gateway's clock.
 */
export async function* watch(query, signal) {
  // The page says which cut it shows, and an answer that is held back is worth seeing.
  const parameters = { queries: query, stale: "ok", notices: "true" };
  while (!signal.aborted) {
    let [reason, pause] = ["the gateway does not answer", RETRY_AFTER_MS];
    try {
      for await (const { event, id, data, sentAt } of events(scoped("watch", parameters), signal)) {
        if (signal.aborted) return;
        if (event === "error") {
          reason = data.detail;
          if (["unavailable", "token_expired"].includes(data.code)) break;
          throw new Refusal(data);
        }
        if (id) parameters.after = id;
        yield { kind: event, cursor: id, sentAt, ...data };
      }
    } catch (error) {
      // A stream that is lost counts against the quota for a while.
      const isCrowded = error.status === 429 && parameters.after;
      if (error.code === "query_failed") pause = RETRY_FAILED_AFTER_MS;
      else if (error instanceof Refusal && !isCrowded && !signal.aborted) throw error;
      // The browser's own errors have other names, and say nothing of use.
      if (error.name === "Error") reason = error.message;
    }
    if (!signal.aborted) yield { kind: "broken", reason };
    await sleep(pause);
  }
}

/** The whole events of one stream. The browser's EventSource will not do, as it cannot send a token. */
async function* events(path, signal) {
  const over = new AbortController();
  const watchdog = () => setTimeout(() => over.abort(), STREAM_TIMEOUT_MS);
  let [timer, unfinished, fields] = [watchdog(), "", {}];
  try {
    const response = await request("GET", path, { signal: AbortSignal.any([signal, over.signal]), timeout: null });
    const clockOffset = Date.parse(response.headers.get("date")) - Date.now();
    const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
    for (let chunk; !(chunk = await reader.read()).done;) {
      clearTimeout(timer);
      timer = watchdog();
      const lines = (unfinished + chunk.value).split("\n");
      unfinished = lines.pop();
      for (const line of lines) {
        const [, name, value] = line.match(/^([^:]*):? ?(.*)$/s);
        if (name) fields[name] = (fields[name] ?? "") + value;
        if (line === "" && fields.data) {
          yield { ...fields, data: parse(fields.data), sentAt: Date.now() + clockOffset };
          fields = {};
        }
      }
    }
  } finally {
    clearTimeout(timer);
    over.abort();
  }
}

/** A `number` has 64 bits, which is more than JavaScript's have. */
function parse(text) {
  const exact = (_, value, context) =>
    !Number.isSafeInteger(value) && /^-?\d+$/.test(context?.source) ? BigInt(context.source) : value;
  return JSON.parse(text, /\d{16}/.test(text) ? exact : undefined);
}
