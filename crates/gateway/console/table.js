// The table of an answer: its head, one sorted page of its rows, and the buttons to the other pages.

import { toJson } from "./api.js";
import { activated, find, html, pluralize } from "./dom.js";
import { showName } from "./values.js";

export const PAGE_ROWS = 200;

export const showCount = (count) => count.toLocaleString("en");

export function clearTable(note) {
  for (const part of ["#answer thead", "#answer tbody"]) find(part).replaceChildren();
  find("#filter").hidden = true;
  drawPager(note);
}

/** Gives the order, by the first column at first. A click on a column changes it, and calls `reordered`. */
export function drawHead(columns, reordered) {
  const order = { column: 0, isDescending: false };
  const mark = () =>
    cells.forEach((cell, i) => (cell.ariaSort = i !== order.column ? null : order.isDescending ? "descending" : "ascending"));
  const cells = columns.map(({ name }, column) => {
    const click = () => {
      Object.assign(order, { column, isDescending: column === order.column && !order.isDescending });
      mark();
      reordered();
    };
    return html("th", {}, html("button", { class: "quiet", title: "Sort", click }, name));
  });
  mark();
  find("#answer thead").replaceChildren(html("tr", {}, cells));
  return order;
}

/** Each entry has a `row`. One that stays keeps its line, so that only the new ones light up. */
export function drawPage(entries, open) {
  const body = find("#answer tbody");
  const draw = (row) => {
    const cells = row.map((value) => html("td", typeof value === "string" ? {} : { class: "number" }, showName(value)));
    return html("tr", { class: "openable", ...activated(() => open(row)) }, cells);
  };
  const lines = new Set(entries.map((entry) => (entry.line ??= draw(entry.row))));
  const hadFocus = body.contains(document.activeElement);
  for (const line of [...body.children]) if (!lines.has(line)) line.remove();
  [...lines].forEach((line, i) => body.children[i] === line || body.insertBefore(line, body.children[i] ?? null));
  if (hadFocus && !body.contains(document.activeElement)) body.focus({ preventScroll: true });
}

/** `previous` and `next` turn the page, where there is one. */
export function drawPager(note, previous, next) {
  find("#answer-note").textContent = note;
  for (const [button, turn] of [[find("#previous"), previous], [find("#next"), next]]) {
    const onclick = () => {
      turn();
      find("#rows").scrollTo(0, 0);
    };
    Object.assign(button, { hidden: !previous && !next, disabled: !turn, onclick });
  }
}

/** A table of a whole answer, which is sorted, filtered and paged here. Gives a function that takes each change of it. */
export function startTable(columns, open) {
  const entries = new Map();
  let [sorted, page] = [[], 0];
  const turnTo = (wanted) => {
    page = wanted;
    show();
  };
  const order = drawHead(columns, () => turnTo(0));
  const compare = ({ row: a }, { row: b }) => {
    const column = a[order.column] !== b[order.column] ? order.column : a.findIndex((value, i) => value !== b[i]);
    return a[column] < b[column] === (order.isDescending && column === order.column) ? 1 : -1;
  };
  const show = () => {
    // Between two changes most rows are in order already, so this takes about one pass.
    sorted.sort(compare);
    const words = find("#filter").value.toLowerCase().split(/\s+/).filter(Boolean);
    const hasWord = (row, word) => row.some((value) => String(value).toLowerCase().includes(word));
    const matching = words.length ? sorted.filter(({ row }) => words.every((word) => hasWord(row, word))) : sorted;
    const lastPage = Math.max(0, Math.ceil(matching.length / PAGE_ROWS) - 1);
    page = Math.min(page, lastPage);
    const first = page * PAGE_ROWS;
    const shown = matching.slice(first, first + PAGE_ROWS);
    drawPage(shown, open);
    const part = lastPage ? `${showCount(first + 1)}–${showCount(first + shown.length)} of ` : "";
    const filtered = words.length ? `${showCount(matching.length)} of ` : "";
    const note = part + filtered + pluralize(sorted.length, "row");
    drawPager(note, page > 0 && (() => turnTo(page - 1)), page < lastPage && (() => turnTo(page + 1)));
  };
  Object.assign(find("#filter"), { hidden: false, oninput: () => turnTo(0) });
  return (change, isSnapshot) => {
    if (isSnapshot) {
      entries.clear();
      sorted = [];
    }
    const gone = new Set(change.delete.map((row) => entries.get(toJson(row))));
    for (const row of change.delete) entries.delete(toJson(row));
    if (gone.size) sorted = sorted.filter((entry) => !gone.has(entry));
    for (const row of change.insert) {
      sorted.push({ row });
      entries.set(toJson(row), sorted.at(-1));
    }
    show();
  };
}
