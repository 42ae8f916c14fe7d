// How far the reader of each subscription has come.

import { read, sleep } from "./api.js";
import { duration, find, html } from "./dom.js";

const POLL_INTERVAL_MS = 1000;
/** The same as in the alert. */
const LATE_MS = 30_000;
const MAX_LISTED = 48;

/** Shows a page's card for as long as the path lists any. Those that lag most come first. */
export async function startSubscriptions(page, path) {
  const [card, list] = [find(`${page} .subscriptions`), find(`${page} .subscriptions ul`)];
  for (; ; await sleep(POLL_INTERVAL_MS)) {
    if (document.hidden || find(page).hidden) continue;
    const all = await read(path).catch(() => undefined);
    card.classList.toggle("stale", !all);
    if (!all) continue;
    card.hidden = !all.length;
    all.sort((a, b) => b.lag_ms - a.lag_ms);
    list.replaceChildren(...all.slice(0, MAX_LISTED).map(draw));
  }
}

function draw({ tenant, name, lag_ms, held, acked, lease }) {
  const reader = lease ? `lease ${lease}` : acked ? "no lease" : "never acknowledged";
  return html(
    "li",
    { "data-state": held ? "waiting" : lag_ms > LATE_MS ? "stalled" : "healthy" },
    html("b", {}, name),
    html("span", { class: "lag" }, duration(lag_ms)),
    html("span", { class: "faint" }, held ? `holds ${held}` : reader),
    html("span", { class: "faint" }, tenant ?? "operator"),
  );
}
