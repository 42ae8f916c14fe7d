// The queries page: choosing, writing, registering, replacing and deleting a query.

import { askOnce, clearAnswer, watchAnswer } from "./answer.js";
import { changeQuery, fetchText, queryPath, read, scoped, signOut, sleep, subject, viewed } from "./api.js";
import { capitalize, find, html, refill, say, useArrowKeys } from "./dom.js";
import { dropDraft, listDrafts, saveDraft } from "./drafts.js";
import { markErrors, rules, setRules, startEditor } from "./editor.js";
import { offerReads } from "./reads.js";
import { startTenants } from "./tenants.js";

const MAX_QUERIES_LISTED = 200;
const POLL_INTERVAL_MS = 2000;
/** There may be a million queries, so a long list is fetched less often. */
const LISTED_BYTES_PER_MS = 10;
const NOTHING = { name: "", text: "" };

const nameField = find("#query-name");
const searchField = find("#query-search");
/** The subject's queries, once they have come. */
let queries;
/** The name of the registered query that is open, if any; what the editor had before it was changed; and the key of its draft. */
let chosen, unchanged, draftKey;
let [listing, following] = [new AbortController(), new AbortController()];

export function startQueries() {
  const submit = () => (viewed.tenant ? ask() : register());
  startEditor(() => find("#query-form").requestSubmit());
  find("#query-form").addEventListener("submit", (event) => {
    event.preventDefault();
    submit();
  });
  find("#query-form").addEventListener("input", keepDraft);
  nameField.addEventListener("input", () => showProblem());
  find("#ask").addEventListener("click", ask);
  find("#delete").addEventListener("click", () => confirmAction("Delete", "It will leave its subscriptions. ", remove));
  find("#discard").addEventListener("click", discard);
  searchField.addEventListener("input", showLists);
  for (const list of document.querySelectorAll("aside > ul, #drafts ul, #answer tbody, #changes ol")) useArrowKeys(list);

  const place = JSON.parse(sessionStorage[placeKey()] ?? "{}");
  viewed.tenant = place.tenant;
  if (subject() === "operator") startTenants(() => begin({}));
  begin(place);
}

const placeKey = () => `place ${subject()}`;

/** Shows the queries of the tenant that is now viewed, with this query and this draft open. */
function begin({ query, draft }) {
  queries = undefined;
  find("#view-list").replaceChildren();
  find("#queries .subscriptions").hidden = true;
  find("#read-only").hidden = !viewed.tenant;
  find("#watch").hidden = Boolean(viewed.tenant);
  open(query, { ...NOTHING, name: query ?? "" }, listDrafts().find(({ key }) => key === draft));
  listing.abort();
  keepListing((listing = new AbortController()).signal);
}

/** The editor works meanwhile, and also while the lists cannot be had. */
async function keepListing(signal) {
  for (let pause = 0; !signal.aborted; await sleep(POLL_INTERVAL_MS + pause)) {
    if (queries && (document.hidden || find("#queries").hidden)) continue;
    try {
      const before = queries;
      const views = await read(scoped("views"), { signal });
      refill(find("#view-list"), views.map(drawView));
      const text = await fetchText("GET", scoped("queries"), { signal, timeout: null });
      // A change that was made here meanwhile may be missing from it.
      if (before && before !== queries) continue;
      [queries, pause] = [JSON.parse(text), text.length / LISTED_BYTES_PER_MS];
      say("#list-problem", "");
      showLists();
      if (before || chosen || draftKey || rules()) continue;
      if (queries.length) open(queries[0].name, queries[0]);
      else if (views.length) startFrom(views[0]);
    } catch (error) {
      if (signal.aborted) return;
      if (error.code === "forbidden") return signOut(`That token cannot be used here.\n${error.message}`);
      say("#list-problem", `${capitalize(error.message)}. Trying again…`);
      pause = 0;
    }
  }
}

const item = (click, isCurrent, ...label) =>
  html("li", {}, html("button", { click, tabindex: -1, "aria-current": isCurrent }, ...label));

function drawView(view) {
  const columns = html("small", { title: declare(view.columns) }, view.columns.map(({ name }) => name).join(", "));
  return item(() => startFrom(view), false, view.name, columns);
}

function showLists() {
  const found = (queries ?? []).filter(({ name }) => name.includes(searchField.value));
  const openListed = (name) => open(name, queries.find((query) => query.name === name));
  const items = found.slice(0, MAX_QUERIES_LISTED).map(({ name }) => item(() => openListed(name), name === chosen, name));
  const more = found.length - items.length;
  const none = !queries ? "Loading…" : queries.length ? "No match" : "None yet";
  const note = more || !items.length ? [html("li", { class: "faint" }, more ? `and ${more} more` : none)] : [];
  refill(find("#query-list"), [...items, ...note]);
  showEditing();
}

/** Shows the drafts and the buttons that apply, and notes what is open, for a reload. */
function showEditing() {
  const drafts = listDrafts();
  const openDraft = (wanted) => open(undefined, NOTHING, listDrafts().find(({ key }) => key === wanted));
  const draw = ({ key, name }) => {
    const element = item(() => openDraft(key), key === draftKey, name || "without a name");
    element.dataset.key = key;
    return element;
  };
  refill(find("#drafts ul"), drafts.map(draw));
  find("#drafts").hidden = !drafts.length;
  find("#discard").hidden = !draftKey;
  find("#delete").hidden = nameField.value !== chosen || Boolean(viewed.tenant);
  sessionStorage[placeKey()] = JSON.stringify({ ...viewed, query: chosen, draft: draftKey });
}

