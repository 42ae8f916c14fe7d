import assert from "node:assert/strict";
import { test } from "node:test";
import { Client, Refused, type Value } from "cutwater";
import { Cluster, cutOnce, type Faults, item, ITEMS, next, relay, waitFor } from "./cluster.js";

test("an event that is cut off comes whole from the next gateway", async (t) => {
  const cluster = await Cluster.start(t);
  const { options, check } = await cutOnce(t, cluster, '"item",', "/watch");
  const watch = cluster.client("tenant:acme", options).watch("items");
  assert.equal((await next(watch)).kind, "snapshot");
  await cluster.write(1);
  const { kind, positions, changes } = await next(watch);
  assert.deepEqual([kind, positions["shop"], changes], ["diff", 1, { items: { insert: item(1).item, delete: [] } }]);
  check();
});

test("a client that was told of one gateway learns of the other, and goes there when its own is silent", async (t) => {
  const cluster = await Cluster.start(t);
  const spying = t.mock.fn(fetch);
  const watch = cluster.client("tenant:acme", { gateways: [cluster.gateways[0]], fetch: spying }).watch("items");
  await next(watch);
  // A client checks its gateway only once it knows another.
  await waitFor(() => spying.mock.calls.some((call) => String(call.arguments[0]).endsWith("/readyz")));
  await cluster.pause("gateway-0");
  await cluster.write(1);
  assert.deepEqual((await next(watch)).changes.items.insert, item(1).item);
});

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

test("a watch outlives its token only if it can get another", async (t) => {
  const cluster = await Cluster.start(t);
  const [brief, lasting] = [cluster.token("tenant:acme", "4s"), cluster.token("tenant:acme")];
  let token = brief;
  const renewed = cluster.client("", { token: () => token }).watch("items");
  await next(renewed);
  token = lasting;
  const expiring = cluster.client("", { token: () => brief }).watch("items");
  await next(expiring);
  await assert.rejects(next(expiring), { code: "token_expired" });
  await cluster.write(1);
  assert.deepEqual((await next(renewed)).changes.items.insert, item(1).item);
});

test("any symbol and any number arrive as they were written", async (t) => {
  const cluster = await Cluster.start(t);
  const [tenant, producer] = [cluster.client("tenant:acme"), cluster.client("source:shop").producer("shop")];
  const numbers = [0, -1, 2 ** 53 - 1, 1 - 2 ** 53, 2n ** 53n, 2n ** 53n + 1n, 2n ** 63n - 1n, -(2n ** 63n)];
  const symbols = ["", 'a\u2028\x85\r\n"é', "\\", '\\"12345678901234567890', '{"$bigint":"1"}', "😀".repeat(50_000)];
  const rows = symbols.flatMap((symbol) => numbers.map((number): Value[] => [symbol, number]));
  const atLeast = { shop: await producer.write({ insert: { item: rows } }) };
  await tenant.addQuery("__proto__", ITEMS);
  assert.deepEqual(new Set((await tenant.answer("items", { atLeast })).rows), new Set(rows));
  const { changes } = await next(tenant.watch(["items", "__proto__"], { atLeast }));
  assert.deepEqual(new Set(changes["__proto__"]?.insert), new Set(rows));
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

test("a watch that resumes waits out a 429", async (t) => {
  const cluster = await Cluster.start(t);
  const gateways = [await relay(t, cluster.gateways[0], { cutAt: '"item",' }), cluster.gateways[1]];
  const problem = JSON.stringify({ code: "too_many_requests", detail: "too many", status: 429 });
  let refusals = 0;
  const crowded: typeof fetch = async (url, options) =>
    String(url).includes("after=") && refusals++ < 3
      ? new Response(problem, { status: 429, headers: { "content-type": "application/problem+json" } })
      : fetch(url, options);
  const watch = cluster.client("tenant:acme", { gateways, fetch: crowded }).watch("items");
  await next(watch);
  await cluster.write(1);
  assert.deepEqual((await next(watch)).changes.items.insert, item(1).item);
  assert.ok(refusals > 3);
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

test("pages have the rows for some arguments, in order", async (t) => {
  const cluster = await Cluster.start(t);
  const client = cluster.client("tenant:acme");
  await client.addQuery("below", ".param most: number .decl a(n: number) .output a a(n) :- item(_, n), n < most.");
  for (const n of [1, 2, 3]) await cluster.write(n);
  const rows = [];
  for await (const page of client.pages("below", { args: { most: 2n ** 60n }, order: ["-n"], limit: 2 })) {
    rows.push(page.rows);
  }
  assert.deepEqual(rows, [[[3], [2]], [[1]]]);
  await assert.rejects(client.read("below"), { code: "bad_argument" });
});
