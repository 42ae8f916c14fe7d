// The operator's choice of whose queries are shown.

import { request, viewed } from "./api.js";
import { find, html } from "./dom.js";
import { showName } from "./values.js";

/** There may be a million queries, so the tenants are taken from so many characters of their list. Others can be typed in. */
const MAX_LISTING = 4 << 20;
const MAX_TENANTS = 1000;
/** Within a query's text the quotes are escaped, so this matches only members. */
const TENANT = /\{"tenant":("(?:[^"\\]|\\.)*")/g;

export function startTenants(changed) {
  const select = find("#tenant");
  const other = select.lastElementChild;
  const offer = (tenant) => {
    const isOffered = [...select.options].some(({ value }) => value === tenant);
    if (!isOffered) other.before(html("option", { value: tenant }, showName(tenant)));
  };
  const show = () => {
    offer(viewed.tenant ?? "");
    select.value = viewed.tenant ?? "";
  };
  // If that fails, the page says so for the queries too, and the next focus tries again.
  const refresh = () => listTenants().then((tenants) => tenants.forEach(offer), console.warn);
  select.addEventListener("focus", refresh);
  select.addEventListener("change", () => {
    const tenant = other.selected ? prompt("The tenant's name") : select.value;
    if (tenant !== null) viewed.tenant = tenant || undefined;
    show();
    if (tenant !== null) changed();
  });
  find("#tenants").hidden = false;
  show();
  refresh();
}

async function listTenants() {
  const response = await request("GET", "tenants/queries");
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  let text = "";
  for (let chunk; text.length < MAX_LISTING && !(chunk = await reader.read()).done;) text += chunk.value;
  await reader.cancel();
  return [...new Set(Array.from(text.matchAll(TENANT), ([, name]) => JSON.parse(name)))].slice(0, MAX_TENANTS);
}
