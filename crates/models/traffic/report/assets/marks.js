// The two ways to draw a network: a line for each link, or a grid of cells. A view says how each mark looks:
// `{ramp, value(mark), weight(mark), urgency(value)}`, with values and weights from 0 to 1, and null for no traffic.
// A view may give the colour of that as `blank`.
"use strict";

/** The inverse of `packed` in map.rs. */
function unpack(base64) {
  const bytes = atob(base64);
  let at = 0;
  const next = () => {
    for (let number = 0, unit = 1; ; unit *= 128) {
      const byte = bytes.charCodeAt(at++);
      number += (byte & 127) * unit;
      if (byte < 128) return number;
    }
  };
  return new Uint32Array(next()).map(next);
}

class Lines {
  static WIDTHS = 6;
  note = "Wider lines carry more vehicles.";

  constructor({ ids, streets, points }) {
    const numbers = unpack(points);
    let at = 0;
    this.courses = ids.map(() => numbers.subarray(at + 1, (at += 1 + 2 * numbers[at])));
    this.ids = ids;
    this.streets = streets;
    this.count = ids.length;
    this.sorted = [0, 1].map((axis) => Uint32Array.from(this.courses, (course) => course[axis]).sort());
    const lengths = Float64Array.from(this.courses, (_, mark) => this.length(mark)).sort();
    this.typicalLength = lengths[this.count >> 1];
  }

  name(mark) {
    return `${this.streets[mark] ? `${this.streets[mark]}, link` : "Link"} ${this.ids[mark]}`;
  }

  /** From end to end. */
  length(mark) {
    const course = this.courses[mark];
    return Math.hypot(course[0] - course.at(-2), course[1] - course.at(-1));
  }

  outline(path, mark, camera) {
    this.trace(path, this.courses[mark], camera, 0);
  }

  /** The lowest and highest on each axis, leaving out a few links that lie far from the rest. */
  extent() {
    return this.sorted.map((sorted) => {
      const [low, high] = [0.02, 0.98].map((share) => sorted[Math.floor(share * (sorted.length - 1))]);
      return [Math.max(sorted[0], low - (high - low) / 8), Math.min(sorted.at(-1), high + (high - low) / 8)];
    });
  }

  /** Lines that look alike are stroked together, and the urgent ones last. */
  draw(context, camera, view) {
    const groups = new Map();
    const thinnest = clamp(90 * Math.sqrt(camera.zoom / this.count), 0.45, 0.9);
    const thickest = clamp(this.typicalLength * camera.scale * 0.2, 2.6, 4.5);
    this.courses.forEach((course, mark) => {
      const value = view.value(mark);
      const [step, level] =
        value == null ? [-1, 0] : [Ramp.step(value), Math.round(view.weight(mark) * Lines.WIDTHS)];
      const key = step * (Lines.WIDTHS + 1) + level;
      if (!groups.has(key)) {
        const width = thinnest + (level / Lines.WIDTHS) * (thickest - thinnest);
        groups.set(key, { path: new Path2D(), width, value: value == null ? null : step / Ramp.STEPS });
      }
      const { path, width } = groups.get(key);
      this.trace(path, course, camera, width / 2);
    });
    const order = ({ value, width }) => (value == null ? -1 : view.urgency(value) + width / 1000);
    context.lineCap = context.lineJoin = "round";
    for (const { path, width, value } of [...groups.values()].sort(
      (one, other) => order(one) - order(other),
    )) {
      context.strokeStyle = value == null ? (view.blank ?? "#243143") : `rgb(${view.ramp.at(value)})`;
      context.lineWidth = width;
      context.stroke(path);
    }
  }

  /** A link is shifted to its right, so that both directions of a road show. */
  trace(path, course, camera, shift) {
    const [east, north] = [course.at(-2) - course[0], course.at(-1) - course[1]];
    const unit = shift / (Math.hypot(east, north) || 1);
    for (let at = 0; at < course.length; at += 2) {
      path[at ? "lineTo" : "moveTo"](
        camera.x(course[at]) + north * unit,
        camera.y(course[at + 1]) + east * unit,
      );
    }
  }

  /** Of a road's two directions, this is the one on whose right the point lies. */
  markAt([x, y], reach) {
    let nearest = null;
    this.courses.forEach((course, mark) => {
      for (let at = 0; at + 2 < course.length; at += 2) {
        const [east, north] = [course[at + 2] - course[at], course[at + 3] - course[at + 1]];
        const [dx, dy] = [x - course[at], y - course[at + 1]];
        const along = clamp((dx * east + dy * north) / (east * east + north * north || 1), 0, 1);
        const distance =
          Math.hypot(dx - along * east, dy - along * north) * (dx * north > dy * east ? 1 : 1.01);
        if (distance < reach) [nearest, reach] = [mark, distance];
      }
    });
    return nearest;
  }
}

class Cells {
  note = "Each cell sums the links that end in it.";

  constructor({ columns, rows, side, size }) {
    Object.assign(this, { columns, rows, side, size, count: columns * rows });
  }

  name() {
    return "The links in this cell";
  }

  /** A cell shows no link's course, so it has nothing to outline. */
  length() {
    return 0;
  }

  outline() {}

  extent() {
    return this.size.map((length) => [0, length]);
  }

  draw(context, camera, view) {
    const { columns, rows, side } = this;
    const image = new ImageData(columns, rows);
    for (let mark = 0; mark < this.count; mark++) {
      const value = view.value(mark);
      if (value == null) continue;
      const pixel = 4 * ((rows - 1 - Math.floor(mark / columns)) * columns + (mark % columns));
      image.data.set(view.ramp.at(value), pixel);
      image.data[pixel + 3] = 255 * clamp(0.35 + view.weight(mark) + view.urgency(value), 0, 1);
    }
    const picture = new OffscreenCanvas(columns, rows);
    picture.getContext("2d").putImageData(image, 0, 0);
    context.imageSmoothingEnabled = side * camera.scale < 4;
    const [width, height] = [columns, rows].map((cells) => cells * side * camera.scale);
    context.fillStyle = view.blank ? `${view.blank}60` : "transparent";
    context.fillRect(camera.x(0), camera.y(rows * side), width, height);
    context.drawImage(picture, camera.x(0), camera.y(rows * side), width, height);
  }

  markAt(point) {
    const [column, row] = point.map((along) => Math.floor(along / this.side));
    return column >= 0 && column < this.columns && row >= 0 && row < this.rows
      ? row * this.columns + column
      : null;
  }
}
