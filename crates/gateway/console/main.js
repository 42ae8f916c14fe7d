// Signing in, and which page is shown.

import { scoped, signIn, signOut, subject } from "./api.js";
import { find, html, pluralize } from "./dom.js";
import { countDrafts, dropAllDrafts } from "./drafts.js";
import { startNetwork } from "./network.js";
import { startQueries } from "./queries.js";
import { startSubscriptions } from "./subscriptions.js";

const NO_TOKEN = "That is not a token. One has three parts, with dots between them.";

/** A token may come in the address, after the `#`, which no server sees. It is not left in the history. */
function takeToken() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token) {
    signIn(token);
    history.replaceState(null, "", location.pathname);
  }
  return Boolean(token);
}

function askForToken() {
  find("#sign-in").hidden = false;
  const [reason, ...details] = (sessionStorage.token ? NO_TOKEN : (sessionStorage.reason ?? "")).split("\n");
  if (reason) find("#sign-in-problem").append(reason, html("span", { class: "faint" }, details));
  delete sessionStorage.token;
  delete sessionStorage.reason;
  find("#token").focus();
  find("#sign-in form").addEventListener("submit", (event) => {
    event.preventDefault();
    signIn(find("#token").value);
    location.reload();
  });
}

/** Unlike the end of a token, this leaves nothing in the browser. */
function leave() {
  const drafts = countDrafts();
  if (drafts && !confirm(`Signing out discards ${pluralize(drafts, "draft")}.`)) return;
  dropAllDrafts();
  sessionStorage.clear();
  signOut();
}

function open(who) {
  const names = who === "operator" ? ["network", "queries"] : who === "monitor" ? ["network"] : ["queries"];
  let hasQueries = false;
  const show = () => {
    const shown = names.find((name) => location.hash === `#${name}`) ?? names[0];
    for (const link of document.querySelectorAll("nav a")) {
      const name = link.hash.slice(1);
      link.hidden = !names.includes(name);
      link.ariaCurrent = name === shown ? "page" : null;
      find(link.hash).hidden = name !== shown;
    }
    if (shown === "queries" && !hasQueries) {
      hasQueries = true;
      startQueries();
      startSubscriptions("#queries", () => scoped("subscriptions"));
    }
    scrollTo(0, 0);
  };
  find("nav").hidden = false;
  find("#subject").textContent = who;
  find("#sign-out").addEventListener("click", leave);
  addEventListener("hashchange", show);
  show();
  if (names.includes("network")) startNetwork();
  if (who === "operator") startSubscriptions("#network", () => "tenants/subscriptions");
}

takeToken();
addEventListener("hashchange", () => takeToken() && location.reload());
if (!subject()) askForToken();
else if (String(subject()).startsWith("source:")) signOut("That is a source's token, which is for writing. Paste a tenant's or the operator's.");
else open(subject());
