// The names of streets on a map, from the places that street_names.rs offers.
"use strict";

/** A map has room for one name in so many square pixels. */
const PIXELS_FOR_A_NAME = 24_000;
/** A name follows the links that lie within so many pixels of it. */
const NAME_REACH = 45;
const NAME_OFFSET = 10;

/** `place` takes a point to the canvas. The greatest streets come first, and no name covers another. */
function drawStreetNames(context, streets, place, [ink, paper]) {
  const [width, height, taken] = [context.canvas.clientWidth, context.canvas.clientHeight, []];
  let room = Math.ceil((width * height) / PIXELS_FOR_A_NAME);
  context.save();
  Object.assign(context, { font: "500 11px Inter, system-ui, sans-serif", textAlign: "center", textBaseline: "middle" });
  Object.assign(context, { fillStyle: ink, strokeStyle: paper, lineWidth: 3, lineJoin: "round" });
  const isInView = ([x, y]) => x > 5 && y > 5 && x < width - 5 && y < height - 5;
  const isFree = (point) => isInView(point) && taken.every((other) => apart(point, other) > 17);
  for (const [name, ends] of streets) {
    if (!room) break;
    const links = ends.map((both) => onCanvas(both.map(place))).filter(({ at }) => isInView(at));
    const length = context.measureText(name).width;
    // A street that is drawn shorter than its name waits for a nearer view.
    if (sum(links, (link) => link.length) < length / 3) continue;
    const middle = [0, 1].map((axis) => sum(links, ({ at }) => at[axis]) / links.length);
    for (const { at } of links.sort((one, other) => apart(one.at, middle) - apart(other.at, middle))) {
      const angle = courseNear(at, links);
      const steps = Math.ceil(length / 10);
      const along = Array.from({ length: steps + 1 }, (_, step) => length * (step / steps - 0.5));
      // It stands beside its street, so that the street's colour shows.
      const points = (y) => along.map((x) => [at[0] + x * Math.cos(angle) - y * Math.sin(angle), at[1] + x * Math.sin(angle) + y * Math.cos(angle)]);
      const aside = [-NAME_OFFSET, NAME_OFFSET].find((y) => points(y).every(isFree));
      if (!aside) continue;
      taken.push(...points(aside));
      context.save();
      context.translate(...at);
      context.rotate(angle);
      context.strokeText(name, 0, aside);
      context.fillText(name, 0, aside);
      context.restore();
      room--;
      break;
    }
  }
  context.restore();
}

const apart = (one, other) => Math.hypot(one[0] - other[0], one[1] - other[1]);

function onCanvas([from, to]) {
  return { at: [(from[0] + to[0]) / 2, (from[1] + to[1]) / 2], length: apart(from, to), angle: Math.atan2(to[1] - from[1], to[0] - from[0]) };
}

/** Angles are doubled, so that a link and its way back agree, and text is never upside down. */
function courseNear(at, links) {
  const near = links.filter((link) => apart(link.at, at) < NAME_REACH);
  return Math.atan2(...[Math.sin, Math.cos].map((part) => sum(near, ({ length, angle }) => length * part(2 * angle)))) / 2;
}
