// Why a row is in an answer, or is not: a tree with the row at the top, and at the leaves the facts that are there or missing.

import { explain, subject, toJson } from "./api.js";
import { paint } from "./editor.js";
import { describeCut, find, html } from "./dom.js";
import { drawValues, visible } from "./values.js";

/** More is asked for where a branch is cut off. */
const NODES_PER_REQUEST = 300;
/** Deeper branches start closed. */
const MAX_OPEN_DEPTH = 12;
const MAX_AGGREGATED_ROWS = 5;
const MAX_CAUSES = 5;
const CAUSES = ["missing", "blocked_by", "outranked", "failed_test"];
const BEHIND_A_VIEW = "view · only the operator may see how it was derived";
const CUT_OFF = "The tree is cut off before any cause. Go on from where it ends.";
const CLOSED_VIEWS = "If the tree ends at a view, only the operator can look further, unless that view is given `explain = true`.";

let latest;

function openDialog(title) {
  latest = {};
  find("#why-title").textContent = title;
  for (const part of ["#why-cut", "#why-problem", "#why-causes", "#why-tree"]) find(part).replaceChildren();
  find("#why").showModal();
}

const drawRow = (row, note) =>
  html("li", {}, html("div", { class: "step" }, html("code", {}, drawValues(row)), html("span", { class: "faint" }, note)));

/** Opens the dialog for a row that cannot be explained, with its values in full. */
export function showRow(row, reason) {
  openDialog("This row");
  find("#why-tree").append(drawRow(row, reason));
}

/** Opens the dialog for a question about a query: a `row`, a `cursor`, and whether the row is `absent`. */
export async function showDerivation(query, question, title) {
  openDialog(title);
  const request = latest;
  find("#why-cut").textContent = "Working it out…";
  try {
    const explanation = await explain(query, { ...question, limit: NODES_PER_REQUEST });
    if (request !== latest) return;
    find("#why-cut").textContent = describeCut(explanation);
    if (question.absent) showCauses(explanation);
    find("#why-tree").append(drawTree(query, explanation));
  } catch (error) {
    if (request !== latest) return;
    find("#why-cut").textContent = "";
    find("#why-tree").append(drawRow(question.row, ""));
    showProblem(error);
  }
}

/** The likeliest come first among the nodes. */
function showCauses({ nodes }) {
  const causes = nodes.filter(({ kind }) => CAUSES.includes(kind)).slice(0, MAX_CAUSES);
  const heading = (text) => html("li", { class: "faint" }, text);
  const items = causes.map((node) => html("li", {}, drawStep(node)));
  if (items.length) find("#why-causes").append(heading("The likeliest causes"), ...items, heading("How they lead there"));
  else if (nodes.some(({ kind }) => kind === "truncated")) find("#why-causes").append(heading(CUT_OFF));
  else if (subject() !== "operator") find("#why-causes").append(heading(CLOSED_VIEWS));
}

function drawStep(node) {
  const lacking = node.kind === "missing" ? "not all deletions were searched" : "not all of its premises are shown";
  const more = node.partial ? [html("span", { class: "faint warning" }, lacking)] : [];
  return html("div", { class: "step", "data-kind": node.kind }, describe(node), more);
}

function showProblem({ code, message }) {
  find("#why-problem").textContent = code === "row_exists" ? "The answer has such a row. Click on it to see why." : message;
  find("#why-problem").scrollIntoView({ block: "nearest" });
}

/** A row that several steps use is open only where it comes first. A closed branch is drawn once it is opened. */
function drawTree(query, { nodes, cursor }) {
  const opened = new Set();
  const draw = (index, depth) => {
    const node = nodes[index];
    const step = drawStep(node);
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

function drawTruncated(query, cursor, { relation, program, row, absent }, step) {
  const item = html("li", {}, step);
  const click = async () => {
    try {
      item.replaceWith(drawTree(query, await explain(query, { row, absent, cursor, relation, program, limit: NODES_PER_REQUEST })));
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
  const place = node.program ? `${node.program} · ${node.file}:${node.line}` : `the query, line ${node.line}`;
  const none = (word) => claim(html("b", {}, word), atom(node.row));
  const transaction = [`${node.source}:${node.position}`, node.time && `cut ${node.cut}`, node.time, node.meta && visible(toJson(node.meta))];
  const at = transaction.filter(Boolean).join(" · ");
  switch (node.kind) {
    case "rule":
      return [claim(atom(node.row)), note(place + (node.subsumed ? " · since subsumed" : "")), rule(node.text)];
    case "time":
      return [claim(`now() = ${node.row[0]}`), note("the time of the cut")];
    case "view":
      return [claim(atom(node.row)), note(node.premises?.length || subject() === "operator" ? "view" : BEHIND_A_VIEW)];
    case "fact":
      return [claim(atom(node.row)), note(node.position === null ? `written in ${node.source} before the retention` : `written at ${at}`)];
    case "absent":
      return [none("no "), note("absent")];
    case "no_other":
      return [none("no other "), note("none that matches leads on")];
    case "failed_rule":
      return [rule(node.text), note(`derives none · ${place}`)];
    case "missing":
      return [none("no "), note(node.position === null ? `missing from ${node.source}` : `deleted at ${at}`)];
    case "failed_test":
      return [claim(visible(node.text)), note(node.values.length ? "fails for " : "fails", drawValues(node.values))];
    case "blocked_by":
      return [claim(atom(node.row)), note("is there, and a rule needs it not to be")];
    case "outranked":
      return [claim(atom(node.row)), note("outranked by ", drawValues([node.value].flat())), ...(node.text ? [rule(node.text)] : [])];
    case "truncated":
      return [node.absent ? none("wanted ") : claim(atom(node.row))];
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
