// Signing in, and which page is shown.

import { signIn, signOut, subject } from "./api.js";
import { find } from "./dom.js";
import { startNetwork } from "./network.js";
import { startQueries } from "./queries.js";
import { startSubscriptions } from "./subscriptions.js";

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
  find("#sign-in-problem").textContent = sessionStorage.token ? "that is not a token" : (sessionStorage.reason ?? "");
  sessionStorage.clear();
  find("#token").focus();
  find("#sign-in form").addEventListener("submit", (event) => {
    event.preventDefault();
    signIn(find("#token").value);
    location.reload();
  });
}

function open(who) {
  const pages = {
    ...(["operator", "monitor"].includes(who) && { network: startNetwork }),
    ...(who !== "monitor" && { queries: startQueries }),
  };
  const started = new Set();
  const show = () => {
    const names = Object.keys(pages);
    const shown = names.find((name) => location.hash === `#${name}`) ?? names[0];
    for (const link of document.querySelectorAll("nav a")) {
      const name = link.hash.slice(1);
      link.hidden = !names.includes(name);
      link.ariaCurrent = name === shown ? "page" : null;
      find(link.hash).hidden = name !== shown;
    }
    if (!started.has(shown)) {
      pages[shown]();
      if (shown === "queries") startSubscriptions("#queries", "subscriptions");
      else if (who === "operator") startSubscriptions("#network", "tenants/subscriptions");
    }
    started.add(shown);
    scrollTo(0, 0);
  };
  find("nav").hidden = false;
  find("#subject").textContent = who;
  find("#sign-out").addEventListener("click", () => signOut());
  addEventListener("hashchange", show);
  show();
}

takeToken();
addEventListener("hashchange", () => takeToken() && location.reload());
if (subject()) open(subject());
else askForToken();
