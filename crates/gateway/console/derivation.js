// Why a row is in an answer: its derivation, drawn as a tree with the row at the top and the facts at the leaves.

import { explain, subject, toJson } from "./api.js";
import { paint } from "./editor.js";
import { describeCut, find, html } from "./dom.js";
import { drawValues, visible } from "./values.js";

/** More is asked for where a branch is cut off. */
const NODES_PER_REQUEST = 300;
/** Deeper branches start closed. */
const MAX_OPEN_DEPTH = 12;
const MAX_AGGREGATED_ROWS = 5;
const BEHIND_A_VIEW = "view · only the operator may see how it was derived";

let latest;

function openDialog(title) {
  latest = {};
  find("#why-title").textContent = title;
  for (const part of ["#why-cut", "#why-problem", "#why-tree"]) find(part).replaceChildren();
  find("#why").showModal();
}

const drawRow = (row, note) =>
  html("li", {}, html("div", { class: "step" }, html("code", {}, drawValues(row)), html("span", { class: "faint" }, note)));

/** Opens the dialog for a row that cannot be explained, with its values in full. */
export function showRow(row, reason) {
  openDialog("This row");
  find("#why-tree").append(drawRow(row, reason));
}

/** Opens the dialog for a question about a query: a `row` of its answer, and a `cursor`. */
export async function showDerivation(query, question, title) {
  openDialog(title);
  const request = latest;
  find("#why-cut").textContent = "Working it out…";
  try {
    const explanation = await explain(query, { ...question, limit: NODES_PER_REQUEST });
    if (request !== latest) return;
    find("#why-cut").textContent = describeCut(explanation);
    find("#why-tree").append(drawTree(query, explanation));
  } catch (error) {
    if (request !== latest) return;
    find("#why-cut").textContent = "";
    find("#why-tree").append(drawRow(question.row, ""));
    showProblem(error);
  }
}

function showProblem({ message }) {
  find("#why-problem").textContent = message;
  find("#why-problem").scrollIntoView({ block: "nearest" });
}

/** A row that several steps use is open only where it comes first. A closed branch is drawn once it is opened. */
function drawTree(query, { nodes, cursor }) {
  const opened = new Set();
  const draw = (index, depth) => {
    const node = nodes[index];
    const step = html("div", { class: "step", "data-kind": node.kind }, describe(node));
    if (node.kind === "truncated") return drawTruncated(query, cursor, node, step);
    if (!node.premises?.length) return html("li", {}, step);
    const details = html("details", {}, html("summary", {}, step));
    const fill = (depth) => details.append(html("ul", {}, ...node.premises.map((premise) => draw(premise, depth))));
    details.open = !opened.has(index) && depth < MAX_OPEN_DEPTH;
    opened.add(index);
    if (details.open) fill(depth + 1);
    else details.addEventListener("toggle", () => fill(0), { once: true });
    return html("li", {}, details);
  };
  return draw(0, 0);
}

function drawTruncated(query, cursor, { relation, program, row }, step) {
  const item = html("li", {}, step);
  const click = async () => {
    try {
      item.replaceWith(drawTree(query, await explain(query, { row, cursor, relation, program, limit: NODES_PER_REQUEST })));
    } catch (error) {
      showProblem(error);
    }
  };
  step.append(html("button", { class: "quiet", click }, "Go on from here"));
  return item;
}

function describe(node) {
  const atom = (row) => [`${node.relation}(`, ...drawValues(row), ")"];
  const claim = (...text) => html("code", {}, ...text);
  const note = (...text) => html("span", { class: "faint" }, ...text);
  const rule = (text) => html("code", { class: "rule painted" }, paint(visible(text.replace(/\s*\n\s*/g, " "))));
  switch (node.kind) {
    case "rule": {
      const place = node.program ? `${node.program} · ${node.file}:${node.line}` : `the query, line ${node.line}`;
      return [claim(atom(node.row)), note(place + (node.subsumed ? " · since subsumed" : "")), rule(node.text)];
    }
    case "time":
      return [claim(`now() = ${node.row[0]}`), note("the time of the cut")];
    case "view":
      return [claim(atom(node.row)), note(node.premises?.length || subject() === "operator" ? "view" : BEHIND_A_VIEW)];
    case "fact": {
      const written = node.position === null ? `in ${node.source} before the retention` : `at ${node.source}:${node.position}`;
      const more = [node.time && `cut ${node.cut}`, node.time, node.meta && visible(toJson(node.meta))];
      return [claim(atom(node.row)), note([`written ${written}`, ...more.filter(Boolean)].join(" · "))];
    }
    case "absent":
      return [claim(html("b", {}, "no "), atom(node.row)), note("absent")];
    case "aggregate": {
      const rows = node.rows ?? [];
      const some = rows.slice(0, MAX_AGGREGATED_ROWS).flatMap((row, i) => [i ? ", " : "over ", ...atom(row)]);
      const rest = rows.length > MAX_AGGREGATED_ROWS ? ", …" : "";
      return [claim(drawValues([node.value]), ` = ${visible(node.text)}`), note(some.length ? some : "aggregate", rest)];
    }
    default:
      return [claim(atom(node.row))];
  }
}
