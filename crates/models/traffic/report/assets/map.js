// The map, with its time slider.
"use strict";

const SLOWNESS = new Ramp("#376190", "#3a7ea8", "#4fa5a6", "#e9d85f", "#f58a3c", "#f23a4e");
const CHANGE = new Ramp("#4fd1ff", "#3083b8", "#33435a", "#cf6a3c", "#ffb04a");
/** The change in speed, in points of the free-flow speed, that gets the strongest colour. */
const STRONG_CHANGE = 40;
const WITHIN_NOISE = "#55606e";
const CHANGED = "#ff5fd2";
/** A changed link that is drawn shorter than this many pixels would be missed without a ring. */
const RING_DIAMETER = 22;
const LONGEST_SCALE_BAR = 140;
const FRAME_MS = 600;

/** Which part of the map the canvas shows. */
class Camera {
  constructor(canvas, extent) {
    Object.assign(this, { canvas, extent });
    this.home();
  }

  home() {
    this.centre = this.extent.map(([low, high]) => (low + high) / 2);
    this.zoom = 1;
  }

  /** Called before each drawing, since asking a canvas for its size is slow. */
  measure() {
    this.size = [this.canvas.clientWidth, this.canvas.clientHeight];
    const fits = this.extent.map(([low, high], axis) => (this.size[axis] - 16) / (high - low || 1));
    this.scale = this.zoom * Math.min(...fits);
  }

  x(east) {
    return this.size[0] / 2 + (east - this.centre[0]) * this.scale;
  }

  y(north) {
    return this.size[1] / 2 - (north - this.centre[1]) * this.scale;
  }

  under({ offsetX, offsetY }) {
    const [east, north] = [offsetX - this.size[0] / 2, this.size[1] / 2 - offsetY];
    return [this.centre[0] + east / this.scale, this.centre[1] + north / this.scale];
  }

  zoomBy(factor, fixed = this.centre) {
    const zoom = clamp(this.zoom * factor, 0.02, 2000);
    this.centre = this.centre.map((along, axis) => fixed[axis] + ((along - fixed[axis]) * this.zoom) / zoom);
    this.zoom = zoom;
  }
}

class CongestionMap {
  view = 0;

  /** `mornings` are the run's and then any baseline's. `pins` are places to number. A comparison gives `effects`,
   * and the links that its project has `changed`. */
  constructor({ map, periods, mornings, effects, changed = [] }, pins) {
    Object.assign(this, { map, effects, changed, periods, pins, canvas: byId("map"), slider: byId("period") });
    this.marks = map.ids ? new Lines(map) : new Cells(map);
    // The first view leaves out remote links, but never one that the project changes.
    const extent = this.marks.extent().map((ends, axis) =>
      changed.reduce(([low, high], { at }) => [Math.min(low, at[axis]), Math.max(high, at[axis])], ends),
    );
    this.camera = new Camera(this.canvas, extent);
    this.frames = mornings.map(({ flows }) => flows.map((flow) => this.decode(flow)));
    // It opens where traffic is both heavy and delayed, or where that differs most from the baseline.
    const [now, then = []] = mornings.map(({ flows }) =>
      flows.map((flow) => (flow ? flow.delay_ms * flow.vehicles : 0)),
    );
    const interest = now.map((strain, period) => Math.abs(strain - (then[period] ?? 0)));
    this.slider.max = Math.max(...mornings.map(({ flows }) => flows.findLastIndex(Boolean)));
    this.slider.value = interest.indexOf(Math.max(...interest));
    this.views = this.makeViews();
    byId("map-key").hidden = !changed.length;
    byId("map-key").style.color = CHANGED;
    this.listen();
    new ResizeObserver(() => this.draw()).observe(this.canvas);
  }

  decode(flow) {
    const [vehicles, speeds] = [new Uint32Array(this.marks.count), new Uint8Array(this.marks.count)];
    const numbers = flow ? unpack(flow.marks) : [];
    for (let mark = 0, at = 0; at < numbers.length; mark++) {
      vehicles[mark] = numbers[at++];
      if (vehicles[mark]) speeds[mark] = numbers[at++];
    }
    return { vehicles, speeds };
  }

