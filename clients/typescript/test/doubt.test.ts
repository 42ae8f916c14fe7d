/** What a client does about attempts whose outcome it does not know. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { Client, Refused, type Transaction, Unavailable, Unresolved } from "cutwater";
import { Cluster, item, ITEMS, waitFor } from "./cluster.js";

type Send = () => Promise<Response>;

/** A `fetch` that hands each change to the next of `faults`, or once none is left, to `otherwise`. */
function faulty() {
  const network = {
    faults: [] as ((send: Send) => Promise<Response>)[],
    otherwise: (send: Send) => send(),
    fetch: ((url, options) => {
      // The only faults are those of the test.
      const send = async (to = url): Promise<Response> => {
        const response = await fetch(to, { ...options, signal: null });
        return [307, 503].includes(response.status) ? send(response.headers.get("location") ?? to) : response;
      };
      return options?.method && options.method !== "GET" ? (network.faults.shift() ?? network.otherwise)(send) : send();
    }) as typeof fetch,
  };
  return network;
}

const pass = (send: Send) => send();
const drop = () => Promise.reject(new Error("no route to host"));
const mute = (send: Send) => send().then(drop);
const failure = (call: Promise<unknown>) =>
  call.then(
    () => assert.fail("it went well"),
    (error: Unavailable) => error,
  );

for (const [outage, fault] of Object.entries({ "is not written": drop, "is written": mute })) {
  for (const by of ["receipt", "flush"]) {
    test(`after a write that ${outage} in an outage, nothing is queued until its ${by} has told`, async (t) => {
      const [cluster, network] = [await Cluster.start(t), faulty()];
      const producer = cluster.client("source:shop", { fetch: network.fetch, timeoutMs: 0 }).producer("shop");
      const first = { insert: item(1), checkpoint: "a" };
      const isRefused = async () => {
        for (const transaction of [first, { insert: item(9) }]) {
          await assert.rejects(producer.write(transaction), Unresolved);
          await assert.rejects(producer.send(transaction), Unresolved);
        }
      };
      network.otherwise = fault;
      const { receipt } = await failure(producer.write(first));
      const resolve = () => (by === "flush" ? producer.flush() : receipt!.position());
      await assert.rejects(resolve(), Unavailable);
      await isRefused();
      network.otherwise = pass;
      await waitFor(async () => (await cluster.log()).length > 0);
      await isRefused();
      await resolve();
      assert.deepEqual([await receipt!.position(), await producer.write(first)], [1, 2]);
      assert.deepEqual(await cluster.log(), [1, 1]);
    });
  }
}

test("a name without a seq continues after its latest write", async (t) => {
  const cluster = await Cluster.start(t);
  const job = () => cluster.client("source:shop").producer("shop", { name: "job" });
  assert.deepEqual([await job().write({ insert: item(1) }), await job().write({ insert: item(1) })], [1, 2]);
  const producer = job();
  await Promise.all([2, 3].map((n) => producer.write({ insert: item(n) })));
  assert.deepEqual([producer.seq, await cluster.log()], [4, [1, 1, 2, 3]]);
  await job().write({ insert: item(4) });
  await assert.rejects(producer.write({ insert: item(4) }), { code: "seq_conflict" });
  await assert.rejects(cluster.client("source:other").producer("shop", { name: "job" }).write({}), { status: 403 });
});

test("a producer writes nothing on a log that has lost its earlier writes", async (t) => {
  const [before, after] = [await Cluster.start(t), await Cluster.start(t)];
  let cluster = before;
  const moved = ((url, options) => {
    const { pathname, search } = new URL(url as string);
    const headers = new Headers(options?.headers);
    headers.set("authorization", `Bearer ${cluster.token("source:shop")}`);
    return faulty().fetch(cluster.gateways[0] + pathname + search, { ...options, headers });
  }) as typeof fetch;
  const producer = before.client("source:shop", { fetch: moved }).producer("shop");
  await producer.write({ insert: item(1) });
  const [client, name] = [before.client("source:shop", { fetch: moved }), producer.name];
  const resumed = client.producer("shop", { name, seq: (await client.latestWrite("shop", name))?.seq });
  cluster = after;
  await assert.rejects(resumed.write({ insert: item(2) }), { code: "seq_conflict" });
  // The second does not directly follow what was written.
  for (const n of [2, 3]) await assert.rejects(producer.write({ insert: item(n) }), { code: "seq_conflict" });
  assert.deepEqual(await after.log(), []);
});

