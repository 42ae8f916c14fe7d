import assert from "node:assert/strict";
import { createServer } from "node:http";
import { test } from "node:test";
import { Aborted, Refused, Unavailable } from "cutwater";
import { Cluster, type Faults, item, ITEMS, listen, relay, waitFor } from "./cluster.js";

const BAD = { item: [["too few columns"]] };

/** A `fetch` that notes each write, and holds it back until `release` is called. */
function spy() {
  const writes: unknown[] = [];
  let release = () => {};
  const released = new Promise<void>((resolve) => (release = resolve));
  const spying: typeof fetch = async (url, options) => {
    if (options?.method === "POST") {
      writes.push(options.body);
      await released;
    }
    return fetch(url, options);
  };
  return { fetch: spying, writes, release };
}

test("what was given up is sent again unchanged, though more has come up", async (t) => {
  const cluster = await Cluster.start(t);
  const faults: Faults = { cutAt: "HTTP/1.1 200" };
  const gateways = [await relay(t, cluster.gateways[0], faults)];
  const producer = cluster.client("source:shop", { gateways, timeoutMs: 0 }).producer("shop");
  const [first] = await Promise.all([1, 2].map((n) => producer.send({ insert: item(n) })));
  await assert.rejects(producer.flush(), Unavailable);
  await assert.rejects(producer.write({ insert: item(3) }), /is the cluster up/);
  faults.cutAt = undefined;
  await waitFor(() =>
    producer.flush().then(
      () => true,
      () => false,
    ),
  );
  assert.equal(await first?.position(), 1);
  assert.deepEqual(await cluster.log(), [1, 2, 3]);
});

test("what comes up during one request goes in the next, and a full buffer makes its caller wait", async (t) => {
  const cluster = await Cluster.start(t);
  const { fetch, writes, release } = spy();
  const producer = cluster.client("source:shop", { fetch }).producer("shop", { bufferBytes: 3000 });
  await producer.send({ insert: item(0) });
  await waitFor(() => writes.length);
  const numbers = Array.from({ length: 30 }, (_, n) => n);
  let queued = 1;
  for (const n of numbers.slice(1)) void producer.send({ insert: item(n) }).then(() => queued++);
  await new Promise(setImmediate);
  assert.equal(queued, 10);
  release();
  await producer.flush();
  assert.deepEqual(await cluster.log(), numbers);
  assert.equal(new Set(writes).size, 4);
});

test("a bad write fails alone, but nothing is written after a bad transaction that was sent", async (t) => {
  const cluster = await Cluster.start(t);
  const producer = cluster.client("source:shop").producer("shop");
  const writes = await Promise.allSettled([item(1), BAD, item(2)].map((insert) => producer.write({ insert })));
  const outcomes = writes.map((write) => (write.status === "fulfilled" ? write.value : write.reason.status));
  assert.deepEqual(outcomes, [1, 400, 2]);

  const sends = [item(3), item(4), item(5), BAD, item(6)].map((insert) => producer.send({ insert }));
  const [bad, later] = (await Promise.all(sends)).slice(3);
  await assert.rejects(producer.flush(), Refused);
  await assert.rejects(bad!.position(), Refused);
  await assert.rejects(later!.position(), Aborted);
  await assert.rejects(producer.send({ insert: item(7) }), Aborted);
  assert.deepEqual(await cluster.log(), [1, 2, 3, 4, 5]);
});

test("a program that starts again goes on where it left off, and closing finishes what was sent", async (t) => {
  const cluster = await Cluster.start(t);
  const [before, after] = [cluster.client("source:shop"), cluster.client("source:shop")];
  assert.equal(await before.latestWrite("shop", "in/gest"), undefined);
  const producer = before.producer("shop", { name: "in/gest" });
  void producer.send({ insert: item(1), checkpoint: "line 1" });
  void producer.send({ insert: item(2), checkpoint: "line 2", follows: { other: 1 } });
  await waitFor(() => after.latestWrite("shop", "in/gest"));
  await cluster.client("source:other").producer("other").write({});
  await before.close();
  const latest = await after.latestWrite("shop", "in/gest");
  assert.deepEqual(latest, { seq: 2, position: 2, history: latest?.history, checkpoint: "line 2" });
  assert.equal(await after.producer("shop", { name: "in/gest", seq: latest?.seq }).write({ insert: item(3) }), 3);
});

test("within a batch, a relation can be cleared, and a row deleted by its key", async (t) => {
  const cluster = await Cluster.start(t);
  const [tenant, producer] = [cluster.client("tenant:acme"), cluster.client("source:other").producer("other")];
  await tenant.addQuery("keyed", ITEMS.replace("item(", "keyed("));
  void producer.send({ insert: { item: [["cleared", 1]] } });
  void producer.send({ clear: ["item"], insert: { item: [["kept", 2]] } });
  void producer.send({ insert: item(3) });
  const other = await producer.write({ delete: { item: [["item", null]] } });
  assert.deepEqual((await tenant.answer("keyed", { atLeast: { other } })).rows, [["kept", 2]]);
});

test("a redirect is followed with the token to a known gateway, and to no other address", async (t) => {
  const cluster = await Cluster.start(t);
  const stranger = await listen(
    t,
    createServer(() => assert.fail("a stranger was called")),
  );
  for (const target of [cluster.gateways[1], stranger]) {
    const redirecting = createServer((request, response) => {
      response.writeHead(307, { location: `${target}${request.url}?tried=1`, connection: "close" }).end();
    });
    const spying = t.mock.fn(fetch);
    const gateways = [await listen(t, redirecting), cluster.gateways[1]];
    await cluster.client("source:shop", { gateways, fetch: spying }).producer("shop").write({});
    const isFollowed = spying.mock.calls.some((call) => String(call.arguments[0]).endsWith("?tried=1"));
    assert.equal(isFollowed, target !== stranger);
  }
});
