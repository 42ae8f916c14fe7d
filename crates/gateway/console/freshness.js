// Says when a watched answer is not live. A healthy stream has an event each second, so silence means that it is held back.

import { listed, say } from "./dom.js";

const SILENT_MS = 5000;
/** An answer that advances is held back too if it is this old. That compares two hosts' clocks, so it allows for more. */
const LATE_MS = 30_000;
const MAX_SOURCES = 6;

let timer;
/** The latest event that had a cut. */
let last;

export function clearFreshness() {
  clearTimeout(timer);
  last = undefined;
  show("");
}

/** A watch begins, whose snapshot may be held back too. */
export function awaitSnapshot() {
  timer = setTimeout(showHeldBack, SILENT_MS);
}

/** Takes a snapshot, a diff or a progress event. */
export function noteEvent(event) {
  clearTimeout(timer);
  last = event;
  timer = setTimeout(showHeldBack, SILENT_MS);
  if (event.sentAt - Date.parse(event.time) > LATE_MS) showHeldBack();
  else noteStale(event);
}

/** Takes any cut's description. */
export function noteStale({ stale }) {
  show(stale?.length ? `This answer may be out of date: nothing new has come from ${listed(stale, MAX_SOURCES)}.` : "");
}

/** Takes a notice that the query waits. It lasts until the next event. */
export function noteWaiting({ detail }) {
  clearTimeout(timer);
  showHeldBack(`: ${detail}`);
}

function showHeldBack(reason = last ? ". It may lack later changes" : "") {
  const since = last ? ` since cut ${last.cut}, at ${last.time.slice(0, 19).replace("T", " ")} UTC` : "";
  show(`This answer is held back${since}${reason}.`);
}

const show = (text) => say("#answer-held", text);
