// The panel of a chosen program: its relations' sizes, and its rules with the time that each has taken.

import { read, sleep } from "./api.js";
import { duration, find, html, listed } from "./dom.js";
import { paint } from "./editor.js";

const POLL_INTERVAL_MS = 2000;
const MAX_LINES_SHOWN = 2000;
const MAX_NAMES = 4;

let shown;

/** Shows a program, in a revision, until another is asked for. Without a name, the panel goes. */
export async function showProgram(name, revision) {
  if (name === shown?.name && revision === shown?.revision) return;
  const own = (shown = { name, revision });
  find("#program").hidden = !name;
  for (const part of ["#program-size", "#relations tbody", "#program-rules"]) find(part).replaceChildren();
  for (let files; name && own === shown; await sleep(POLL_INTERVAL_MS)) {
    if (document.hidden || find("#network").hidden) continue;
    try {
      if (!files) {
        files = await read(`programs/${name}/rules`);
        if (own === shown) find("#program-rules").replaceChildren(...files.map(drawFile));
      }
      const profile = await read(`programs/${name}/profile`);
      if (own === shown) showProfile(profile);
    } catch (error) {
      if (own === shown) find("#program-size").textContent = error.message;
    }
  }
}

function drawFile({ name, text }) {
  const lines = text.trimEnd().split("\n");
  const draw = (line, index) =>
    html("div", { "data-place": `${name}:${index + 1}` }, html("span", { class: "cost" }), paint(line));
  const rest = lines.length > MAX_LINES_SHOWN ? `, the first ${MAX_LINES_SHOWN} of ${lines.length} lines` : "";
  const listing = html("pre", { class: "painted numbered" }, lines.slice(0, MAX_LINES_SHOWN).map(draw));
  return html("div", {}, html("div", { class: "faint" }, name + rest), listing);
}

function showProfile({ nodes, bytes, relations, rules }) {
  const total = relations.reduce((sum, { microseconds }) => sum + microseconds, 0);
  const showCost = (element, microseconds) => {
    element.textContent = time(microseconds);
    element.style.setProperty("--share", `${(100 * microseconds) / Math.max(total, 1)}%`);
    return element;
  };
  const draw = ({ name, rows, bytes, microseconds }) => {
    const cells = [name, rows.toLocaleString("en"), size(bytes)].map((text) => html("td", {}, text));
    return html("tr", {}, cells, showCost(html("td", { class: "cost" }), microseconds));
  };
  find("#program-size").textContent = `${listed(nodes, MAX_NAMES)} · ${size(bytes)} · ${time(total)} since it started`;
  find("#relations tbody").replaceChildren(...relations.map(draw));
  const byLine = Map.groupBy(rules, ({ file, line }) => `${file}:${line}`);
  for (const line of document.querySelectorAll("#program-rules [data-place]")) {
    const spent = byLine.get(line.dataset.place)?.reduce((sum, { microseconds }) => sum + microseconds, 0);
    if (spent !== undefined) showCost(line.firstChild, spent);
  }
}

const time = (microseconds) => (microseconds < 1e4 ? `${microseconds} µs` : duration(Math.round(microseconds / 1e3)));

function size(bytes) {
  const power = Math.min(3, Math.floor(Math.log2(Math.max(bytes, 1)) / 10));
  return `${(bytes / 1024 ** power).toFixed(power && 1)} ${["B", "KiB", "MiB", "GiB"][power]}`;
}
