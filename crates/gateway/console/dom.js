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
