// Making elements. Text only ever becomes text nodes, so no row or rule can become markup.

const MAX_POSITIONS = 6;

export const find = (selector) => document.querySelector(selector);

/** An attribute that is a function is a listener, as in `html("button", { click: save }, "Save")`. */
export const html = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === "function") element.addEventListener(name, value);
    else element.setAttribute(name, value);
  }
  element.append(...children.flat());
  return element;
}

/** Sets a text only if it is new, since a screen reader repeats one that is set again. */
export function say(selector, text) {
  if (find(selector).textContent !== text) find(selector).textContent = text;
}

/** Replaces an element's children only if they would look different, and keeps the focus at the same place among them. */
export function refill(element, children) {
  const old = [...element.children];
  if (old.length === children.length && children.every((child, i) => child.isEqualNode(old[i]))) return;
  const focused = old.findIndex((child) => child.contains(document.activeElement));
  element.replaceChildren(...children);
  if (focused >= 0) (children[focused]?.querySelector("button") ?? element).focus({ preventScroll: true });
}

/** Makes a list of any length one stop for Tab. The arrow keys, Home and End move among its items, which have a `tabindex` of -1. */
export function useArrowKeys(list) {
  const items = () => [...list.querySelectorAll('[tabindex="-1"]')];
  list.tabIndex = 0;
  list.addEventListener("focus", ({ relatedTarget }) => {
    if (list.matches(":focus-visible") && !list.contains(relatedTarget)) items()[0]?.focus();
  });
  list.addEventListener("keydown", (event) => {
    const all = items();
    const at = all.indexOf(event.target);
    const next = { ArrowDown: at + 1, ArrowUp: at - 1, Home: 0, End: all.length - 1 }[event.key];
    if (next === undefined) return;
    event.preventDefault();
    all[next]?.focus();
  });
}

/** The attributes of something other than a button that a click, Enter or Space activates. */
export const activated = (click, tabindex = -1) => ({
  tabindex,
  click,
  keydown: (event) => {
    if (event.key !== "Enter" && event.key !== " ") return;
    event.preventDefault();
    click();
  },
});

/** A small card with two lines, each of which has a left and a right part. */
export const tile = (state, [name, figure], [left, right], attributes = {}) =>
  html(
    "li",
    { "data-state": state, ...attributes },
    html("b", { title: name }, name),
    html("span", { class: "lag" }, figure),
    html("span", { class: "faint", title: left }, left),
    html("span", { class: "faint" }, right),
  );

export const capitalize = (text) => text.charAt(0).toUpperCase() + text.slice(1);

export const pluralize = (count, noun) => `${count.toLocaleString("en")} ${noun}${count === 1 ? "" : "s"}`;

/** The first few names, and how many more there are. */
export const listed = (names, most) =>
  names.slice(0, most).join(", ") + (names.length > most ? ` and ${names.length - most} more` : "");

export function duration(ms) {
  if (ms === null) return "–";
  if (ms < 1000) return `${ms} ms`;
  return ms < 100_000 ? `${(ms / 1000).toFixed(1)} s` : `${Math.round(ms / 60_000)} min`;
}

/** The time of day of a cut. */
export const clock = (time) => time.slice(11, 23);

export function describeCut({ cut, time, positions }) {
  const each = Object.entries(positions).map(([source, position]) => `${source}:${position}`);
  return `cut ${cut} · ${clock(time)} · ${listed(each, MAX_POSITIONS)}`;
}
