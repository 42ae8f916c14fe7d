/**
 * Which gateway a client uses.
 *
 * A request may rightly take long, and a stream may rightly be quiet, so neither shows whether its gateway is slow or
 * out of reach. While one waits, that gateway is asked for `/readyz`. If the answer is late, so are some other gateways
 * of each zone, all at once. The client moves only if one of those answers well before its own does, and what waited is
 * then sent again there. Each move doubles the lead that the next one needs, so the client cannot flap.
 * A stream waits only while its caller does. One that has yet to be read stays, as no other gateway may still have its
 * events. An upload, a request with a large body, may fill the link that the checks take too. So what waits for its
 * gateway stays until that has answered no check for as long as the upload had lasted before, which is what sending it
 * again would cost.
 *
 * A client learns of the other gateways from its own, unless it reaches that by another name, as through a proxy.
 * It asks again when a check shows that a gateway has moved, and now and then while it is in use. An idle client checks
 * too, less often, or all the gateways that it knows might be gone before its next request.
 */

const CHECK_INTERVAL_MS = 250;
const BUSY_CHECK_INTERVAL_MS = 80;
/** A client is busy while two answers or events have come within this time. Others would then soon be held up. */
const BUSY_WINDOW_MS = 800;
const IDLE_CHECK_INTERVAL_MS = 2000;
/** By how much an answer must be late, and another gateway's ahead of it. */
const MARGIN_MS = 40;
const MAX_MARGIN_MS = 64 * MARGIN_MS;
/** The margin is back at its least after so long without a move. */
const MARGIN_RESET_MS = 30_000;
/** On a new connection, an answer takes up to so many. */
const ROUND_TRIPS = 3;
const CANDIDATES_PER_ZONE = 2;
const CHECK_TIMEOUT_MS = 1000;
/** The least body of an upload, and the longest silence that one outlasts. */
const UPLOAD_BYTES = 256 << 10;
const UPLOAD_PATIENCE_MS = 10_000;
/** A check shows no token, so its connection is closed after so many, before the gateway would close it. */
const CHECKS_PER_CONNECTION = 16;
/** The list of gateways is asked for again after a request that goes well this much later. */
const LIST_LASTS_MS = 30_000;

/** A request or a stream. */
export interface Use extends AbortController {
  readonly isWaiting: boolean;
}

export class Gateway {
  zone: string | null = null;
  failedAt = -Infinity;
  /** The quickest answer to a check. */
  roundTripMs: number | undefined;
  checks = 0;
  /** When it last answered one. */
  heardAt = -Infinity;
  /** When each upload that is under way began, the oldest first. */
  readonly uploads: number[] = [];
  /** The requests and streams that use it. */
  readonly attempts = new Set<Use>();

  constructor(readonly url: string) {}

  get waiting(): Use[] {
    return [...this.attempts].filter(({ isWaiting }) => isWaiting);
  }

  get mayBeTakingUpload(): boolean {
    const lastedMs = this.heardAt - (this.uploads[0] ?? Infinity);
    return performance.now() - this.heardAt < Math.min(lastedMs, UPLOAD_PATIENCE_MS);
  }

  /** Waits for the answer to a request with a body of this size. */
  async take<T>(bytes: number, answer: Promise<T>): Promise<T> {
    if (bytes < UPLOAD_BYTES) return answer;
    const began = performance.now();
    this.uploads.push(began);
    return answer.finally(() => this.uploads.splice(this.uploads.indexOf(began), 1));
  }
}

export class Health {
  readonly #named: Gateway[];
  #gateways: Gateway[];
  readonly #fetch: typeof fetch;
  #current: Gateway;
  readonly #authorize: () => Promise<string>;
  /** When the last two answers or events came, the earlier first. */
  #arrivals: [number, number] = [-Infinity, -Infinity];
  #isMonitoring = false;
  #isClosed = false;
  /** Whether the cluster has ever listed a gateway by the name that the client reaches it under. */
  #isDirect = false;
  /** That of the latest request that went well, to learn of the others with. */
  #authorization: string | undefined;
  /** When the list was asked for, unless that has failed, and how many moves of gateways it has. */
  #learnedAt = -Infinity;
  #movesKnown = 0;
  #movedAt = -Infinity;
  #marginMs = MARGIN_MS;

  constructor(urls: readonly string[], fetcher: typeof fetch, authorize: () => Promise<string>) {
    this.#gateways = urls.map((url) => new Gateway(url.replace(/\/+$/, "")));
    if (!this.#gateways[0] || !urls.every((url) => /^https?:\/\//.test(url))) {
      throw new TypeError("give the gateways' addresses, such as http://127.0.0.1:7400");
    }
    this.#named = [...this.#gateways];
    this.#current = this.#gateways[0];
    this.#fetch = fetcher;
    this.#authorize = authorize;
    void Health.#monitorWhileIdle(new WeakRef(this));
  }

