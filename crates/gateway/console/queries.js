// The queries page: choosing, writing, registering, replacing and deleting a query.

import { askOnce, startWatching, stopWatching } from "./answer.js";
import { changeQuery, read } from "./api.js";
import { find, html } from "./dom.js";
import { markErrors, rules, setRules, startEditor } from "./editor.js";

const MAX_QUERIES_LISTED = 200;

const nameField = find("#query-name");
const searchField = find("#query-search");
/** A promise of the subject's queries. They are fetched once, as there may be a million. */
let listing;

export const startQueries = withErrorDisplay(async () => {
  const form = find("#query-form");
  startEditor(() => form.requestSubmit());
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    register();
  });
  nameField.addEventListener("input", () => {
    find("#delete").hidden = true;
    find("#query-problem").replaceChildren();
  });
  find("#ask").addEventListener("click", ask);
  find("#delete").addEventListener("click", () => confirmAction("Delete", "It will leave its subscriptions. ", remove));
  searchField.addEventListener("input", withErrorDisplay(listQueries));

  // Without a timeout, as a long list takes a while. The editor works meanwhile.
  listing = read("queries", { signal: null });
  const [queries, views] = await Promise.all([listQueries(), listViews()]);
  if (rules()) return;
  if (queries.length) open(queries[0]);
  else if (views.length) draft(views[0]);
});

async function listViews() {
  const views = await read("views");
  const columns = (view) => html("small", {}, view.columns.map(({ name }) => name).join(", "));
  find("#view-list").replaceChildren(...views.map((view) => item(() => draft(view), view.name, columns(view))));
  return views;
}

/** Makes an action show its failure under the editor. */
function withErrorDisplay(action) {
  return async () => {
    find("#query-problem").replaceChildren();
    try {
      await action();
    } catch (error) {
      const errors = error.errors ?? [];
      markErrors(errors);
      find("#query-problem").replaceChildren(...(errors.length ? errors.map(explain) : [error.message]));
    }
  };
}

const explain = ({ line, column, message, help }) =>
  html("p", {}, `Line ${line}, column ${column}: ${message}`, html("span", { class: "faint" }, help ?? ""));

const item = (click, ...label) => html("li", {}, html("button", { click }, ...label));

async function listQueries() {
  const queries = await listing;
  const wanted = searchField.value;
  const found = queries.filter(({ name }) => name.includes(wanted));
  const items = found.slice(0, MAX_QUERIES_LISTED).map((query) => item(() => open(query), query.name));
  const more = found.length - items.length;
  const none = queries.length ? "No match" : "None yet";
  const note = more || !items.length ? [html("li", { class: "faint" }, more ? `and ${more} more` : none)] : [];
  find("#query-list").replaceChildren(...items, ...note);
  return queries;
}

/** Takes a name out of the list, and puts the query that it has now, if any, first. */
function updateList(name, replacement) {
  listing = listing.then((queries) => replacement.concat(queries.filter((query) => query.name !== name)));
  return listQueries();
}

function edit({ name, text }, registered) {
  nameField.value = name;
  setRules(text);
  find("#delete").hidden = !registered;
  find("#query-problem").replaceChildren();
}

function open(query) {
  edit(query, true);
  startWatching(query);
}

/** A query for all of a view's rows, as something to change. */
function draft({ name, columns }) {
  const declared = columns.map((column) => `${column.name}: ${column.type}`).join(", ");
  const variables = columns.map((column) => column.name).join(", ");
  const text = `.decl answer(${declared})\n.output answer\nanswer(${variables}) :-\n    ${name}(${variables}).\n`;
  edit({ name: `my_${name}`, text }, false);
  stopWatching();
}

const ask = withErrorDisplay(() => askOnce(rules()));

const register = withErrorDisplay(async () => {
  try {
    await put(nameField.value);
  } catch (error) {
    if (error.code !== "query_conflict") throw error;
    const reason = "A query of this name has other rules. Its subscriptions will get the new answer in its place. ";
    confirmAction("Replace", reason, (name) => put(name, { replace: true }));
  }
});

/** Registers the rules that the editor has now, and watches them. */
async function put(name, parameters) {
  const query = { name, text: rules() };
  const warnings = await changeQuery("PUT", name, query.text, parameters);
  open(query);
  markErrors(warnings);
  find("#query-problem").replaceChildren(...warnings.map(explain));
  await updateList(name, [query]);
}

async function remove(name) {
  stopWatching();
  await changeQuery("DELETE", name);
  find("#delete").hidden = true;
  await updateList(name, []);
}

/** Someone may depend on a query, so ending it takes a second click. */
function confirmAction(verb, reason, action) {
  const name = nameField.value;
  const button = html("button", { type: "button", click: withErrorDisplay(() => action(name)) }, `${verb} ${name}`);
  find("#query-problem").replaceChildren(
    `${reason}Its watches will end, and its acknowledged cursor will go. `,
    button,
  );
}
