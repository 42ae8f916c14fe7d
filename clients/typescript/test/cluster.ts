/** A real cluster on free ports, which a test can break, and relays that spoil what a gateway sends. */

import { type ChildProcess, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { type AddressInfo, connect, createServer, type Server } from "node:net";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import type { TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, type ClientOptions, type WatchEvent } from "cutwater";

export const PACKAGE = resolve(import.meta.dirname, "..");
const BINARY = resolve(PACKAGE, "../..", process.env["CARGO_TARGET_DIR"] ?? "target", "debug/cutwater");
/** Below the ports that the kernel hands out, and apart from those of the other tests. */
const PORTS = { first: 8400, end: 8700, perCluster: 20 };

const SCHEMA = ".decl item(name: symbol, n: number)";
const NETWORK = `
[sources.shop]
schema = "shop.dl"
[sources.other]
schema = "shop.dl"
keys.item = ["name"]
[views.keyed]
from = ["other.item"]
public = true
[views.item]
from = ["shop.item"]
public = true
`;
export const ITEMS = ".decl a(name: symbol, n: number) .output a a(name, n) :- item(name, n).";

export const item = (n: number) => ({ item: [["item", n]] });

/** Its first true value. The test's timeout ends the wait. */
export async function waitFor<T>(condition: () => T | Promise<T>): Promise<NonNullable<T>> {
  for (; ; await sleep(10)) {
    const value = await condition();
    if (value) return value;
  }
}

/** The next event that is not progress. */
export async function next<Query extends string>(watch: AsyncGenerator<WatchEvent<Query>, never>) {
  for (;;) {
    const { value } = await watch.next();
    if (value.kind !== "progress") return value;
  }
}

/** Starts a program that does not outlive this one, even if the test runner ends that at its timeout. */
export function run(program: string, parameters: string[], cwd: string): ChildProcess {
  const child = spawn(program, parameters, { cwd });
  child.stdout.resume();
  child.stderr.resume();
  process.on("exit", () => child.kill());
  return child;
}
process.on("SIGTERM", () => process.exit(1));

/** Has a server listen until the test ends, and gives its address. */
export async function listen(test: TestContext, server: Server, port = 0): Promise<string> {
  await once(server.listen(port, "127.0.0.1"), "listening");
  test.after(() => void server.close());
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

/** The first of a block. Holding its last port keeps other tests out of it. */
async function claimPorts(): Promise<[number, Server]> {
  for (let first = PORTS.first; first < PORTS.end; first += PORTS.perCluster) {
    const claim = createServer().listen(first + PORTS.perCluster - 1, "127.0.0.1");
    if (await once(claim, "listening").catch(() => false)) return [first, claim];
  }
  throw new Error("no block of ports is free");
}

interface Node {
  name: string;
  pid?: number;
  url?: string;
}

/** It has the sources `shop` and `other`, and the tenant `acme` has the query `items`. */
export class Cluster {
  readonly folder = mkdtempSync(join(tmpdir(), "cutwater-typescript-"));
  readonly #data = join(this.folder, "data");
  readonly #clients: Client[] = [];
  readonly #paused: number[] = [];
  gateways: [string, string] = ["", ""];

  static async start(test: TestContext): Promise<Cluster> {
    const cluster = new Cluster();
    const [port, claim] = await claimPorts();
    writeFileSync(join(cluster.folder, "shop.dl"), SCHEMA);
    writeFileSync(join(cluster.folder, "network.toml"), NETWORK);
    const command = ["up", "network.toml", "--data", "data", "--shards=1", "--port", String(port)];
    const up = run(BINARY, command, cluster.folder);
    const ended = once(up, "exit");
    test.after(async () => {
      for (const pid of cluster.#paused) process.kill(pid, "SIGCONT");
      await Promise.all(cluster.#clients.map((client) => client.close()));
      up.kill();
      await ended;
      claim.close();
      rmSync(cluster.folder, { recursive: true });
    });
    await waitFor(() => up.exitCode !== null || existsSync(join(cluster.#data, "nodes.json")));
    cluster.gateways = cluster.#nodes().flatMap((node) => node.url ?? []) as [string, string];
    const isReady = async (url: string) => (await fetch(`${url}/readyz`).catch(() => undefined))?.ok;
    for (const url of cluster.gateways) await waitFor(() => isReady(url));
    await cluster.client("tenant:acme").addQuery("items", ITEMS);
    return cluster;
  }

  token(subject: string, ttl = "1h"): string {
    return execFileSync(BINARY, ["token", subject, "--ttl", ttl, "--data", this.#data], { encoding: "utf8" }).trim();
  }

  /** It is closed when the test ends. */
  client(subject: string, options: ClientOptions & { gateways?: string[]; token?: () => string } = {}): Client {
    const client = new Client(options.gateways ?? this.gateways, options.token ?? this.token(subject), options);
    this.#clients.push(client);
    return client;
  }

  write(n: number): Promise<number> {
    const producer = this.client("source:shop").producer("shop");
    return producer.write({ insert: item(n) });
  }

  /** Each transaction in the log of `shop`, as the number that it inserts. */
  async log(): Promise<number[]> {
    const headers = { authorization: `Bearer ${this.token("operator")}` };
    const response = await waitFor(async () => {
      const url = `${this.gateways[1]}/v1/sources/shop/transactions?after=0&limit=1000000`;
      const response = await fetch(url, { headers }).catch(() => undefined);
      return response?.ok ? response : undefined;
    });
    const lines = (await response.text()).split("\n").filter(Boolean);
    return lines.map((line) => JSON.parse(line).insert.item[0][1]);
  }

  /** Kills a node, and waits until another process has taken its place. */
  async kill(name: string): Promise<void> {
    const before = await this.#pid(name);
    process.kill(before, "SIGKILL");
    await waitFor(async () => (await this.#pid(name)) !== before);
  }

  async pause(name: string): Promise<void> {
    const pid = await this.#pid(name);
    process.kill(pid, "SIGSTOP");
    this.#paused.push(pid);
  }

  #nodes(): Node[] {
    return JSON.parse(readFileSync(join(this.#data, "nodes.json"), "utf8"));
  }

  #pid(name: string): Promise<number> {
    return waitFor(() => this.#nodes().find((node) => node.name === name)?.pid);
  }
}

export interface Faults {
  /** The relay hangs up just before this text. */
  cutAt?: string | undefined;
  delayMs?: number;
}

/** The address of a relay to a gateway, whose faults may be changed at any time. */
export function relay(test: TestContext, gateway: string, faults: Faults): Promise<string> {
  const server = createServer(async (near) => {
    const far = connect(Number(new URL(gateway).port), "127.0.0.1");
    near.on("error", () => {}).on("close", () => far.destroy());
    near.pipe(far);
    try {
      for await (const received of far as AsyncIterable<Buffer>) {
        if (faults.delayMs) await sleep(faults.delayMs);
        const cut = faults.cutAt ? received.indexOf(faults.cutAt) : -1;
        near.write(cut < 0 ? received : received.subarray(0, cut));
        if (cut >= 0) break;
      }
    } catch {
      // One side has hung up.
    }
    near.end();
  });
  return listen(test, server);
}