  get count(): number {
    return this.#gateways.length;
  }

  /** The current gateway. It is checked until the attempt is aborted, which happens too if it is found to be slow. */
  acquire(attempt: Use): Gateway {
    const gateway = this.#current;
    gateway.attempts.add(attempt);
    attempt.signal.addEventListener("abort", () => gateway.attempts.delete(attempt));
    if (!this.#isMonitoring) void this.#monitor();
    return gateway;
  }

  close(): void {
    this.#isClosed = true;
    for (const gateway of this.#gateways) gateway.attempts.forEach((attempt) => attempt.abort());
  }

  noteArrival(): void {
    this.#arrivals = [this.#arrivals[1], performance.now()];
  }

  /** Turns from a gateway to one in the zone where a failure is longest ago. */
  noteFailure(failed: Gateway): void {
    failed.failedAt = performance.now();
    if (this.#current !== failed) return;
    const zones = new Map<string | null, number>();
    for (const { zone, failedAt } of this.#gateways) zones.set(zone, Math.max(zones.get(zone) ?? failedAt, failedAt));
    const inZone = (gateway: Gateway) => zones.get(gateway.zone) ?? -Infinity;
    const ranked = this.#others(failed).sort((a, b) => inZone(a) - inZone(b) || a.failedAt - b.failedAt || 0);
    this.#current = ranked[0] ?? failed;
  }

  /** Turns to the gateway of a redirect, if it is a known one. No other may have the token. */
  follow(location: string): boolean {
    const known = this.#gateways.find(({ url }) => location.startsWith(`${url}/`));
    this.#current = known ?? this.#current;
    return known !== undefined;
  }

  /** Asks a gateway that has just taken this token for the list of gateways, unless that has come lately. */
  async learn(own: Gateway, authorization: string): Promise<void> {
    this.#authorization = authorization;
    if (performance.now() - this.#learnedAt < LIST_LASTS_MS) return;
    this.#learnedAt = performance.now();
    try {
      const answer = await this.#get(`${own.url}/v1/gateways`, { authorization }, ROUND_TRIPS * CHECK_TIMEOUT_MS);
      const listed = JSON.parse(answer.text) as { url: string; zone: string | null }[];
      this.#movesKnown = answer.moves;
      this.#isDirect ||= listed.some(({ url }) => url === own.url);
      if (!this.#isDirect) return;
      // The address of one that has gone may be another's by now, and gets no token.
      const stays = (known: Gateway) => this.#named.includes(known) || listed.some(({ url }) => url === known.url);
      this.#gateways = this.#gateways.filter((known) => stays(known) || known.attempts.size > 0);
      for (const { url, zone } of listed) {
        const known = this.#gateways.find((gateway) => gateway.url === url);
        if (known) known.zone = zone;
        else this.#gateways.push(Object.assign(new Gateway(url), { zone }));
      }
    } catch {
      // The token may have expired.
      this.#authorization = undefined;
      this.#learnedAt = -Infinity;
    }
  }

  /** It ends once nothing waits. */
  async #monitor(): Promise<void> {
    const isInUse = (gateway: Gateway) => gateway.attempts.size > 0;
    this.#isMonitoring = true;
    while (this.#gateways.some(isInUse)) {
      await sleep(performance.now() - this.#arrivals[0] < BUSY_WINDOW_MS ? BUSY_CHECK_INTERVAL_MS : CHECK_INTERVAL_MS);
      // The current one is checked even if it has answered meanwhile, as it may have news of the others.
      const checked = this.#gateways.filter((gateway) => gateway.waiting.length > 0 || gateway === this.#current);
      if (this.count > 1) await Promise.all(checked.map((gateway) => this.#check(gateway)));
    }
    this.#isMonitoring = false;
  }

  /** It ends once its client is closed or forgotten, and keeps no program from ending. */
  static async #monitorWhileIdle(weak: WeakRef<Health>): Promise<void> {
    const check = (health?: Health) => health && !health.#isClosed && health.#checkIfIdle().then(() => true);
    do await new Promise((resolve) => unref(setTimeout(resolve, IDLE_CHECK_INTERVAL_MS)));
    while (await check(weak.deref()));
  }

  /** Goes from gateway to gateway until one is ready, and so has told of any moves. */
  async #checkIfIdle(): Promise<void> {
    for (let left = this.count; left > 0 && !this.#isClosed && !(this.#isMonitoring && this.count > 1); left--) {
      const own = this.#current;
      if (await this.#askIfReady(own, CHECK_TIMEOUT_MS).catch(() => false)) {
        if (this.#learnedAt === -Infinity) await this.#learnAnew(own);
        return;
      }
      this.noteFailure(own);
    }
  }

  async #learnAnew(own: Gateway): Promise<void> {
    this.#learnedAt = -Infinity;
    const authorization = this.#authorization ?? (await this.#authorize().catch(() => undefined));
    if (authorization) await this.learn(own, authorization);
  }

  async #check(own: Gateway): Promise<void> {
    const marginMs = performance.now() - this.#movedAt < MARGIN_RESET_MS ? this.#marginMs : MARGIN_MS;
    const ask = (gateway: Gateway) =>
      this.#askIfReady(gateway, (gateway.uploads.length ? UPLOAD_PATIENCE_MS : CHECK_TIMEOUT_MS) + 2 * marginMs);
    const ownAnswer = ask(own);
    if (await firstOf([ownAnswer], (own.roundTripMs ?? 0) * ROUND_TRIPS + marginMs)) return;
    const first = await firstOf([ownAnswer, ...this.#candidates(own).map(ask)], CHECK_TIMEOUT_MS);
    if (!first || (await firstOf([ownAnswer], marginMs))) return;
    if (this.#current === own) {
      this.#current = first;
      this.#movedAt = performance.now();
      this.#marginMs = Math.min(2 * marginMs, MAX_MARGIN_MS);
    }
    if (own.mayBeTakingUpload) return;
    own.waiting.forEach((attempt) => attempt.abort(new Error("another gateway answers sooner")));
  }

  #candidates(suspect: Gateway): Gateway[] {
    const seen = new Map<string | null, number>();
    return this.#others(suspect).filter(({ zone }) => {
      const count = seen.get(zone) ?? 0;
      seen.set(zone, count + 1);
      return count < CANDIDATES_PER_ZONE;
    });
  }

  /** In random order, so that the clients of a gateway spread over the rest. */
  #others(than: Gateway): Gateway[] {
    const drawn = this.#gateways.filter((other) => other !== than).map((other) => ({ other, key: Math.random() }));
    return drawn.sort((a, b) => a.key - b.key).map(({ other }) => other);
  }

  /** Rejects unless it is ready. A browser ignores the header `connection`. */
  async #askIfReady(gateway: Gateway, timeoutMs: number): Promise<Gateway> {
    const began = performance.now();
    const headers = ++gateway.checks % CHECKS_PER_CONNECTION ? {} : { connection: "close" };
    const { moves } = await this.#get(`${gateway.url}/readyz`, headers, timeoutMs);
    if (gateway === this.#current && moves > this.#movesKnown) void this.#learnAnew(gateway);
    gateway.heardAt = performance.now();
    gateway.roundTripMs = Math.min(performance.now() - began, gateway.roundTripMs ?? Infinity);
    return gateway;
  }

  async #get(url: string, headers: Record<string, string>, timeoutMs: number) {
    const signal = AbortSignal.timeout(timeoutMs);
    const response = await this.#fetch(url, { ...FETCH_OPTIONS, headers, signal });
    const text = await unlessAborted(signal, response.text());
    if (!response.ok) throw new Error(`${url} answers ${response.status}`);
    return { text, moves: Number(response.headers.get("cutwater-gateway-moves")) };
  }
}

/** `fetch` would drop the token in following a redirect. A browser's cache would make equal requests take turns. */
export const FETCH_OPTIONS = { redirect: "manual", cache: "no-store" } as const;

export function sleep(ms: number): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, ms));
}

/** Node's `fetch` leaves a read pending for good if it is aborted when the whole body has come, but is not yet inflated. */
export function unlessAborted<T>(signal: AbortSignal, step: Promise<T>): Promise<T> {
  return new Promise((resolve, reject) => {
    const abort = () => reject(signal.reason);
    if (signal.aborted) abort();
    signal.addEventListener("abort", abort);
    void step.then(resolve, reject).finally(() => signal.removeEventListener("abort", abort));
  });
}

/** Has a timer not keep Node running. A browser's has no such method. */
export function unref(timer: unknown): void {
  (timer as { unref?: () => void }).unref?.();
}

/** The first that succeeds in time, if any. */
function firstOf<T>(promises: readonly Promise<T>[], timeoutMs: number): Promise<T | undefined> {
  let timer: ReturnType<typeof setTimeout>;
  const timeout = new Promise<undefined>((resolve) => (timer = setTimeout(() => resolve(undefined), timeoutMs)));
  return Promise.any([...promises, timeout]).finally(() => clearTimeout(timer));
}
