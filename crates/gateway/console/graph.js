// Draws a network once, and then colours it with each status.

import { activated, pluralize, duration, svg } from "./dom.js";
import { BOX, layOut } from "./layout.js";

/** From the best to the worst. A box shows the worst of its members. */
const STATES = ["healthy", "degraded", "waiting", "stalled"];
const MAX_LABEL_LENGTH = 15;
const MARGIN = 8;
/** A wide graph shrinks no further than this, and then scrolls. */
const MIN_SCALE = 0.7;

export const worst = (states) => STATES.findLast((state) => states.includes(state)) ?? STATES[0];
const isLate = (part) => part.state === "waiting" || part.state === "stalled";

/** Draws into `container`, and gives a function that takes the parts by id as they now are, and the chosen ids. */
export function drawGraph(container, parts, choose) {
  if (!parts.length) {
    container.replaceChildren();
    return () => {};
  }
  const { boxes, edges, width, height } = layOut(parts);
  const drawn = [...edges.map(drawEdge), ...boxes.map((box) => drawBox(box, choose))];
  const viewBox = [-MARGIN, -MARGIN, width + 2 * MARGIN, height + 2 * MARGIN].join(" ");
  const picture = svg(
    "svg",
    { viewBox },
    drawn.map(({ element }) => element),
  );
  Object.assign(picture.style, { maxWidth: `${width * 1.25}px`, minWidth: `${width * MIN_SCALE}px` });
  container.replaceChildren(picture);
  return (now, chosen) => drawn.forEach(({ update }) => update(now, chosen));
}

function drawEdge({ links, path }) {
  const steps = path.slice(1).map(({ x, y, members }, i) => {
    const middle = (path[i].x + BOX.width + x) / 2;
    return `C${middle},${path[i].y} ${middle},${y} ${x},${y}${members ? "" : ` h${BOX.width}`}`;
  });
  const element = svg("path", { class: "edge", d: `M${path[0].x + BOX.width},${path[0].y} ${steps.join(" ")}` });
  const update = (now, chosen) => {
    element.dataset.state = worst(
      links
        .map(({ from }) => now.get(from))
        .filter(isLate)
        .map(({ state }) => state),
    );
    element.classList.toggle(
      "chosen",
      links.some(({ from, to }) => chosen.has(from) || chosen.has(to)),
    );
  };
  return { element, update };
}

function drawBox({ members, label, x, y, height }, choose) {
  const [{ kind }] = members;
  const ids = members.map(({ id }) => id);
  const lag = svg("text", { class: "lag", x: BOX.width - BOX.padding, y: 44 });
  const marks = members.length > 1 ? members.map((member, i) => drawSquare(member, i, choose)) : drawCopies(members[0]);
  const shortened = label.length > MAX_LABEL_LENGTH ? `${label.slice(0, MAX_LABEL_LENGTH - 1)}…` : label;
  const element = svg(
    "g",
    {
      class: `box ${kind}`,
      "data-name": label,
      transform: `translate(${x} ${y - height / 2})`,
      role: "button",
      ...activated(() => choose(label, ids), 0),
    },
    svg("title", {}, label),
    svg("rect", { class: "frame", width: BOX.width, height, rx: kind === "program" ? 5 : 14 }),
    svg("text", { class: "name", x: BOX.padding, y: 24 }, shortened),
    svg("text", { class: "kind", x: BOX.padding, y: 44 }, members.length > 1 ? pluralize(members.length, kind) : kind),
    lag,
    marks.map((mark) => mark.element),
  );
  const update = (now, chosen) => {
    const current = ids.map((id) => now.get(id));
    const lags = current.map((part) => part.lag_ms);
    element.dataset.state = worst(current.map(({ state }) => state));
    element.classList.toggle(
      "chosen",
      ids.some((id) => chosen.has(id)),
    );
    element.classList.toggle(
      "rebuilt",
      current.some(({ isRebuilt }) => isRebuilt),
    );
    lag.textContent = kind === "source" ? "" : duration(lags.includes(null) ? null : Math.max(...lags));
    marks.forEach((mark) => mark.update(now, chosen));
  };
  return { element, update };
}

/** A dot for each copy of a program, or each replica of a source. */
function drawCopies({ id, nodes }) {
  return nodes.map(({ name }, i) => {
    const cx = BOX.width - BOX.padding - 3 - 9 * (nodes.length - 1 - i);
    const element = svg("circle", { class: "mark", cx, cy: 10, r: 3 }, svg("title", {}, name));
    return { element, update: (now) => (element.dataset.state = now.get(id).nodes[i].state) };
  });
}

/** One member of a group. */
function drawSquare({ id, name }, i, choose) {
  const x = BOX.padding + (i % BOX.squaresAcross) * BOX.square;
  const y = BOX.height - 5 + Math.floor(i / BOX.squaresAcross) * BOX.square;
  const click = (event) => {
    event.stopPropagation();
    choose(name, [id]);
  };
  const size = BOX.square - 2;
  const element = svg("rect", { class: "mark", x, y, width: size, height: size, rx: 2, click }, svg("title", {}, name));
  const update = (now, chosen) => {
    element.dataset.state = now.get(id).state;
    element.classList.toggle("chosen", chosen.size === 1 && chosen.has(id));
  };
  return { element, update };
}
