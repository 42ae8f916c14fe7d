// Showing values. Different ones look different, and none can hide in its line or reorder it.

import { html } from "./dom.js";

/** Characters without a shape of their own: controls, marks of direction, and all white space but the plain one. */
const INVISIBLE = /(?! )[\p{C}\p{Z}\p{Default_Ignorable_Code_Point}]/gu;

const escape = (unit) => `\\u${unit.charCodeAt(0).toString(16).padStart(4, "0")}`;

/** A text with those characters escaped as in JSON. */
export const visible = (text) => text.replace(INVISIBLE, (character) => character.split("").map(escape).join(""));

/** As in JSON, but with `_` for any value. */
const showValue = (value) => (typeof value === "string" ? visible(JSON.stringify(value)) : String(value ?? "_"));

/** A value that stands alone. A symbol is quoted only if it could be mistaken. */
export const showName = (value) =>
  typeof value === "string" && !/^_?$|^[" ]| $| {2}/.test(value) && visible(value) === value ? value : showValue(value);

/** The values of a row, with commas between them. */
export const drawValues = (row) =>
  row.flatMap((value, i) => [i ? ", " : "", html("bdi", { dir: "ltr" }, showValue(value))]);

/** A field for a value of a column or a parameter. */
export const drawField = ({ name, type }, attributes = {}) =>
  html("input", {
    name,
    "aria-label": name,
    placeholder: name,
    ...(type === "number" && { pattern: "-?[0-9]+", title: "a whole number" }),
    ...attributes,
  });

/** What such a field has. A symbol may be typed as it is shown, in quotes. */
export function valueOf({ value, pattern }) {
  if (pattern) return BigInt(value);
  try {
    return value.startsWith('"') ? JSON.parse(value) : value;
  } catch {
    return value;
  }
}
