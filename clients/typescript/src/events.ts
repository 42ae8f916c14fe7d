/**
 * Events that outlive their connections, whole or in parts.
 *
 * When a stream breaks, the next goes on after the last event that was whole. So none is repeated, and none is skipped.
 */

import type { Acknowledger } from "./acknowledger.js";
import { type Head, type Part, readHead, readParts, type Row, type Waiting, type WatchEvent } from "./documents.js";
import { CutwaterError, Interrupted, type Problem, Refused } from "./errors.js";
import type { Gateways } from "./gateways.js";
import { KINDS, readFragments } from "./sse.js";
import { Vector } from "./vector.js";

/** As `after`: the cursor that was last acknowledged for the queries. */
export const ACKED = "acked";

/** The codes of an `error` event after which another stream may do better. */
const TRANSIENT = ["unavailable", "token_expired"];

/** The events of a watch or a subscription. */
export interface Events<Query extends string = string> extends AsyncGenerator<WatchEvent<Query>, never> {
  /**
   * The same events in bounded memory: each one's head, and its rows as they come.
   *
   * The event is whole when its parts end. If they throw `Interrupted`, it never happened: undo what you have taken of
   * it, and ask for the next. That may be another, or a snapshot.
   */
  inParts(): AsyncGenerator<{ head: Head; parts: AsyncIterable<Part<Query>> }, never>;
}

/** Some rows of an event. */
interface Piece {
  head: Head;
  /** Those that the whole event has, even without rows. */
  queries: readonly string[];
  parts: Part[];
  isFirst: boolean;
  isLast: boolean;
}

/** `undefined` says that the event under way has been cut off. */
export type Pieces = AsyncGenerator<Piece | undefined, never>;

export function events<Query extends string>(pieces: Pieces): Events<Query> {
  return Object.assign(whole(pieces), { inParts: () => inParts(pieces) }) as Events<Query>;
}

async function* whole(pieces: Pieces): AsyncGenerator<WatchEvent, void> {
  const changes = new Map<string, { insert: Row[]; delete: Row[] }>();
  const changeOf = (query: string) => changes.get(query) ?? changes.set(query, { insert: [], delete: [] }).get(query)!;
  for await (const piece of pieces) {
    if (piece?.isFirst) piece.queries.forEach(changeOf);
    for (const part of piece?.parts ?? []) {
      const change = changeOf(part.query);
      for (const row of part.insert) change.insert.push(row);
      for (const row of part.delete) change.delete.push(row);
    }
    if (piece?.isLast) yield { ...piece.head, changes: Object.fromEntries(changes) };
    if (!piece || piece.isLast) changes.clear();
  }
}

async function* inParts(pieces: Pieces): AsyncGenerator<{ head: Head; parts: AsyncIterable<Part> }, void> {
  let current: Piece | undefined;
  async function* parts(first: Piece): AsyncGenerator<Part, void> {
    for (let piece: Piece | undefined = first; piece; piece = (await pieces.next()).value) {
      yield* piece.parts;
      if (piece.isLast) return;
      if (current !== first) throw new CutwaterError("read an event's parts before you ask for the next event");
    }
    throw new Interrupted();
  }
  for await (const piece of pieces) {
    if (!piece?.isFirst) continue;
    current = piece;
    yield { head: piece.head, parts: parts(piece) };
    current = undefined;
  }
}

/** What to follow, and from where. */
interface Following {
  target: string;
  fixed: Record<string, string>;
  start: Record<string, string>;
  queries: readonly string[];
  signal?: AbortSignal | undefined;
  onWaiting?: ((notice: Waiting) => void) | undefined;
  acknowledger?: Acknowledger;
}

/** The events of one stream after another. */
export async function* follow(gateways: Gateways, { start, signal, acknowledger, ...what }: Following): Pieces {
  let lastChange = start["after"] ?? "";
  // The caller may have applied events that were never acknowledged.
  let replay = lastChange === ACKED ? { replay: "true" } : undefined;
  for (let resumes = false; ; resumes = true) {
    const parameters = { ...what.fixed, ...start, ...replay, ...acknowledger?.parameters() };
    const path = `${what.target}?${new URLSearchParams(parameters)}`;
    const asked = performance.now();
    const onOpened = (response: Response) => acknowledger?.onOpened(response, asked);
    const accept = "text/event-stream; positions=moved";
    const stream = gateways.stream({ method: "GET", path, accept, signal, resumes }, onOpened);
    const vector = new Vector();
    let event: Pick<Piece, "head" | "queries"> | undefined;
    for await (const { kind, id, document, isLast } of readFragments(stream)) {
      signal?.throwIfAborted();
      if (KINDS.includes(kind)) {
        const isFirst = !event;
        if (!event) {
          gateways.noteEvent();
          const { moved, queries, ...head } = gateways.sightings.note(readHead(kind as Head["kind"], id, document));
          event = { head: { ...head, ...vector.complete(head, moved) }, queries: [...what.queries, ...queries] };
        }
        yield { ...event, parts: readParts(document), isFirst, isLast };
        if (!isLast) continue;
        if (kind !== "progress") lastChange = id;
        if (kind === "snapshot") replay = undefined;
        [event, start] = [undefined, { after: id, ...(kind === "progress" && { unchanged_since: lastChange }) }];
      } else if (kind === "waiting") {
        const { since_cut, ...notice } = document as Waiting & { since_cut: number };
        what.onWaiting?.({ ...notice, sinceCut: since_cut });
      } else if (!TRANSIENT.includes((document as Problem).code)) {
        throw new Refused(document as Problem);
      }
    }
    if (event) yield undefined;
  }
}
