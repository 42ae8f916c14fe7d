// The gateway's HTTP interface. The token is kept for this tab alone, and is sent only in a header.

const RETRY_AFTER_MS = 500;
/** A live stream carries something at least every 5 s. */
const STREAM_TIMEOUT_MS = 10_000;
/** A gateway may wait 30 s before it answers. */
const REQUEST_TIMEOUT_MS = 35_000;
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

/** Starts the page afresh, so that nothing of what the token could see stays on it. */
export function signOut(reason = "") {
  sessionStorage.clear();
  sessionStorage.reason = reason;
  location.reload();
}

/** Whom the token claims to stand for, or nothing if it is no token. An identity provider may say so in any claim. */
export function subject() {
  try {
    const claims = JSON.parse(atob(sessionStorage.token.split(".")[1].replaceAll("-", "+").replaceAll("_", "/")));
    return Object.values(claims).find((value) => typeof value === "string" && SUBJECT.test(value)) ?? claims.sub;
  } catch {
    return undefined;
  }
}

export async function request(method, path, { body, signal = AbortSignal.timeout(REQUEST_TIMEOUT_MS) } = {}) {
  const headers = { Authorization: `Bearer ${sessionStorage.token}` };
  const response = await fetch(`../v1/${path}`, { method, headers, body, signal });
  if (response.ok) return response;
  const { status, statusText } = response;
  const isProblem = response.headers.get("content-type") === "application/problem+json";
  const other = { code: "not_a_gateway", detail: `something before the gateway answers ${status} ${statusText}`, status };
  const problem = isProblem ? await response.json() : other;
  if (response.status === 401) signOut(problem.detail);
  throw response.status >= 500 ? new Error(problem.detail) : new Refusal(problem);
}

export const read = async (path, options) => (await request("GET", path, options)).json();

/** Changes a query at its name's present version, so that an attempt that arrives late undoes no later one. */
export async function changeQuery(method, name, body, parameters = {}) {
  const path = `queries/${encodeURIComponent(name)}`;
  const { version } = await read(`${path}/version`);
  try {
    const target = `${path}?${new URLSearchParams({ version, ...parameters })}`;
    const answer = await (await request(method, target, { body })).text();
    return answer ? JSON.parse(answer).warnings : [];
  } catch (error) {
    if (error instanceof Refusal) throw error;
    throw new Error(`It may or may not have taken effect, and is safe to do again: ${error.message}`);
  }
}

/** The values of a row as in JSON, but with `_` for any value. Different rows are shown differently. */
export const showValues = (row) =>
  row.map((value) => (typeof value === "string" ? JSON.stringify(value) : (value ?? "_"))).join(", ");

/** A transaction's `meta`, if it has any. */
export const showMeta = (meta) =>
  JSON.stringify(meta, (_, value) => (typeof value === "bigint" ? JSON.rawJSON(String(value)) : value));

/** The answer of a query that is not registered. */
export async function ask(rules, signal) {
  return parse(await (await request("POST", "ask", { body: JSON.stringify({ rules }), signal })).text());
}

/** A page of a query's rows. `options` may have a number as a `bigint`. */
export async function readPage(query, options, signal) {
  const path = `queries/${encodeURIComponent(query)}/read`;
  return parse(await (await request("POST", path, { body: showMeta(options), signal })).text());
}

/** The derivation of a row. `JSON.stringify` would refuse its large numbers. */
export async function explain(query, row, options) {
  const body = `{"row": [${showValues(row)}], ${JSON.stringify(options).slice(1)}`;
  return parse(await (await request("POST", `queries/${encodeURIComponent(query)}/why`, { body })).text());
}

/**
 * A query's events, each once and in order, until the signal ends them or a Refusal does. A stream that breaks is resumed
 * after its last whole event, and an event of the kind "broken" says so meanwhile. `sentAt` is the time by the gateway's clock.
 */
export async function* watch(query, signal) {
  // The page says which cut it shows, and an answer that is held back is worth seeing.
  const parameters = new URLSearchParams({ queries: query, stale: "ok", notices: "true" });
  while (!signal.aborted) {
    try {
      for await (const { event, id, data, sentAt } of events(`watch?${parameters}`, signal)) {
        if (signal.aborted) return;
        if (event === "error") {
          if (["unavailable", "token_expired"].includes(data.code)) break;
          throw new Refusal(data);
        }
        if (id) parameters.set("after", id);
        yield { kind: event, cursor: id, sentAt, ...data };
      }
    } catch (error) {
      // A stream that is lost counts against the quota for a while.
      const isCrowded = error.status === 429 && parameters.has("after");
      if (error instanceof Refusal && !isCrowded && !signal.aborted) throw error;
    }
    if (!signal.aborted) yield { kind: "broken" };
    await sleep(RETRY_AFTER_MS);
  }
}

/** The whole events of one stream. The browser's EventSource will not do, as it cannot send a token. */
async function* events(path, signal) {
  const over = new AbortController();
  const watchdog = () => setTimeout(() => over.abort(), STREAM_TIMEOUT_MS);
  let [timer, unfinished, fields] = [watchdog(), "", {}];
  try {
    const response = await request("GET", path, { signal: AbortSignal.any([signal, over.signal]) });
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
