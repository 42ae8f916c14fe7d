/** What a client does about attempts whose outcome it does not know. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { Ambiguous, Client, InDoubt, Refused, type Transaction, Unavailable } from "cutwater";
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
const refuse = async () => {
  const headers = { "content-type": "application/problem+json" };
  return new Response(JSON.stringify({ code: "bad_body", detail: "no such relation", status: 400 }), {
    status: 400,
    headers,
  });
};
const failure = (call: Promise<unknown>) =>
  call.then(
    () => assert.fail("it went well"),
    (error: Unavailable) => error,
  );

test("an equal write is a retry while the first stands, new if its producer has undone that, and else ambiguous", async (t) => {
  const [cluster, network] = [await Cluster.start(t), faulty()];
  const producer = cluster.client("source:shop", { fetch: network.fetch, timeoutMs: 0 }).producer("shop");
  const giveUp = async (n: number) => {
    network.otherwise = drop;
    const { receipt } = await failure(producer.write({ insert: item(n) }));
    network.otherwise = pass;
    return receipt;
  };
  await giveUp(1);
  assert.equal(await producer.write({ insert: item(2) }), 2);
  assert.equal(await producer.write({ insert: item(1) }), 1);

  await giveUp(3);
  const writes = [{ delete: item(3) }, { insert: item(3) }, { delete: item(3) }].map((it) => producer.write(it));
  assert.deepEqual(await Promise.all(writes), [4, 5, 6]);

  const receipt = await giveUp(7);
  await producer.flush();
  await cluster
    .client("source:shop")
    .producer("shop")
    .write({ clear: ["item"] });
  await assert.rejects(producer.write({ insert: item(7) }), Ambiguous);
  assert.equal(await receipt?.position(), 7);
  assert.equal(await producer.write({ insert: item(7) }), 9);
});

test("an equal write within an outage is not confirmed, if the first was undone before it", async (t) => {
  const [cluster, network] = [await Cluster.start(t), faulty()];
  const producer = cluster.client("source:shop", { fetch: network.fetch, timeoutMs: 0 }).producer("shop");
  const giveUp = async (...transactions: Transaction[]) => {
    const receipts = [];
    network.otherwise = drop;
    for (const transaction of transactions) receipts.push((await failure(producer.write(transaction))).receipt);
    network.otherwise = pass;
    return receipts;
  };
  const retried = await giveUp({ insert: item(1) }, { insert: item(2) }, { insert: item(1) }, { delete: item(1) });
  assert.deepEqual(await Promise.all(retried.map((receipt) => receipt?.position())), [1, 2, 1, 3]);

  const [, , last] = await giveUp({ insert: item(4) }, { delete: item(4) }, { insert: item(4) });
  await assert.rejects(async () => last?.position(), Ambiguous);
  await giveUp({ insert: item(6) }, { delete: item(6) }, { insert: item(6) });
  await assert.rejects(producer.flush(), Ambiguous);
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
  const once = new (class implements Transaction {
    insert = {
      item: Object.values(item(1))
        .flatMap((some) => [...some])
        .values(),
    };
  })();
  assert.equal(await producer.write(once), 1);
  await assert.rejects(producer.write(once), TypeError);
});

test("the refusal of a retry is not the outcome, until the first attempt is fenced", async (t) => {
  const [cluster, network] = [await Cluster.start(t), faulty()];
  const client = cluster.client("source:shop", { fetch: network.fetch });
  const producer = client.producer("shop");
  network.faults = [mute, refuse];
  assert.equal(await producer.write({ insert: item(1) }), 1);

  let late!: Send;
  network.faults = [(send) => ((late = send), drop()), refuse];
  await assert.rejects(producer.write({ insert: item(2) }), Refused);
  assert.equal((await late()).status, 409);

  network.faults = [mute, refuse];
  await assert.rejects(client.producer("shop", { name: "shared" }).write({ insert: item(3) }), InDoubt);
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
    await producer.write({ insert: item(1) });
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

test("a retry with rows that are used up is refused, though they are no iterator", async (t) => {
  const [cluster, network] = [await Cluster.start(t), faulty()];
  const producer = cluster.client("source:shop", { fetch: network.fetch, timeoutMs: 0 }).producer("shop");
  const unread = item(1).item;
  const transaction = { clear: ["item"], insert: { item: { [Symbol.iterator]: () => unread.splice(0).values() } } };
  network.otherwise = drop;
  await assert.rejects(producer.write(transaction), Unavailable);
  network.otherwise = pass;
  await assert.rejects(producer.write(transaction), TypeError);
  await producer.flush();
});

test("nor does a new wrapper around them empty a relation, whichever call has failed", async (t) => {
  const client = (await Cluster.start(t)).client("source:shop");
  const [producer, unread] = [client.producer("shop"), item(1).item];
  function* wrapper() {
    yield* unread.splice(0);
  }
  const replace = () => producer.write({ clear: ["item"], insert: { item: wrapper() } });
  // While nothing has failed, no rows are taken at their word.
  assert.deepEqual([await replace(), await replace()], [1, 2]);
  unread.push(...item(2).item);
  await replace();
  await assert.rejects(client.answer("unknown"), Refused);
  await assert.rejects(replace(), TypeError);
  await assert.rejects(replace(), TypeError);
  assert.equal(await producer.write({ insert: { item: wrapper() } }), 4);
  assert.equal(await producer.write({ clear: ["item"], insert: { item: [] } }), 5);
  // An array has replaced the rows that were at stake.
  assert.equal(await replace(), 6);
});

test("an equal write is not confirmed once its checkpoint has been replaced", async (t) => {
  const [cluster, network] = [await Cluster.start(t), faulty()];
  const client = cluster.client("source:shop", { fetch: network.fetch, timeoutMs: 0 });
  const producer = client.producer("shop");
  const giveUp = async (...checkpoints: string[]) => {
    network.otherwise = drop;
    for (const checkpoint of checkpoints) await assert.rejects(producer.write({ checkpoint }), Unavailable);
    network.otherwise = pass;
  };
  await giveUp("a");
  assert.equal(await producer.write({ checkpoint: "b" }), 2);
  assert.equal(await producer.write({ checkpoint: "a" }), 3);

  await giveUp("c", "d");
  await producer.flush();
  const ambiguous = await failure(producer.write({ checkpoint: "c" }));
  assert.ok(ambiguous instanceof Ambiguous);
  assert.equal(await ambiguous.receipt.position(), 4);
  assert.equal(await producer.write({ checkpoint: "c" }), 6);
  assert.equal((await client.latestWrite("shop", producer.name))?.checkpoint, "c");

  await giveUp("e", "f", "e");
  await assert.rejects(producer.flush(), Ambiguous);
});
