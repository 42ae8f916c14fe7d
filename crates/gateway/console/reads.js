// A query with parameters cannot be watched. It gets a field for each, and is read a page at a time.

import { clearAnswer } from "./answer.js";
import { readPage } from "./api.js";
import { showRow } from "./derivation.js";
import { describeCut, find, html, pluralize, say } from "./dom.js";
import { noteStale } from "./freshness.js";
import { PAGE_ROWS, drawHead, drawPage, drawPager, showCount } from "./table.js";
import { drawField, valueOf } from "./values.js";

const INVITATION = "Give its arguments, and press Read.";

export function offerReads({ name, columns, parameters }) {
  const signal = clearAnswer(`${name}, read on request`, INVITATION);
  const form = find("#arguments");
  const fields = parameters.map((it) => drawField(it, it.type === "number" ? { required: "" } : {}));
  const open = (row) => showRow(row, "The rows of a query with parameters cannot be explained.");
  let latest;

  /** No rows stay under fields or an order that they are not of. A reply that is on its way is dropped. */
  const clear = (note) => {
    latest = undefined;
    drawPage([]);
    drawPager(note);
    find("#answer-cut").textContent = "";
    say("#answer-problem", "");
    noteStale({});
  };
  const order = drawHead(columns, () => {
    clear(INVITATION);
    form.requestSubmit();
  });

  /** `pages` has the token of each page up to this one, but for the first. */
  const show = async (asked, pages) => {
    latest = pages;
    try {
      const found = await readPage(name, { ...asked, page: pages.at(-1), limit: PAGE_ROWS }, signal);
      if (latest !== pages) return;
      const [first, count] = [pages.length * PAGE_ROWS, found.rows.length];
      const previous = pages.length > 0 && (() => show(asked, pages.slice(0, -1)));
      const next = found.next && (() => show(asked, [...pages, found.next]));
      const note = previous || next ? `rows ${showCount(first + 1)}–${showCount(first + count)}` : pluralize(count, "row");
      drawPage(found.rows.map((row) => ({ row })), open);
      drawPager(count ? note : "0 rows", previous, next);
      find("#answer-cut").textContent = describeCut(found);
      say("#answer-problem", "");
      noteStale(found);
    } catch (error) {
      if (signal.aborted || latest !== pages) return;
      clear("");
      say("#answer-problem", error.message);
    }
  };
  form.oninput = () => clear(INVITATION);
  form.onsubmit = (event) => {
    event.preventDefault();
    clear("Waiting for the answer…");
    const args = Object.fromEntries(fields.map((field) => [field.name, valueOf(field)]));
    show({ args, order: columns.length ? [(order.isDescending ? "-" : "") + columns[order.column].name] : [] }, []);
  };
  form.replaceChildren(...fields.map((field) => html("label", {}, field.name, " ", field)), html("button", {}, "Read"));
}
