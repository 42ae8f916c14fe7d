// A watched query: its answer as it now is, and its latest changes with the positions that they reflect.

import { ask, readPage, showMeta, showValues, watch } from "./api.js";
import { showDerivation } from "./derivation.js";
import { describeCut, pluralize, find, html } from "./dom.js";
import { clearFreshness, noteEvent, noteWaiting } from "./freshness.js";

const MAX_ROWS_SHOWN = 200;
const MAX_EVENTS_SHOWN = 50;
const MAX_ROWS_PER_EVENT = 12;
const NUMBER_FIELD = { pattern: "-?[0-9]+", required: "" };

let watching = new AbortController();

export function stopWatching() {
  watching.abort();
  clearFreshness();
  for (const part of ["#answer thead", "#answer tbody", "#answer-cut", "#answer-problem", "#arguments", "#changes ol"]) {
    find(part).replaceChildren();
  }
  find("#answer-title").textContent = "Answer";
  find("#answer-note").textContent = "Press Watch to see the rows come and go.";
}

/** Clears the table for the answer of a query. Only one that is registered has a name. */
function beginAnswer(name, text) {
  stopWatching();
  watching = new AbortController();
  find("#answer-note").textContent = "Waiting for the snapshot…";
  find("#answer thead").append(
    html(
      "tr",
      {},
      columnsOf(text).map((column) => html("th", {}, column)),
    ),
  );
  const answer = { name, rows: new Map(), cursor: undefined };
  find("#filter").addEventListener("input", () => showRows(answer), { signal: watching.signal });
  return answer;
}

export async function askOnce(text) {
  const answer = beginAnswer(undefined, text);
  const { signal } = watching;
  try {
    const asked = await ask(text, signal);
    for (const row of asked.rows) answer.rows.set(showValues(row), { row });
    find("#answer-cut").textContent = describeCut(asked);
    showRows(answer);
  } catch (error) {
    if (signal.aborted) return;
    stopWatching();
    throw error;
  }
}

/** A query with parameters cannot be watched. It gets a field for each, and is read a page at a time. */
function offerReads(name, text, parameters) {
  const answer = beginAnswer(undefined, text);
  const [{ signal }, form] = [watching, find("#arguments")];
  const field = ([, label, type]) =>
    html("input", { name: label, "aria-label": label, placeholder: label, ...(type === "number" && NUMBER_FIELD) });
  const fields = parameters.map(field);
  const more = html("button", { type: "button", hidden: "" }, "Next page");
  const show = async (args, page) => {
    find("#answer-problem").textContent = "";
    try {
      const found = await readPage(name, { args, page, limit: MAX_ROWS_SHOWN }, signal);
      answer.rows = new Map(found.rows.map((row) => [showValues(row), { row }]));
      find("#answer-cut").textContent = describeCut(found);
      Object.assign(more, { hidden: !found.next, onclick: () => show(args, found.next) });
      showRows(answer);
    } catch (error) {
      if (!signal.aborted) find("#answer-problem").textContent = error.message;
    }
  };
  const submit = (event) => {
    event.preventDefault();
    show(Object.fromEntries(fields.map((it) => [it.name, it.pattern ? BigInt(it.value) : it.value])));
  };
  form.addEventListener("submit", submit, { signal });
  form.replaceChildren(...fields, html("button", {}, "Read"), more);
  find("#answer-title").textContent = answer.title = name;
  find("#answer-note").textContent = "Give its arguments, and press Read.";
}

export async function startWatching({ name, text }) {
  const parameters = parametersOf(text);
  if (parameters.length) return offerReads(name, text, parameters);
  const answer = beginAnswer(name, text);
  try {
    for await (const event of watch(name, watching.signal)) {
      find("#answer-problem").textContent = event.kind === "broken" ? "The stream broke. Resuming…" : "";
      if (event.kind === "waiting") noteWaiting(event);
      if (!event.cursor) continue;
      noteEvent(event);
      find("#answer-cut").textContent = describeCut(event);
      const before = answer.cursor;
      answer.cursor = event.cursor;
      if (event.kind === "progress") continue;
      const change = { insert: [], delete: [], ...event.changes[name] };
      for (const row of change.delete) answer.rows.delete(showValues(row));
      for (const row of change.insert) answer.rows.set(showValues(row), { row });
      showRows(answer);
      showChange(name, event, change, before);
    }
  } catch (error) {
    clearFreshness();
    find("#answer-problem").textContent = `The watch has ended: ${error.message}`;
  }
}

