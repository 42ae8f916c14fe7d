// The editor: a plain text area with clear letters, over a copy of its text that has colours and the marks of errors.

import { find, html } from "./dom.js";

const TOKEN =
  /(?<comment>\/\/.*)|(?<value>"(?:[^"\\]|\\.)*"?|\d+)|(?<directive>\.[a-z]+\b)|(?<relation>\w+(?=\())|\w+|./gsu;

export const rules = () => find("#rules").value;

export function startEditor(submit) {
  find("#rules").addEventListener("input", () => markErrors([]));
  find("#rules").addEventListener("keydown", ({ key, ctrlKey, metaKey }) => {
    if (key === "Enter" && (ctrlKey || metaKey)) submit();
  });
}

export function setRules(text) {
  find("#rules").value = text;
  markErrors([]);
}

/** Underlines the token at each error's line and column, and puts its message at the end of the line. */
export function markErrors(errors) {
  const draw = (text, i) =>
    paintLine(
      text,
      errors.filter(({ line }) => line === i + 1),
    );
  find("#painted").replaceChildren(...rules().split("\n").map(draw));
  find("#painted mark")?.scrollIntoView({ block: "nearest", inline: "nearest" });
}

/** The tokens of a line of rules, in colour. */
export function paint(text, errors = []) {
  let next = 1;
  return [...text.matchAll(TOKEN)].map(({ 0: token, groups }) => {
    const first = next;
    next += [...token].length;
    const tag = errors.some(({ column }) => first <= column && column < next) ? "mark" : "span";
    return html(tag, { class: Object.keys(groups).find((kind) => groups[kind]) ?? "" }, token);
  });
}

function paintLine(text, errors) {
  const message = errors.slice(0, 1).map(({ message }) => html("em", {}, message));
  return html("div", { class: errors.length ? "wrong" : "" }, paint(text, errors), message);
}