  /** An amount that few marks pass in any period, so that one scale serves the whole run. */
  highLevel(amount) {
    const levels = this.frames[0].map((_, period) => {
      const frames = this.frames.map((frames) => frames[period]);
      const sorted = frames[0].vehicles.map((_, mark) => amount(mark, ...frames)).sort();
      return sorted[Math.floor(0.998 * (sorted.length - 1))];
    });
    return Math.max(1, ...levels);
  }

  /** Each `look` takes a period's frames, and gives what the marks draw. */
  makeViews() {
    const busy = this.highLevel((mark, { vehicles }) => vehicles[mark]);
    const weight =
      ({ vehicles }) =>
      (mark) =>
        Math.min(1, Math.sqrt(vehicles[mark] / busy));
    const speed = {
      label: "Speed",
      title: "Speed against free flow",
      ramp: SLOWNESS,
      ends: ["free flow", "standstill"],
      look: (now) => ({
        value: (mark) => (now.vehicles[mark] ? 1 - now.speeds[mark] / 100 : null),
        weight: weight(now),
        urgency: (value) => value,
      }),
    };
    const traffic = {
      label: "Traffic",
      title: "Vehicles that left links",
      ramp: HEAT,
      ends: ["none", `${format.short(busy)} or more, by square root`],
      look: (now) => ({
        value: (mark) => weight(now)(mark) || null,
        weight: weight(now),
        urgency: (value) => value,
      }),
    };
    const changes = this.effects ? [this.effectView()] : this.frames.length > 1 ? this.changeViews(weight) : [];
    return [...changes, speed, traffic];
  }

  /** The mean change in each mark's vehicles over the seeds, unless the seeds differ by as much. */
  effectView() {
    const { changes, margins } = this.effects;
    const isClear = (mark) => Math.abs(changes[mark]) > margins[mark];
    const large = changes.reduce((most, change, mark) => (isClear(mark) ? Math.max(most, Math.abs(change)) : most), 1);
    const strength = (mark) => Math.sqrt(Math.abs(changes[mark]) / large);
    return {
      label: "Effect of the project",
      title: "Traffic with the project, against the base",
      ramp: CHANGE,
      ends: [`${format.short(large)} fewer`, `${format.short(large)} more vehicles`],
      note: "Grey is within the noise.",
      isForWholeRun: true,
      describe: (mark) =>
        `${format.signed(changes[mark], format.count)} ± ${format.count(margins[mark])} vehicles` +
        (isClear(mark) ? "" : ", within the noise"),
      look: () => ({
        value: (mark) => (isClear(mark) ? 0.5 + Math.sign(changes[mark]) * (0.2 + 0.3 * strength(mark)) : null),
        weight: strength,
        urgency: (value) => 2 * Math.abs(value - 0.5),
        blank: WITHIN_NOISE,
      }),
    };
  }

  changeViews(weight) {
    const urgency = (value) => 2 * Math.abs(value - 0.5);
    const gained = (mark, now, then) => now.vehicles[mark] - then.vehicles[mark];
    const large = this.highLevel((...where) => Math.abs(gained(...where)));
    const traffic = {
      label: "Change in traffic",
      title: "Traffic against the baseline",
      ramp: CHANGE,
      ends: [`${format.short(large)} fewer`, `${format.short(large)} more vehicles`],
      look: (now, then) => ({
        value: (mark) =>
          now.vehicles[mark] || then.vehicles[mark] ? 0.5 + gained(mark, now, then) / large / 2 : null,
        weight: (mark) => Math.min(1, Math.sqrt(Math.abs(gained(mark, now, then)) / large)),
        urgency,
      }),
    };
    const slowed = (mark, now, then) => 0.5 + (then.speeds[mark] - now.speeds[mark]) / STRONG_CHANGE / 2;
    const speed = {
      label: "Change in speed",
      title: "Speed against the baseline",
      ramp: CHANGE,
      ends: [`${STRONG_CHANGE} points faster`, `${STRONG_CHANGE} points slower`],
      look: (now, then) => ({
        value: (mark) => (now.vehicles[mark] && then.vehicles[mark] ? slowed(mark, now, then) : null),
        weight: weight(now),
        urgency,
      }),
    };
    return [speed, traffic];
  }

