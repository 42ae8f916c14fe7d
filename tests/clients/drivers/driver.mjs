// The TypeScript client's driver. ../README.md has the protocol.

import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";
import { Client, CutwaterError, Unavailable } from "cutwater";

const tag = (_, value) => (typeof value === "bigint" ? `bigint ${value}` : value);
const show = (document) => console.log(JSON.stringify(document, tag).replace(/"bigint (-?\d+)"/g, "$1"));
const untag = (_, value) => (value?.startsWith?.("bigint ") ? BigInt(value.slice("bigint ".length)) : value);
const parse = (line) => JSON.parse(line.replace(/(?<=[[ ])-?\d{16,}/g, '"bigint $&"'), untag);

const [urls, token, seconds] = process.argv.slice(2);
const tokens = token.startsWith("/") ? () => readFileSync(token, "utf8") : token;
const client = new Client(urls, tokens, { timeoutMs: 1000 * seconds, onExpired: (expired) => show({ expired }) });
const onWaiting = (waiting) => show({ waiting });
let [producer, receipt, events, currentWay] = [client.producer("s")];

function follow(stream, way) {
  [events, currentWay] = [way === "whole" ? stream : stream.inParts(), way];
}

const commands = {
  name: ({ name }) => void (producer = client.producer("s", { name })),
  checkpoint: async ({ name }) => (await client.latestWrite("s", name))?.checkpoint,
  write: ({ transactions: [{ if_positions, ...rest }] }) =>
    producer.write({ ...rest, ifPositions: if_positions }).catch((error) => {
      if (error instanceof Unavailable) receipt = error.receipt;
      throw error;
    }),
  async send({ transactions }) {
    const receipts = [];
    for (const transaction of transactions) receipts.push(await producer.send(transaction));
    let position;
    for (const each of receipts) position = await each.position();
    return position;
  },
  settle: () => receipt.position(),
  async read({ name, read: { at_least, ...read } }) {
    const pages = [];
    for await (const page of client.pages(name, { ...read, atLeast: at_least })) pages.push(page.rows);
    return pages;
  },
  watch: ({ queries, after, way }) => follow(client.watch(queries, { after, onWaiting }), way),
  subscribe({ name, after, lease_ms, only_looks, way }) {
    follow(client.subscribe(name, { after, leaseMs: lease_ms ?? undefined, acknowledge: !only_looks, onWaiting }), way);
  },
  async next() {
    const { value } = await events.next();
    if (currentWay === "whole") return { ...value, event: value.kind };
    let rows = 0;
    for await (const part of value.parts) {
      rows += part.insert.length + part.delete.length;
      if (currentWay === "parts") show({ part });
    }
    return { ...value.head, event: value.head.kind, rows };
  },
  leave: async () => void (await events.return()),
  acknowledge: ({ queries, cursor }) => client.acknowledge(queries, cursor),
  set: ({ name, queries, hold_above }) => client.setSubscription(name, queries, { holdAbove: hold_above ?? undefined }),
  held: async ({ name }) => (await client.subscription(name)).held,
  release: ({ name, cursor }) => client.release(name, cursor),
  resnapshot: ({ name }) => client.resnapshot(name),
  remove: ({ name }) => client.removeSubscription(name),
};

for await (const line of createInterface({ input: process.stdin })) {
  const command = parse(line);
  try {
    show({ ok: (await commands[command.do](command)) ?? null });
  } catch (error) {
    if (!(error instanceof CutwaterError || error instanceof RangeError)) throw error;
    show({ error: error.code ?? error.name.replace(/^(Cutwater|Range)/, ""), text: error.message });
  }
}
await client.close();
