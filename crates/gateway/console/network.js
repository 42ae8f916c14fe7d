// The network page: the problems that the cluster reports, the graph, and the hosts and processes behind it.

import { read, sleep, subject } from "./api.js";
import { capitalize, clock, pluralize, duration, find, html, listed, refill, say, tile, useArrowKeys } from "./dom.js";
import { drawGraph, worst } from "./graph.js";
import { showHosts } from "./hosts.js";
import { showProgram } from "./program.js";
import { visible } from "./values.js";

/** Nodes report once a second. */
const POLL_INTERVAL_MS = 1000;
/** A gateway may take some seconds to find out why it has no status. */
const REQUEST_TIMEOUT_MS = 10_000;
/** After so long without a status, the page says that it shows an old one. */
const SILENT_MS = 4000;
/** In a larger cluster, the healthy copies of a program are listed only once it is chosen. */
const MAX_NODES_LISTED = 48;
const MAX_NAMES = 4;

const STATE_OF_SEVERITY = { critical: "stalled", error: "stalled", warning: "degraded", notice: "idle" };
const STATE_OF_HEALTH = {
  healthy: "healthy",
  waiting: "waiting",
  loading: "stalled",
  lagging: "stalled",
  failed: "stalled",
  silent: "stalled",
};

/** It runs behind the queries page too, which says when something is held back. */
export async function startNetwork() {
  let status, parts, drawn, colour, choice;
  const show = () => {
    colour(parts, new Set(choice?.ids));
    showHosts(status, (host) => choose(host, [], host));
    showNodes(status, parts, choice);
    const only = choice?.ids.length === 1 && subject() === "operator" ? parts.get(choice.ids[0]) : undefined;
    showProgram(only?.kind === "program" ? only.name : undefined, status.revision);
  };
  const choose = (label, ids, host) => {
    choice = label && { label, ids, host };
    const members = ids?.length > 1 ? ids.map((id) => html("option", { value: id }, parts.get(id).name)) : [];
    find("#member").replaceChildren(html("option", { value: "" }, "one of them…"), ...members);
    find("#member").hidden = !members.length;
    show();
  };
  find("#deselect").addEventListener("click", () => choose());
  find("#member").addEventListener("change", ({ target: { value } }) => {
    if (parts.has(value)) choice = { label: parts.get(value).name, ids: [value] };
    show();
  });
  useArrowKeys(find("#host-list"));
  for (; ; await sleep(POLL_INTERVAL_MS)) {
    if (status && document.hidden) continue;
    const timer = setTimeout(() => find("#network.stale") || showSilence("the gateway is slow to answer"), SILENT_MS);
    try {
      status = await read("status", { timeout: REQUEST_TIMEOUT_MS });
    } catch (error) {
      showSilence(error.message);
      continue;
    } finally {
      clearTimeout(timer);
    }
    find("#network").classList.remove("stale");
    parts = partsOf(status);
    const shape = shapeOf(parts);
    if (shape !== drawn) [drawn, colour] = [shape, drawGraph(find("#graph"), [...parts.values()], choose)];
    if (choice?.ids.some((id) => !parts.has(id))) choose();
    find("#latest-cut").textContent = `revision ${status.revision} · cut ${status.cut} · ${clock(status.time)} UTC`;
    showBuild(status.staged);
    showProblems(status);
    show();
  }
}

