/**
 * Acknowledging a subscription's events, and renewing its lease.
 *
 * A timer does both. So a reader keeps its lease however long it awaits something, and loses it when its process dies,
 * is paused or blocked, or is cut off.
 */

import { type Call, type Gateways, ignore } from "./gateways.js";

/** How often events are acknowledged, unless the lease needs more. */
const INTERVAL_MS = 1000;
/** A lease is renewed at least so many times within its duration. */
const RENEWALS = 4;

export class Acknowledger {
  /** That of its lease. */
  number: number | undefined;
  /** The cursors of the latest event that has been applied. */
  applied: { cursor: string; unchanged_since?: string | undefined } | undefined;
  /** The cursor that the reader began after. Whoever stored it may have died before it acknowledged that. */
  given: typeof this.applied;
  #sent: typeof this.applied;
  #renewed = performance.now();
  #running: Promise<void> | undefined;
  readonly #gateways: Gateways;
  readonly #path: string;
  readonly #leaseMs: number | undefined;
  readonly #timer: ReturnType<typeof setInterval>;

  constructor(gateways: Gateways, path: string, leaseMs: number | undefined) {
    [this.#gateways, this.#path, this.#leaseMs] = [gateways, path, leaseMs];
    const tick = () => (this.#running ??= this.#attempt().finally(() => (this.#running = undefined)));
    this.#timer = setInterval(tick, Math.min(INTERVAL_MS, (leaseMs ?? Infinity) / RENEWALS));
    (this.#timer as { unref?: () => void }).unref?.();
  }

  /** Acknowledges once more. The reader may still be handling an event, so its lease stays. */
  async stop(): Promise<void> {
    clearInterval(this.#timer);
    await this.#running;
    await this.#attempt();
  }

  /** The same, and gives the lease up. */
  async finish(): Promise<void> {
    await this.stop();
    if (this.number === undefined) return;
    const path = `${this.#path}/leases/${this.number}`;
    await this.#once((how) => this.#gateways.send({ method: "DELETE", path, ...how }));
  }

  /** Those that ask for the lease. */
  parameters(): Record<string, string> {
    if (this.#leaseMs === undefined) return {};
    const own = this.number !== undefined && { lease_number: String(this.number) };
    return { lease: `${Math.round(this.#leaseMs)}ms`, renew: "acks", ...own };
  }

  onOpened(response: Response, asked: number): void {
    [this.number, this.#renewed] = [Number(response.headers.get("cutwater-lease")) || undefined, asked];
    this.applied ??= this.given;
  }

  /** After a pause, the events that have been waiting may have gone to another reader. */
  async checkLease(signal: AbortSignal | undefined): Promise<void> {
    if (performance.now() - this.#renewed >= (this.#leaseMs ?? Infinity)) await this.#acknowledge({ signal });
  }

  async #attempt(): Promise<void> {
    if (this.#isDue()) await this.#once((how) => this.#acknowledge(how));
  }

  /** Its time runs from when it has a token. A failure needs no more than the next attempt. */
  async #once(send: (how: Partial<Call>) => Promise<unknown>): Promise<void> {
    const withinMs = Math.max(INTERVAL_MS, Math.round((this.#leaseMs ?? 0) / RENEWALS));
    await this.#gateways
      .authorization()
      .then((authorization) => send({ authorization, timeoutMs: 0, signal: AbortSignal.timeout(withinMs) }))
      .catch(() => {});
  }

  #isDue(): boolean {
    return this.applied !== this.#sent || this.number !== undefined;
  }

  async #acknowledge(how: Partial<Call>): Promise<void> {
    if (!this.#isDue()) return;
    const [applied, began] = [this.applied, performance.now()];
    const text = JSON.stringify({ ...(applied !== this.#sent && applied), lease: this.number });
    const call = { method: "POST", path: `${this.#path}/acks`, body: { type: "application/json", text } } as const;
    // An event from beyond the retention cannot be acknowledged. Later ones can.
    await this.#gateways.send({ ...call, ...how }).catch(ignore("cursor_gone"));
    [this.#sent, this.#renewed] = [applied, Math.max(this.#renewed, began)];
  }
}