  listen() {
    const { canvas, camera, slider } = this;
    const redrawing = (act) => (event) => (act(event), this.redraw());
    choices(
      byId("views"),
      this.views.map(({ label }) => label),
      redrawing((view) => (this.view = view)),
    );
    slider.oninput = () => this.redraw();
    byId("play").onclick = () => this.togglePlay();
    byId("zoom-in").onclick = redrawing(() => camera.zoomBy(2));
    byId("zoom-out").onclick = redrawing(() => camera.zoomBy(0.5));
    byId("zoom-home").onclick = redrawing(() => camera.home());
    canvas.onwheel = redrawing((event) => {
      event.preventDefault();
      camera.zoomBy(2 ** (-event.deltaY / 300), camera.under(event));
    });
    canvas.onpointerdown = (event) => canvas.setPointerCapture(event.pointerId);
    canvas.onpointerleave = (event) => showTip(byId("map-tip"), event, null);
    canvas.onpointermove = (event) => {
      showTip(byId("map-tip"), event, event.buttons ? null : this.describe(camera.under(event)));
      if (!event.buttons) return;
      const [east, north] = camera.centre;
      camera.centre = [east - event.movementX / camera.scale, north + event.movementY / camera.scale];
      this.redraw();
    };
  }

  togglePlay() {
    const advance = () => {
      this.slider.value = (this.slider.valueAsNumber + 1) % (Number(this.slider.max) + 1);
      this.redraw();
    };
    this.player = this.player ? clearInterval(this.player) : setInterval(advance, FRAME_MS);
    byId("play").textContent = this.player ? "Pause" : "Play";
  }

  /** Goes to a place, and to a period if one is given. */
  visit(place, period = this.slider.value) {
    Object.assign(this.camera, { centre: place, zoom: Math.max(this.camera.zoom, 6) });
    [this.slider.value, this.visited] = [period, place];
    this.canvas.scrollIntoView({ block: "nearest" });
    this.redraw();
  }

  shownFrames() {
    return this.frames.map((frames) => frames[this.slider.value]);
  }

  describe(point) {
    const mark = this.marks.markAt(point, 8 / this.camera.scale);
    if (mark == null) return null;
    const { describe } = this.views[this.view];
    if (describe) return `${this.marks.name(mark)}\n${describe(mark)}`;
    const [now, then] = this.shownFrames().map(({ vehicles, speeds }) =>
      vehicles[mark]
        ? `${format.count(vehicles[mark])} left, at ${speeds[mark]}% of free-flow speed`
        : "no vehicle left",
    );
    return `${this.marks.name(mark)}\n${now}${then ? `\nbaseline: ${then}` : ""}`;
  }

  redraw() {
    this.pending ??= requestAnimationFrame(() => this.draw());
  }

  draw() {
    this.pending = null;
    const { title, ramp, ends, look, note, isForWholeRun = false } = this.views[this.view];
    const from = this.periods.start + this.slider.value * this.periods.length;
    const to = Math.min(from + this.periods.length, this.periods.end);
    const span = isForWholeRun ? [this.periods.start, this.periods.end] : [from, to];
    byId("period-label").textContent = span.map((time) => format.clock(time)).join("–");
    this.slider.disabled = byId("play").disabled = isForWholeRun;
    byId("map-title").textContent = title;
    byId("map-note").textContent = note ?? this.marks.note;
    ramp.showLegend(byId("map-legend"), ...ends);
    const context = freshContext(this.canvas);
    this.camera.measure();
    this.outlineChanged(context);
    this.marks.draw(context, this.camera, { ramp, ...look(...this.shownFrames()) });
    this.ringChanged(context);
    drawStreetNames(context, this.map.names, ([east, north]) => [this.camera.x(east), this.camera.y(north)], ["#c9d4e2", "#0e1621"]);
    if (!isForWholeRun) this.drawPins(context);
    this.showScale();
  }