/** The sources, programs and views by id, each with its inputs, its nodes and its state. */
function partsOf({ nodes, sources, programs, views, staged, problems }) {
  for (const node of nodes) node.state = STATE_OF_HEALTH[node.health];
  const named = new Map(nodes.map((node) => [node.name, node]));
  const rebuilt = new Set(staged?.programs);
  const [parts, affected] = [new Map(), new Set()];
  const add = (kind) => (given) => {
    const { name, input_sources = [], input_programs = [], held_back_by = [] } = given;
    const inputs = [
      ...input_sources.map((name) => `source ${name}`),
      ...input_programs.map((name) => `program ${name}`),
    ];
    const own = (given.nodes ?? []).map((name) => named.get(name));
    const id = `${kind} ${name}`;
    // A view is of no use to those whose queries nobody evaluates.
    const about = problems.filter((problem) => (kind === "view" ? problem.shard : problem[kind] === name));
    const isHeld = about.some(({ severity }) => STATE_OF_SEVERITY[severity] === "stalled");
    const waits = inputs.some((input) => affected.has(input));
    if (isHeld || waits) affected.add(id);
    const blame = isHeld && kind !== "view" ? "stalled" : affected.has(id) && "waiting";
    const state = worst([stateOf(kind, own, held_back_by), blame]);
    const isRebuilt = kind === "program" && rebuilt.has(name);
    parts.set(id, { ...given, id, kind, inputs, nodes: own, held_back_by, problems: about, state, isRebuilt });
  };
  sources.forEach(add("source"));
  programs.forEach(add("program"));
  views.forEach(add("view"));
  return parts;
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

const sentence = ({ text }) => capitalize(visible(text.replaceAll("\n", " ")));
const stateOfProblem = ({ severity }) => STATE_OF_SEVERITY[severity] ?? "stalled";

/** They are those that `cutwater status` prints. The worst is the summary, unless all are mere notices. */
function showProblems({ problems, nodes }) {
  const isWell = problems.every(({ severity }) => severity === "notice");
  const inForce = nodes.filter(({ version }) => !version);
  const healthy = inForce.filter(({ state }) => state === "healthy").length;
  if (!isWell) showSummary(stateOfProblem(problems[0]), sentence(problems[0]));
  else if (healthy < inForce.length) showSummary("degraded", `${healthy} of ${inForce.length} nodes keep up`);
  else showSummary("healthy", `All ${healthy} nodes keep up`);
  const draw = (problem) => html("li", { "data-state": stateOfProblem(problem) }, sentence(problem));
  refill(find("#problems"), problems.slice(isWell ? 0 : 1).map(draw));
}

function showSilence(reason) {
  showSummary("stalled", `No news from the cluster, so this is how it last was: ${reason}`, `No news from the cluster: ${reason}`);
  find("#network").classList.add("stale");
}

function showSummary(state, text, elsewhere = text) {
  find("#summary").dataset.state = state;
  say("#summary", text);
  say("#cluster-problem", state === "stalled" ? elsewhere : "");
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
  const chosen = choice?.host ? undefined : choice?.ids.map((id) => parts.get(id));
  const matters = (node) => nodes.length <= MAX_NODES_LISTED || node.role !== "program" || node.state !== "healthy";
  const isListed = choice?.host ? ({ host }) => host === choice.host : matters;
  const shown = chosen ? [...new Set(chosen.flatMap((part) => part.nodes))] : nodes.filter(isListed);
  const hidden = choice ? 0 : nodes.length - shown.length;
  const rest = hidden ? `${hidden} healthy copies of programs are left out. Click on the graph or on a host to see them.` : "";
  find("#nodes-title").textContent = choice?.label ?? "Nodes";
  find("#deselect").hidden = !choice;
  find("#selection").textContent = chosen ? describe(chosen, parts) : rest;
  const urgency = ({ state }) => ["stalled", "waiting", "healthy"].indexOf(state);
  find("#nodes").replaceChildren(...shown.sort((a, b) => urgency(a) - urgency(b)).map(drawNode));
}

function describe(chosen, parts) {
  const [{ kind, inputs, relations, columns, held_back_by, problems }] = chosen;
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
    ...problems.slice(0, MAX_NAMES).map((problem) => `${sentence(problem)}.`),
    held_back_by.length && `Held back by ${listed(held_back_by, MAX_NAMES)}.`,
  ]
    .filter(Boolean)
    .join(" ");
}

function drawNode({ name, host, port, state, health, waiting_for, cut, lag_ms, version }) {
  const how = [version, waiting_for ? `waits for ${waiting_for}` : health].filter(Boolean).join(", ");
  const element = tile(state, [name, duration(lag_ms)], [how, cut === null ? "" : `cut ${cut}`]);
  element.append(html("span", { class: "faint" }, `${host}:${port}`));
  return element;
}
