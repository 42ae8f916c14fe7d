// `cutwater subscription`, by the TypeScript client.

import { parseArgs } from "node:util";
import { Client } from "../../../clients/typescript/dist/index.js";

const text = { type: "string" };
const options = { ack: { type: "boolean" }, after: text, lease: text, count: text, "hold-above": text };
const { values, positionals } = parseArgs({ options, allowPositionals: true });
const [action, name, ...rest] = positionals;
const client = new Client(process.env.CUTWATER_URL, process.env.CUTWATER_TOKEN);
const show = (document) => console.log(JSON.stringify(document));

const holdAbove = values["hold-above"] && Number(values["hold-above"]);
if (action === "set") await client.setSubscription(name, rest.length === 1 ? rest[0] : rest, { holdAbove });
if (action === "show") show(await client.subscription(name));
if (action === "release") await client.release(name, rest[0]);
if (action === "resnapshot") await client.resnapshot(name);
if (action === "remove") await client.removeSubscription(name);
if (action === "read") {
  let left = Number(values.count ?? Infinity);
  const leaseMs = values.lease && 1000 * parseFloat(values.lease);
  const how = { after: values.after, leaseMs, acknowledge: Boolean(values.ack || leaseMs), onWaiting: show };
  for await (const event of client.subscribe(name, how)) {
    if (event.kind === "progress") continue;
    show({ ...event, event: event.kind });
    if (--left === 0) break;
  }
}
await client.close();
