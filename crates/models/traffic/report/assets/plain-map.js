// A still map of links and zones, which can be dragged and zoomed.
"use strict";

class PlainMap {
  /** Each of the `lines` begins with its ends' coordinates, and `names` are those of the streets. `draw` gets the map. */
  constructor(parent, { lines, names }, [ramp, low, high], draw) {
    const canvas = parent.appendChild(element("canvas"));
    Object.assign(this, { canvas, lines, names, draw, zoom: 1 });
    Object.assign(canvas.style, { display: "block", width: "100%", height: "620px", cursor: "grab" });
    const legend = parent.appendChild(element("div"));
    ramp.showLegend(legend, low, high);
    Object.assign(legend.style, { display: "flex", gap: "8px", alignItems: "center" });
    Object.assign(legend.children[1].style, { width: "140px", height: "8px" });
    legend.lastChild.style.marginRight = "auto";
    legend.append(...[["+", 2], ["−", 0.5]].map(([label, factor]) => Object.assign(element("button", label), { onclick: () => this.look(this.middle, this.zoom * factor) })));
    const bounds = [0, 1].map((axis) =>
      lines.reduce(([least, most], line) => [Math.min(least, line[axis], line[axis + 2]), Math.max(most, line[axis], line[axis + 2])], [Infinity, -Infinity]),
    );
    [this.middle, this.size] = [bounds.map(([least, most]) => (least + most) / 2), bounds.map(([least, most]) => most - least || 1)];
    canvas.onpointermove = ({ buttons, movementX, movementY }) =>
      buttons && this.look([this.middle[0] - movementX / this.scale, this.middle[1] + movementY / this.scale], this.zoom);
    new ResizeObserver(() => this.look(this.middle, this.zoom)).observe(canvas);
  }

  look(middle, zoom) {
    const { clientWidth: width, clientHeight: height } = this.canvas;
    Object.assign(this, { middle, width, height, zoom: Math.max(zoom, 1), context: freshContext(this.canvas) });
    this.scale = this.zoom * Math.min((width - 30) / this.size[0], (height - 30) / this.size[1]);
    this.draw(this);
    drawStreetNames(this.context, this.names, (at) => this.place(at), ["#46556a", "#ffffffd0"]);
    if (!this.visited) return;
    Object.assign(this.context, { strokeStyle: "#17212e", lineWidth: 2 });
    this.context.stroke(this.circle(this.visited, 18));
  }

  /** Rings a place, and comes near enough to tell it from its neighbours. */
  visit(at) {
    this.look((this.visited = at), Math.max(this.zoom, Math.sqrt(this.lines.length) / 20));
    this.canvas.scrollIntoView({ block: "nearest" });
  }

  place([x, y]) {
    return [this.width / 2 + (x - this.middle[0]) * this.scale, this.height / 2 - (y - this.middle[1]) * this.scale];
  }

  circle(at, radius) {
    const path = new Path2D();
    path.arc(...this.place(at), radius, 0, 2 * Math.PI);
    return path;
  }

  /** `looks` gives a line's colour and width. Each is drawn a little to its right, so that both directions show. */
  drawLines(looks) {
    for (const [line, [colour, width]] of this.lines.map((line) => [line, looks(line)]).sort((one, other) => one[1][1] - other[1][1])) {
      const [[x, y], [toX, toY]] = [this.place(line), this.place(line.slice(2))];
      const aside = width / 2 / (Math.hypot(toX - x, toY - y) || 1);
      Object.assign(this.context, { strokeStyle: `rgb(${colour})`, lineWidth: width });
      this.context.stroke(new Path2D(`M${x - (toY - y) * aside} ${y + (toX - x) * aside} l${toX - x} ${toY - y}`));
    }
  }
}