/** Puts rules into the editor, or a draft in their place, and shows the answer of the query that has this name, if any. */
function open(name, original, draft) {
  if (name !== chosen) find("#filter").value = "";
  [chosen, unchanged, draftKey] = [name, original, draft?.key];
  nameField.value = (draft ?? original).name;
  setRules((draft ?? original).text);
  showProblem();
  showLists();
  following.abort();
  if (name) follow(name, (following = new AbortController()).signal);
  else clearAnswer("Answer", `Press ${viewed.tenant ? "Ask once to see the rows" : "Watch to see the rows come and go"}.`);
}

/** Shows a query's rules and its answer, and starts afresh whenever somebody replaces it. */
async function follow(name, signal) {
  clearAnswer(name, "Loading…");
  for (let shown; !signal.aborted; await sleep(POLL_INTERVAL_MS)) {
    if (shown && (document.hidden || find("#queries").hidden)) continue;
    try {
      const query = await read(scoped(queryPath(name)), { signal });
      if (query.text === shown?.text) continue;
      shown = unchanged = query;
      if (!draftKey && rules() !== query.text) setRules(query.text);
      if (query.parameters.length) offerReads(query);
      else watchAnswer(query).then((refusal) => refusal && (shown = undefined));
    } catch (error) {
      if (signal.aborted) return;
      if (error.code === "unknown_query") shown = undefined;
      if (!shown) clearAnswer(name, "", `${capitalize(error.message)}.`);
    }
  }
}

const declare = (columns) => columns.map(({ name, type }) => `${name}: ${type}`).join(", ");

/** A query for all of a view's rows, as something to change. */
function startFrom({ name, columns }) {
  const variables = columns.map((column) => column.name).join(", ");
  const text = `.decl answer(${declare(columns)})\n.output answer\nanswer(${variables}) :-\n    ${name}(${variables}).\n`;
  open(undefined, { name: `my_${name}`, text });
}

function keepDraft() {
  const [name, text] = [nameField.value, rules()];
  try {
    if (name !== unchanged.name || text !== unchanged.text) draftKey = saveDraft({ key: draftKey, name, text });
    else draftKey = dropDraft(draftKey);
  } catch (error) {
    showProblem(`The browser cannot keep this draft: ${error.message}`);
  }
  showEditing();
}

function discard() {
  const click = () => {
    dropDraft(draftKey);
    open(chosen, unchanged);
    find("#rules").focus();
  };
  showProblem("What you have typed will be gone. ", html("button", { type: "button", click }, "Discard it"));
}

/** Puts this under the editor, and into view. */
function showProblem(...content) {
  find("#query-problem").replaceChildren(...content);
  if (content.length) find("#query-problem").scrollIntoView({ block: "nearest" });
}

function showRuleErrors(errors) {
  const explain = ({ line, column, message, help }) =>
    html("p", {}, `Line ${line}, column ${column}: ${message}`, html("span", { class: "faint" }, help ?? ""));
  // The text comes first, as it takes room from the editor.
  showProblem(...errors.map(explain));
  markErrors(errors);
}

/** Makes an action show its failure. */
function withErrorDisplay(action) {
  return async () => {
    showProblem();
    try {
      await action();
    } catch (error) {
      if (error.errors?.length) showRuleErrors(error.errors);
      else showProblem(capitalize(error.message));
    }
  };
}

const ask = withErrorDisplay(() => {
  following.abort();
  return askOnce(rules());
});

const register = withErrorDisplay(async () => {
  try {
    await put(nameField.value);
  } catch (error) {
    if (error.code !== "query_conflict") throw error;
    const reason = "A query of this name has other rules. Its subscriptions will get the new answer in its place. ";
    confirmAction("Replace", reason, (name) => put(name, { replace: true }));
  }
});

/** Registers the rules that the editor has now, and watches them. What is typed or opened meanwhile stays. */
async function put(name, parameters) {
  const [query, key, { signal }] = [{ name, text: rules() }, draftKey, listing];
  const isAsSent = (it) => it?.name === name && it.text === query.text;
  const warnings = await changeQuery("PUT", name, query.text, parameters);
  if (signal.aborted) return;
  if (isAsSent(listDrafts().find((draft) => draft.key === key))) dropDraft(key);
  updateList(name, [query]);
  if (nameField.value !== name) return;
  open(name, query, listDrafts().find((draft) => draft.key === draftKey));
  showRuleErrors(warnings);
}

/** The rules stay in the editor. */
async function remove(name) {
  const { signal } = listing;
  await changeQuery("DELETE", name);
  if (signal.aborted) return;
  updateList(name, []);
  if (chosen === name) open(undefined, unchanged, listDrafts().find(({ key }) => key === draftKey));
}

/** Takes a name out of the list, and puts the query that it has now, if any, first. */
function updateList(name, replacement) {
  queries &&= replacement.concat(queries.filter((query) => query.name !== name));
  showLists();
}

/** Someone may depend on a query, so ending it takes a second click. */
function confirmAction(verb, reason, action) {
  const name = nameField.value;
  const button = html("button", { type: "button", click: withErrorDisplay(() => action(name)) }, `${verb} ${name}`);
  showProblem(`${reason}Its watches will end, and its acknowledged cursor will go. `, button);
}
