/**
 * Server-sent events, as a gateway writes them, in bounded memory. `EventSource` will not do, as it cannot send a token.
 *
 * In a large event, a line that ends with `]` ends with a row. The text up to such a line is closed and parsed, and the
 * rest is opened again, so each *fragment* is JSON of its own. A `null` in place of a row marks the list that was divided.
 */

import { nextTask, parseAtOnce } from "./json.js";

/** Those that have `changes`. */
export const KINDS = ["snapshot", "diff", "progress"];
/** An event is divided once so many characters of it have come. No timer runs while a fragment is parsed. */
const FRAGMENT_LENGTH = 1 << 16;

/** Only an event's first has more than `changes`. If its last does not come, the event never happened. */
export interface Fragment {
  kind: string;
  id: string;
  document: unknown;
  isLast: boolean;
}

/** The fragments of a text that comes in pieces. */
export async function* readFragments(pieces: AsyncIterable<string>): AsyncGenerator<Fragment, void> {
  let [unfinished, kind, id, text] = ["", "", "", ""];
  for await (const piece of pieces) {
    const lines = piece.split("\n");
    lines[0] = unfinished + lines[0];
    unfinished = lines.pop() ?? "";
    for (const line of lines) {
      if (line.startsWith("data:")) {
        if (text.length >= FRAGMENT_LENGTH && text.endsWith("]") && KINDS.includes(kind)) {
          const document = parseAtOnce(`${text},null]}}}`);
          text = unmark(document);
          yield { kind, id, document, isLast: false };
          await nextTask();
        }
        text += line.slice("data:".length);
      } else if (line.startsWith("event:")) {
        kind = line.slice("event:".length).trim();
      } else if (line.startsWith("id:")) {
        id = line.slice("id:".length).trim();
      } else if (line === "" && text) {
        if ([...KINDS, "waiting", "error"].includes(kind)) {
          const document = parseAtOnce(text);
          unmark(document);
          yield { kind, id, document, isLast: true };
        }
        [kind, id, text] = ["", "", ""];
      }
    }
  }
}

/** Takes the marks out, and gives the text that opens the divided list again. */
function unmark(document: unknown): string {
  const { changes = {} } = document as { changes?: Record<string, Record<string, unknown[]>> };
  let opening = "";
  for (const [query, change] of Object.entries(changes)) {
    for (const [sign, rows] of Object.entries(change)) {
      if (rows[0] === null) rows.shift();
      if (rows.at(-1) !== null) continue;
      rows.pop();
      opening = `{"changes":{${JSON.stringify(query)}:{${JSON.stringify(sign)}:[null`;
    }
  }
  return opening;
}
