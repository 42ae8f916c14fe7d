// The network page: a summary in one line, the graph, and the processes behind it.

import { read, sleep, subject } from "./api.js";
import { clock, pluralize, duration, find, html, listed } from "./dom.js";
import { drawGraph, isLate } from "./graph.js";
import { showProgram } from "./program.js";

/** Nodes report once a second. */
const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 5000;
/** In a larger cluster, the healthy copies of a program are listed only once it is chosen. */
const MAX_NODES_LISTED = 48;
const MAX_NAMES = 4;

const STATE_OF_HEALTH = {
  healthy: "healthy",
  waiting: "waiting",
  loading: "stalled",
  lagging: "stalled",
  failed: "stalled",
  silent: "stalled",
};

export async function startNetwork() {
  let status, parts, drawn, colour, choice;
  const show = () => {
    colour(parts, new Set(choice?.ids));
    showNodes(status, parts, choice);
    const only = choice?.ids.length === 1 && subject() === "operator" ? parts.get(choice.ids[0]) : undefined;
    showProgram(only?.kind === "program" ? only.name : undefined, status.revision);
  };
  const choose = (label, ids) => {
    choice = label && { label, ids };
    show();
  };
  find("#deselect").addEventListener("click", () => choose());
  for (; ; await sleep(POLL_INTERVAL_MS)) {
    if (status && (document.hidden || find("#network").hidden)) continue;
    try {
      status = await read("status", { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
    } catch (error) {
      showSummary("stalled", `No news from the cluster, so this is how it last was (${error.message})`);
      find("#network").classList.add("stale");
      continue;
    }
    find("#network").classList.remove("stale");
    parts = partsOf(status);
    const shape = shapeOf(parts);
    if (shape !== drawn) [drawn, colour] = [shape, drawGraph(find("#graph"), [...parts.values()], choose)];
    if (choice?.ids.some((id) => !parts.has(id))) choice = undefined;
    find("#latest-cut").textContent = `revision ${status.revision} · cut ${status.cut} · ${clock(status.time)} UTC`;
    showBuild(status.staged);
    showSummary(...summary(status, [...parts.values()]));
    show();
  }
}

/** The sources, programs and views by id, each with its inputs, its nodes and its state. */
function partsOf({ nodes, sources, programs, views, staged }) {
  for (const node of nodes) node.state = STATE_OF_HEALTH[node.health];
  const named = new Map(nodes.map((node) => [node.name, node]));
  const rebuilt = new Set(staged?.programs);
  const part = (kind) => (given) => {
    const { name, input_sources = [], input_programs = [], held_back_by = [] } = given;
    const inputs = [
      ...input_sources.map((name) => `source ${name}`),
      ...input_programs.map((name) => `program ${name}`),
    ];
    const own = (given.nodes ?? []).map((name) => named.get(name));
    const id = `${kind} ${name}`;
    const state = stateOf(kind, own, held_back_by);
    const isRebuilt = kind === "program" && rebuilt.has(name);
    return [id, { ...given, id, kind, inputs, nodes: own, held_back_by, state, isRebuilt }];
  };
  return new Map([...sources.map(part("source")), ...programs.map(part("program")), ...views.map(part("view"))]);
}

/** All that the graph's drawing depends on, which a revision may change. */
const shapeOf = (parts) =>
  JSON.stringify([...parts.values()].map(({ id, inputs, nodes }) => [id, inputs, nodes.map(({ name }) => name)]));

function stateOf(kind, nodes, heldBackBy) {
  if (heldBackBy.length) return nodes.some(({ name }) => heldBackBy.includes(name)) ? "stalled" : "waiting";
  const down = nodes.filter(({ state }) => state !== "healthy").length;
  if (kind === "source" && 2 * down > nodes.length) return "stalled";
  return down ? "degraded" : "healthy";
}

function summary({ nodes: all, throttled, stale }, parts) {
  const nodes = all.filter(({ version }) => !version);
  const names = (some) =>
    listed(
      some.map(({ name }) => name),
      MAX_NAMES,
    );
  const late = parts.filter((part) => part.kind === "view" && isLate(part));
  const unhealthy = nodes.filter(({ state }) => state === "stalled");
  if (throttled.length) return ["stalled", `Writes to ${throttled.join(", ")} are throttled, as they come faster than they can be evaluated`];
  const failed = parts.filter(({ failure }) => failure);
  if (failed.length > 1) return ["stalled", `${failed.length} programs have failed: ${names(failed)}`];
  if (failed.length) return ["stalled", `The program ${names(failed)} ${describeFailure(failed[0].failure)}`];
  if (stale.length) return ["stalled", `Silent for longer than expected: ${names(stale.map((name) => ({ name })))}`];
  const waiting = [...new Set(parts.flatMap(({ waiting_tenants = [] }) => waiting_tenants.map(({ tenant }) => tenant)))];
  if (waiting.length) return ["degraded", `Programs cannot evaluate the rows of ${listed(waiting, MAX_NAMES)}`];
  if (late.length) {
    const blockers = listed([...new Set(late.flatMap((view) => view.held_back_by))], MAX_NAMES);
    const views = late.length > 1 ? `${late.length} views are` : `The view ${names(late)} is`;
    return ["waiting", `${views} held back by ${blockers}`];
  }
  if (unhealthy.length) return ["degraded", `Not keeping up: ${names(unhealthy)}`];
  return ["healthy", `All ${nodes.length} nodes keep up`];
}

function describeFailure({ cut, relation, out_of_work, error }) {
  if (error) return `has failed at cut ${cut}, as ${error}`;
  if (out_of_work) return `has taken too much work for cut ${cut}, in the rules of ${relation}`;
  return `has outgrown its memory at cut ${cut}. Its largest relation is ${relation}`;
}

function showSummary(state, text) {
  const line = find("#summary");
  line.dataset.state = state;
  if (line.textContent !== text) line.textContent = text;
}

function showBuild(staged) {
  find("#build").hidden = !staged;
  if (!staged) return;
  const { revision, programs, caught_up } = staged;
  Object.assign(find("#build progress"), { max: programs.length + 1, value: caught_up });
  const built = programs.length ? `${caught_up} of ${pluralize(programs.length, "program")} caught up` : "no new programs";
  find("#build span").textContent = `Revision ${revision} is being built: ${built}`;
}

function showNodes({ nodes }, parts, choice) {
  const chosen = choice?.ids.map((id) => parts.get(id));
  const matters = (node) => nodes.length <= MAX_NODES_LISTED || node.role !== "program" || node.state !== "healthy";
  const shown = chosen ? [...new Set(chosen.flatMap((part) => part.nodes))] : nodes.filter(matters);
  const hidden = nodes.length - shown.length;
  const rest = hidden ? `${hidden} healthy copies of programs are left out. Click on the graph to see them.` : "";
  find("#nodes-title").textContent = choice?.label ?? "Nodes";
  find("#deselect").hidden = !choice;
  find("#selection").textContent = chosen ? describe(chosen, parts) : rest;
  const urgency = ({ state }) => ["stalled", "waiting", "healthy"].indexOf(state);
  find("#nodes").replaceChildren(...shown.sort((a, b) => urgency(a) - urgency(b)).map(drawNode));
}

function describe(chosen, parts) {
  const [{ kind, inputs, relations, columns, held_back_by, failure }] = chosen;
  if (chosen.length > 1) return `${pluralize(chosen.length, kind)}. Click on a square to see one.`;
  const signature = (columns) => `(${columns.map(({ name }) => name).join(", ")})`;
  return [
    relations && `Holds ${relations.map(({ name, columns }) => name + signature(columns)).join(", ")}.`,
    columns && `Has the columns ${signature(columns)}.`,
    inputs.length &&
      `Reads ${listed(
        inputs.map((id) => parts.get(id).name),
        3 * MAX_NAMES,
      )}.`,
    failure && `It ${describeFailure(failure)}.`,
    held_back_by.length && `Held back by ${listed(held_back_by, MAX_NAMES)}.`,
  ]
    .filter(Boolean)
    .join(" ");
}

function drawNode({ name, host, port, state, health, waiting_for, cut, lag_ms, version }) {
  return html(
    "li",
    { "data-state": state, title: `${host}:${port}` },
    html("b", {}, name),
    html("span", { class: "lag" }, duration(lag_ms)),
    html("span", { class: "faint" }, [version, waiting_for ? `waits for ${waiting_for}` : health].filter(Boolean).join(", ")),
    html("span", { class: "faint" }, cut === null ? "" : `cut ${cut}`),
  );
}