/** A query's text without its comments and symbols. */
const codeOf = (text) => text.replace(/"(?:\\.|[^"\\])*"|\/\/.*|\/\*[^]*?\*\//g, "");

/** Each of its parameters, as a match with the name and the type. */
function parametersOf(text) {
  const lists = codeOf(text).match(/(?<=\.param\s)(?:\s*\w+\s*:\s*\w+\s*,?)+/g) ?? [];
  return lists.flatMap((list) => [...list.matchAll(/(\w+)\s*:\s*(\w+)/g)]);
}

/** The names of the columns of its output. */
function columnsOf(text) {
  const code = codeOf(text);
  const output = code.match(/\.output\s+(\w+)/)?.[1];
  const declared = code.match(new RegExp(`\\.decl\\s+${output}\\s*\\(([^)]*)`))?.[1] ?? "";
  return declared.match(/\w+(?=\s*:)/g) ?? [];
}

function compare(a, b) {
  const column = a.findIndex((value, i) => value !== b[i]);
  return a[column] < b[column] ? -1 : 1;
}

/** Rows that stay are not touched, so that only the new ones light up. */
function showRows(answer) {
  const { name, rows } = answer;
  const body = find("#answer tbody");
  const words = find("#filter").value.toLowerCase().split(/\s+/).filter(Boolean);
  const hasWord = (row, word) => row.some((value) => String(value).toLowerCase().includes(word));
  const matching = [...rows.values().filter(({ row }) => words.every((word) => hasWord(row, word)))];
  const shown = matching.slice(0, MAX_ROWS_SHOWN).sort((a, b) => compare(a.row, b.row));
  const draw = (row) =>
    html(
      "tr",
      name ? explainable(() => showDerivation(name, row, answer.cursor, `Why this row is in ${name}`)) : {},
      row.map((value) => html("td", typeof value === "string" ? {} : { class: "number" }, String(value))),
    );
  const lines = new Set(shown.map((entry) => (entry.line ??= draw(entry.row))));
  for (const line of [...body.children]) if (!lines.has(line)) line.remove();
  [...lines].forEach((line, i) => body.children[i] === line || body.insertBefore(line, body.children[i] ?? null));
  find("#answer-title").textContent = name ?? answer.title ?? "Answer, asked once";
  const filtered = words.length ? `${matching.length.toLocaleString("en")} of ` : "";
  const part = matching.length > shown.length ? `. Only ${shown.length} are shown: filter to see the others` : "";
  find("#answer-note").textContent = filtered + pluralize(rows.size, "row") + part;
}

/** The attributes of a row that a click, or Enter, explains. */
const explainable = (click) => ({
  tabindex: 0,
  title: "Why?",
  click,
  keydown: (event) => {
    if (event.key !== "Enter") return;
    event.preventDefault();
    click();
  },
});

/** A row that was deleted is explained at the cursor before, where it still held. */
function showChange(name, event, change, before) {
  const lines = (kind, sign, cursor, title) => {
    const why = (row) => explainable(() => showDerivation(name, row, cursor, title));
    const draw = (row) => html("div", { class: kind, ...why(row) }, `${sign} ${showValues(row)}`);
    const more = change[kind].length - MAX_ROWS_PER_EVENT;
    const rest = more > 0 ? [html("div", { class: kind }, `${sign} … and ${more} more`)] : [];
    return [...change[kind].slice(0, MAX_ROWS_PER_EVENT).map(draw), ...rest];
  };
  const deletes = lines("delete", "−", before, `Why this row was in ${name}, before it was deleted`);
  const inserts = lines("insert", "+", event.cursor, `Why this row came into ${name}`);
  const heading = html("div", { class: "faint" }, `${event.kind} at ${describeCut(event)}`);
  const describe = ({ source, position, meta }) => `caused by ${source}:${position} ${showMeta(meta) ?? ""}`;
  const cause = event.cause ? [html("div", { class: "faint" }, describe(event.cause))] : [];
  const list = find("#changes ol");
  list.prepend(html("li", {}, heading, cause, deletes, inserts));
  list.children[MAX_EVENTS_SHOWN]?.remove();
}
