// Where the nodes run: hosts and their zones, what the cluster would not outlast, moves, and the archives.

import { activated, clock, duration, find, html, listed, pluralize, refill, tile } from "./dom.js";

const MAX_NAMES = 4;
const MAX_MOVES_SHOWN = 8;
/** The same as in the alert. */
const LATE_ARCHIVE_MS = 30_000;

/** By a node's name, the host on which it was last seen. */
let hostOf = new Map();
/** Those that were seen here, the latest first. */
let moves = [];

/** `choose` takes a host's name. */
export function showHosts({ hosts, nodes, archives = [], single_points_of_failure: points, time }, choose) {
  const zones = new Set(hosts.map(({ zone }) => zone).filter(Boolean));
  const sorted = hosts.toSorted((a, b) => (a.zone ?? "").localeCompare(b.zone ?? ""));
  find("#host-count").textContent = pluralize(hosts.length, "host") + (zones.size ? ` in ${pluralize(zones.size, "zone")}` : "");
  refill(find("#host-list"), sorted.map((host) => drawHost(host, points, choose)));

  const moved = nodes.filter(({ name, host }) => hostOf.has(name) && hostOf.get(name) !== host);
  for (const [way, some] of Map.groupBy(moved, ({ name, host }) => `from ${hostOf.get(name)} to ${host}`)) {
    moves.unshift(`${clock(time)} UTC: ${listed(some.map(({ name }) => name), MAX_NAMES)} moved ${way}`);
  }
  [hostOf, moves] = [new Map(nodes.map(({ name, host }) => [name, host])), moves.slice(0, MAX_MOVES_SHOWN)];
  const drained = hosts.filter(({ moved }) => moved).map(({ name, moved }) => `Drained from ${name}: ${listed(moved, MAX_NAMES)}`);
  refill(find("#moves"), [...moves, ...drained].map((text) => html("li", {}, text)));

  find("#archives").hidden = !archives.length;
  refill(find("#archives ul"), archives.map(drawArchive));
}

function drawHost({ name, zone, health, draining, avoided, nodes, build }, points, choose) {
  const isDrained = draining && !nodes;
  const isSinglePoint = points.some((point) => point.name === (point.kind === "zone" ? zone : name));
  const states = [isDrained ? "drained" : health, !isDrained && draining && "draining", avoided && "avoided"];
  const state = isDrained ? "idle" : { healthy: avoided || draining ? "degraded" : "healthy", slow: "waiting" }[health];
  const facts = [zone && `zone ${zone}`, pluralize(nodes, "node"), build?.version].filter(Boolean).join(" · ");
  const attributes = { role: "button", ...activated(() => choose(name)) };
  const element = tile(state ?? "stalled", [name, states.filter(Boolean).join(", ")], [facts, ""], attributes);
  if (isSinglePoint) element.append(html("span", { class: "faint warning" }, "single point of failure"));
  return element;
}

function drawArchive({ url, state, cut, lag_ms, gaps }) {
  const colour = { following: lag_ms > LATE_ARCHIVE_MS ? "waiting" : "healthy", replaced: "degraded" }[state] ?? "stalled";
  const facts = [state.replace("_", " "), gaps && pluralize(gaps, "gap")].filter(Boolean).join(", ");
  return tile(colour, [url, `lags by ${duration(lag_ms)}`], [facts, `cut ${cut}`]);
}
