import assert from "node:assert/strict";
import { test } from "node:test";
import { Client, Refused } from "cutwater";
import { Cluster, type Faults, item, ITEMS, next, relay, waitFor } from "./cluster.js";

test("a watch leaves a gateway that is slow but never silent", async (t) => {
  const cluster = await Cluster.start(t);
  const faults: Faults = {};
  const gateways = [await relay(t, cluster.gateways[0], faults), cluster.gateways[1]];
  // A gateway that has never answered promptly would pass for a far one.
  const spying = t.mock.fn<typeof fetch>(async (url, options) => {
    const began = performance.now();
    const response = await fetch(url, options);
    if (url === `${gateways[0]}/readyz` && response.ok && performance.now() - began < 50) faults.delayMs = 500;
    return response;
  });
  const watch = cluster.client("tenant:acme", { gateways, fetch: spying }).watch("items", { progressMs: 10 });
  await next(watch);
  const diff = next(watch);
  await waitFor(() =>
    spying.mock.calls.some((call) => String(call.arguments[0]).startsWith(`${gateways[1]}/v1/watch`)),
  );
  await cluster.write(1);
  assert.deepEqual((await diff).changes.items.insert, item(1).item);
});

test("a number that may have been rounded is not written", async () => {
  const producer = new Client("http://127.0.0.1:1", "token", { timeoutMs: 0 }).producer("shop");
  for (const inexact of [2 ** 53, 0.5, NaN]) await assert.rejects(producer.send({ insert: item(inexact) }), TypeError);
});

test("a watch ends with its reason: a signal, a closed client or a deleted query", async (t) => {
  const cluster = await Cluster.start(t);
  const [tenant, closing, stop] = [cluster.client("tenant:acme"), cluster.client("tenant:acme"), new AbortController()];
  const watches = [tenant.watch("items", stop), closing.watch("items"), tenant.watch("items")];
  await Promise.all(watches.map(next));
  const endings = Promise.all(watches.map((watch) => next(watch).catch((error) => error.code ?? error.message)));
  stop.abort(new Error("enough"));
  await closing.close();
  assert.deepEqual(await tenant.queries(), new Map([["items", ITEMS]]));
  await tenant.removeQuery("items");
  await tenant.removeQuery("items");
  assert.deepEqual(await endings, ["enough", "the client is closed", "query_deleted"]);

  const refusal = await tenant.addQuery("wrong", ITEMS.replace("item(", "\nitme(")).catch((error: unknown) => error);
  assert.ok(refusal instanceof Refused);
  assert.deepEqual([refusal.status, refusal.code, refusal.errors[0]?.line], [400, "bad_query", 2]);
  assert.match(refusal.message, /itme\(name, n\).*\^\^\^/s);
});

test("a row is explained down to its view, and for the operator down to its transaction", async (t) => {
  const cluster = await Cluster.start(t);
  const row = ["$& []", 2n ** 63n - 1n];
  const producer = cluster.client("source:shop").producer("shop");
  const position = await producer.write({ insert: { item: [row] } });
  const acme = cluster.client("tenant:acme");
  const { cursor } = await acme.answer("items", { atLeast: { shop: position } });
  assert.deepEqual((await acme.why("items", row)).nodes.slice(1), [{ kind: "view", relation: "item", row }]);
  const { nodes } = await cluster.client("operator").why("items", row, { tenant: "acme", cursor });
  const last = nodes.at(-1);
  assert.ok(last?.kind === "fact");
  const { cut, time, ...fact } = last;
  assert.ok(cut && time);
  assert.deepEqual(fact, { kind: "fact", relation: "item", row, source: "shop", position });
  await assert.rejects(acme.why("items", ["other", 1]), { code: "unknown_row" });
});

test("two names in one are refused, as their events would be empty", async () => {
  await assert.rejects(new Client("http://127.0.0.1:1", "token", { timeoutMs: 0 }).watch("a,b").next(), RangeError);
});

test("a watch that resumes after progress names its last change, or else what it began with", async (t) => {
  const event = (kind: string, cut: number) =>
    `event: ${kind}\nid: c${cut}\ndata: ${JSON.stringify({ cut, positions: {}, changes: {} })}\n\n`;
  const streams: Record<string, string> = {
    "acked null": event("progress", 1),
    "c1 acked": event("diff", 2) + event("progress", 3) + event("progress", 4),
    "c4 c2": event("diff", 5),
    "c5 null": event("progress", 6),
    "c6 c5": event("progress", 7),
  };
  const gateway = async (url: unknown) => {
    const parameters = new URL(String(url)).searchParams;
    const stream = streams[`${parameters.get("after")} ${parameters.get("unchanged_since")}`];
    const problem = { code: "cursor_gone", status: 410, limit: "retention" };
    const refusal = { status: 410, headers: { "content-type": "application/problem+json" } };
    return stream ? new Response(stream) : new Response(JSON.stringify(problem), refusal);
  };
  const client = new Client(["http://127.0.0.1:1"], "token", { fetch: gateway });
  t.after(() => client.close());
  for (const [after, expected] of Object.entries({ acked: [1, 2, 3, 4, 5, 6, 7], c5: [6, 7] })) {
    const watch = client.watch("items", { after });
    for (const cut of expected) assert.equal((await watch.next()).value.cut, cut);
    await assert.rejects(watch.next(), { code: "cursor_gone" });
  }
});

test("a watch ends with its signal, though the read of its body never does", async () => {
  const caller = new AbortController();
  const body = () => new ReadableStream({ pull: () => caller.abort(new Error("enough")) }, { highWaterMark: 0 });
  const fetch = async (url: unknown) => new Response(String(url).includes("/watch") ? body() : "[]");
  const client = new Client("http://127.0.0.1:1", "token", { fetch });
  await assert.rejects(client.watch("items", { signal: caller.signal }).next(), /enough/);
  await client.close();
});
