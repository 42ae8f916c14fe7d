// A query's answer: asked once, or watched, with its latest changes and the positions that they reflect.

import { ask, toJson, watch } from "./api.js";
import { showDerivation, showRow } from "./derivation.js";
import { activated, describeCut, find, html, say } from "./dom.js";
import { awaitSnapshot, clearFreshness, noteEvent, noteStale, noteWaiting } from "./freshness.js";
import { clearTable, startTable } from "./table.js";
import { drawField, drawValues, valueOf, visible } from "./values.js";

const MAX_EVENTS_SHOWN = 50;
const MAX_ROWS_PER_EVENT = 12;
const NUMBER_OR_ANY = { pattern: "-?[0-9]+|_" };
const GONE = "its query was replaced or deleted";

let current = new AbortController();

/** Ends whatever is shown. Gives a signal that ends with what is shown next. */
export function clearAnswer(title, note, problem = "") {
  current.abort();
  current = new AbortController();
  clearFreshness();
  clearTable(note);
  for (const part of ["#answer-cut", "#arguments", "#absent", "#changes ol"]) find(part).replaceChildren();
  find("#answer-title").textContent = title;
  say("#answer-problem", problem);
  return current.signal;
}

export async function askOnce(text) {
  const signal = clearAnswer("Answer, asked once", "Working it out…");
  try {
    const asked = await ask(text, signal);
    const open = (row) => showRow(row, "Only a registered query's rows can be explained.");
    startTable(asked.columns, open)({ insert: asked.rows, delete: [] });
    find("#answer-cut").textContent = describeCut(asked);
    noteStale(asked);
  } catch (error) {
    if (signal.aborted) return;
    clearAnswer("Answer", "");
    throw error;
  }
}

/** Goes on until something else is shown, or else gives the refusal that has ended the watch. */
export async function watchAnswer({ name, columns }) {
  const signal = clearAnswer(name, "Waiting for the snapshot…");
  let cursor, update;
  const open = (row) => showDerivation(name, { row, cursor }, `Why this row is in ${name}`);
  offerWhyNot(name, columns, () => cursor);
  awaitSnapshot();
  try {
    for await (const event of watch(name, signal)) {
      say("#answer-problem", event.kind === "broken" ? `This answer is not live: ${event.reason}. Trying again…` : "");
      if (event.kind === "waiting") noteWaiting(event);
      if (!event.cursor) continue;
      noteEvent(event);
      find("#answer-cut").textContent = describeCut(event);
      const before = cursor;
      cursor = event.cursor;
      if (event.kind === "progress") continue;
      const change = { insert: [], delete: [], ...event.changes[name] };
      (update ??= startTable(columns, open))(change, event.kind === "snapshot");
      showChange(name, event, change, before);
    }
  } catch (error) {
    clearFreshness();
    say("#answer-problem", `The watch has ended: ${error.code === "unknown_query" ? GONE : error.message}`);
    return error;
  }
}

/** A field for each column, to ask why no row matches at the cursor that is shown. An empty one, or `_`, stands for any value. */
function offerWhyNot(name, columns, cursor) {
  const fields = columns.map((it) =>
    drawField(it, { "aria-label": `Missing ${it.name}`, placeholder: `any ${it.name}`, ...(it.type === "number" && NUMBER_OR_ANY) }),
  );
  find("#absent").replaceChildren(...fields, html("button", { class: "quiet" }, "Why is there no such row?"));
  find("#absent").onsubmit = (event) => {
    event.preventDefault();
    const row = fields.map((field) => (["", "_"].includes(field.value) ? null : valueOf(field)));
    showDerivation(name, { row, absent: true, cursor: cursor() }, `Why no such row is in ${name}`);
  };
}

/** A row that was deleted is explained at the cursor before, where it still held. */
function showChange(name, event, change, before) {
  const lines = (kind, sign, cursor, title) => {
    const why = (row) => activated(() => showDerivation(name, { row, cursor }, title));
    const draw = (row) => html("div", { class: `${kind} openable`, ...why(row) }, `${sign} `, drawValues(row));
    const more = change[kind].length - MAX_ROWS_PER_EVENT;
    const rest = more > 0 ? [html("div", { class: kind }, `${sign} … and ${more.toLocaleString("en")} more`)] : [];
    return [...change[kind].slice(0, MAX_ROWS_PER_EVENT).map(draw), ...rest];
  };
  const deletes = lines("delete", "−", before, `Why this row was in ${name}, before it was deleted`);
  const inserts = lines("insert", "+", event.cursor, `Why this row came into ${name}`);
  const heading = html("div", { class: "faint" }, `${event.kind} at ${describeCut(event)}`);
  const describe = ({ source, position, meta }) => `caused by ${source}:${position} ${visible(toJson(meta) ?? "")}`;
  const cause = event.cause ? [html("div", { class: "faint" }, describe(event.cause))] : [];
  const list = find("#changes ol");
  list.prepend(html("li", {}, heading, cause, deletes, inserts));
  list.children[MAX_EVENTS_SHOWN]?.remove();
}
