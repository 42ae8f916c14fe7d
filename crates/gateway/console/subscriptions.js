// How far the reader of each subscription has come.

import { read, sleep } from "./api.js";
import { duration, find, tile } from "./dom.js";
import { showName } from "./values.js";

const POLL_INTERVAL_MS = 1000;
/** The same as in the alert. */
const LATE_MS = 30_000;
const MAX_LISTED = 48;

/** Shows a page's card for as long as the request for `target()` lists any. Those that lag most come first. */
export async function startSubscriptions(page, target) {
  const [card, list] = [find(`${page} .subscriptions`), find(`${page} .subscriptions ul`)];
  for (; ; await sleep(POLL_INTERVAL_MS)) {
    if (document.hidden || find(page).hidden) continue;
    const asked = target();
    const all = await read(asked).catch(() => undefined);
    if (asked !== target()) continue;
    card.classList.toggle("stale", !all);
    if (!all) continue;
    card.hidden = !all.length;
    all.sort((a, b) => b.lag_ms - a.lag_ms);
    list.replaceChildren(...all.slice(0, MAX_LISTED).map(draw));
  }
}

function draw({ tenant, name, lag_ms, held, acked, lease }) {
  const reader = lease ? `lease ${lease}` : acked ? "no lease" : "never acknowledged";
  const state = held ? "waiting" : lag_ms > LATE_MS ? "stalled" : "healthy";
  return tile(state, [name, duration(lag_ms)], [held ? `holds ${held}` : reader, tenant ? showName(tenant) : "operator"]);
}