test("a mistaken transaction is not written as something else", async (t) => {
  const producer = (await Cluster.start(t)).client("source:shop").producer("shop");
  const rows = Promise.resolve([]);
  for (const mistake of [
    { inserts: item(1) },
    { insert: new Map(Object.entries(item(1))) },
    { continued: true },
    { clear: ["item"], insert: { item: rows } },
    { clear: new Set(["item"]) },
    { follows: { shop: undefined } },
    rows,
  ]) {
    await assert.rejects(producer.write(mistake as Transaction), TypeError);
  }
  const fields = new (class implements Transaction {
    insert = item(1);
  })();
  assert.equal(await producer.write(fields), 1);
});

test("what is queued is tried through an outage, and closing says what it gives up", async (t) => {
  const [cluster, network] = [await Cluster.start(t), faulty()];
  const client = cluster.client("source:shop", { fetch: network.fetch, timeoutMs: 0 });
  const producer = client.producer("shop");
  network.faults = Array.from({ length: 6 }, () => drop);
  await producer.send({ insert: item(1) });
  await waitFor(async () => (await cluster.log()).length > 0);
  await producer.flush();
  network.otherwise = drop;
  await producer.send({ insert: item(2) });
  await assert.rejects(client.close(), Unavailable);

  const other = cluster.client("source:shop");
  await other.producer("shop").send({ insert: { item: [["too few columns"]] } });
  await assert.rejects(other.close(), Refused);
});

test("the refusal of a write that was given up is not passed over", async (t) => {
  const [cluster, network] = [await Cluster.start(t), faulty()];
  for (const by of ["flush", "close"]) {
    const client = cluster.client("source:shop", { fetch: network.fetch, timeoutMs: 0 });
    const producer = client.producer("shop");
    network.otherwise = drop;
    await assert.rejects(producer.write({ insert: { item: [["too few columns"]] } }), Unavailable);
    network.otherwise = pass;
    await assert.rejects(by === "flush" ? producer.flush() : client.close(), Refused);
    await client.close();
  }
});

test("a late attempt neither deletes a new query nor brings back a deleted one", async (t) => {
  const [cluster, network] = [await Cluster.start(t), faulty()];
  const tenant = cluster.client("tenant:acme", { fetch: network.fetch });
  const late: Send[] = [];
  const stall = (send: Send) => (late.push(send), drop());
  network.faults = [stall, pass, stall];
  await tenant.removeQuery("items");
  await tenant.addQuery("items", ITEMS);
  await late[0]!();
  assert.equal((await tenant.queries()).size, 1);
  await tenant.removeQuery("items");
  await late[1]!();
  assert.equal((await tenant.queries()).size, 0);
});

test("an idle client learns where the gateways have moved", async () => {
  let [gateways, lists] = [["http://old"], 0];
  const gateway: typeof fetch = async (url) => {
    const { origin, pathname } = new URL(String(url));
    if (!gateways.includes(origin)) throw new Error("no route to host");
    lists += Number(pathname === "/v1/gateways");
    const body = pathname === "/v1/gateways" ? gateways.map((url) => ({ url, zone: null })) : [];
    return Response.json(body, { headers: { "cutwater-gateway-moves": String(gateways.length) } });
  };
  const client = new Client("http://old", "token", { fetch: gateway, timeoutMs: 0 });
  await waitFor(() => lists === 1);
  gateways = ["http://old", "http://new"];
  await waitFor(() => lists === 2);
  await new Promise(setImmediate);
  gateways = ["http://new"];
  await waitFor(() => client.queries().catch(() => false));
  await client.close();
});

test("rows that can be read only once are refused at the first call, and any collection is written", async (t) => {
  const cluster = await Cluster.start(t);
  const producer = cluster.client("source:shop").producer("shop");
  const draining = (unread = item(1).item) => ({ [Symbol.iterator]: () => unread.splice(0).values(), unread });
  const queue = () =>
    Object.defineProperty(draining(), "length", {
      get() {
        return this.unread.length;
      },
    });
  const generator = function* () {
    yield* item(1).item;
  };
  const spent = { length: 1, [Symbol.iterator]: () => [].values() };
  for (const call of ["write", "send"] as const) {
    for (const rows of [item(1).item.values(), [].values(), generator(), draining(), queue(), spent, "", null]) {
      await assert.rejects(producer[call]({ clear: ["item"], insert: { item: rows as never } }), TypeError);
    }
  }
  const map = new Map([["item", 3]]);
  for (const rows of [item(1).item, new Set(item(2).item), map]) await producer.write({ insert: { item: rows } });
  assert.deepEqual(await cluster.log(), [1, 2, 3]);
  map.clear();
  assert.equal(await producer.write({ clear: ["item"], insert: { item: map } }), 4);
});
