// The table of an answer: its head, one sorted page of its rows, and the buttons to the other pages.

import { activated, find, html, pluralize } from "./dom.js";
import { showName } from "./values.js";

export const PAGE_ROWS = 200;
/** For a larger change, one pass over all rows is quicker than a move for each. */
const MAX_SPLICED_ROWS = 100;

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
  let [sorted, page] = [[], 0];
  const turnTo = (wanted) => {
    page = wanted;
    show();
  };
  const order = drawHead(columns, () => {
    sorted.sort(compare);
    turnTo(0);
  });
  const compare = ({ row: a }, { row: b }) => {
    const column = a[order.column] !== b[order.column] ? order.column : a.findIndex((value, i) => value !== b[i]);
    if (column < 0) return 0;
    return a[column] < b[column] === (order.isDescending && column === order.column) ? 1 : -1;
  };
  /** The index at which a row is, or belongs. */
  const placeOf = (row) => {
    let [low, high] = [0, sorted.length];
    while (low < high) {
      const middle = (low + high) >> 1;
      if (compare(sorted[middle], { row }) < 0) low = middle + 1;
      else high = middle;
    }
    return low;
  };
  const show = () => {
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
    if (isSnapshot) sorted = [];
    if (change.delete.length + change.insert.length <= MAX_SPLICED_ROWS) {
      for (const row of change.delete) sorted.splice(placeOf(row), 1);
      for (const row of change.insert) sorted.splice(placeOf(row), 0, { row });
    } else {
      const gone = new Set(change.delete.map(placeOf));
      sorted = [...sorted.filter((_, i) => !gone.has(i)), ...change.insert.map((row) => ({ row }))].sort(compare);
    }
    show();
  };
}