  /** Two pink lines, between which the link's own colour is then drawn. */
  outlineChanged(context) {
    const path = new Path2D();
    for (const { mark } of this.changed) this.marks.outline(path, mark, this.camera);
    context.lineCap = context.lineJoin = "round";
    for (const [strokeStyle, lineWidth] of [[CHANGED, 15], ["#0e1621", 11.5]]) {
      Object.assign(context, { strokeStyle, lineWidth }).stroke(path);
    }
  }

  /** The short links of a corridor show as one band, and their rings would hide it. */
  ringChanged(context) {
    Object.assign(context, { strokeStyle: CHANGED, lineWidth: 2.5 });
    const [reach, ringed] = [RING_DIAMETER / this.camera.scale, []];
    for (const { at } of this.changed) {
      const near = this.changed.filter((other) => apart(at, other.at) < 2 * reach);
      const isMissed = near.every((other) => apart(at, other.at) < reach / 2 && this.marks.length(other.mark) < reach);
      if (!isMissed || ringed.some((other) => apart(at, other) < reach)) continue;
      ringed.push(at);
      context.beginPath();
      context.arc(this.camera.x(at[0]), this.camera.y(at[1]), RING_DIAMETER / 2 + 2, 0, 2 * Math.PI);
      context.stroke();
    }
  }

  showScale() {
    const [bar, { kind, metres }] = [byId("map-scale"), this.map.unit];
    bar.className = `scale ${kind}`;
    if (kind === "diagram") return bar.replaceChildren("A diagram, not a map: the network has no coordinates.");
    const pixelsInAMetre = (this.camera.scale * this.map.steps_in_a_unit) / metres;
    const whole = pixelsInAMetre * DISTANCE.metres;
    const [unit, pixels] = whole <= LONGEST_SCALE_BAR ? [DISTANCE.name, whole] : [DISTANCE.part, whole / DISTANCE.parts];
    const power = 10 ** Math.floor(Math.log10(LONGEST_SCALE_BAR / pixels));
    const length = power * ([5, 2].find((step) => step * power * pixels <= LONGEST_SCALE_BAR) ?? 1);
    const text = `${length.toLocaleString("en-US")} ${length === 1 ? unit.replace(/s$/, "") : unit}`;
    bar.replaceChildren(kind === "estimated" ? `about ${text}` : text);
    bar.style.width = `${length * pixels}px`;
  }

  /** A number stands beside its place. One that would cover a worse one is left out. */
  drawPins(context) {
    const drawn = [];
    const circle = (x, y, radius) => (context.beginPath(), context.arc(x, y, radius, 0, 2 * Math.PI));
    Object.assign(context, {
      font: "600 11px Inter, system-ui, sans-serif",
      textAlign: "center",
      strokeStyle: "white",
      lineWidth: 1,
    });
    this.pins.forEach(([east, north], index) => {
      const [x, y] = [this.camera.x(east) + 15, this.camera.y(north) - 15];
      if (drawn.some(([otherX, otherY]) => Math.hypot(x - otherX, y - otherY) < 24)) return;
      drawn.push([x, y]);
      context.stroke(new Path2D(`M${x} ${y} l-14 14`));
      circle(x, y, 9);
      context.fillStyle = "white";
      context.fill();
      context.fillStyle = "#0e1621";
      context.fillText(index + 1, x, y + 4);
    });
    if (!this.visited) return;
    circle(this.camera.x(this.visited[0]), this.camera.y(this.visited[1]), 12);
    context.stroke();
  }
}
