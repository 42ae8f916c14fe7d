// Rules that are not registered. The browser keeps them for their subject, through reloads and new tokens, until it signs out.

import { subject, viewed } from "./api.js";

/** Each has an item of its own, so that two tabs overwrite nothing of each other's. */
const prefix = () => `draft ${JSON.stringify(subject())} `;

const ownKeys = () => Object.keys(localStorage).filter((key) => key.startsWith(prefix()));

/** Those for the tenant that is shown, the latest first. Each has a `key`, a `name` and a `text`. */
export const listDrafts = () =>
  ownKeys()
    .sort()
    .reverse()
    .map((key) => ({ key, ...JSON.parse(localStorage[key]) }))
    .filter(({ tenant }) => tenant === viewed.tenant);

/** Without a `key`, it is a new one. Gives its key. */
export function saveDraft({ key = `${prefix()}${Date.now()} ${Math.random()}`, name, text }) {
  localStorage[key] = JSON.stringify({ name, text, ...viewed });
  return key;
}

export const dropDraft = (key) => localStorage.removeItem(key);

export const countDrafts = () => ownKeys().length;

export const dropAllDrafts = () => ownKeys().forEach(dropDraft);
