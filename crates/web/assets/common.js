// Building elements, writing numbers, and mixing colours.
"use strict";

const byId = (id) => document.getElementById(id);
const sum = (items, amount = (item) => item) => items.reduce((total, item) => total + amount(item), 0);
const clamp = (value, least, most) => Math.min(most, Math.max(least, value));

/** `tag` may end in classes, as in "div.card.night". Text never becomes markup. */
function element(tag, ...children) {
  const [name, ...classes] = tag.split(".");
  const made = document.createElement(name);
  made.classList.add(...classes);
  made.append(...children.filter((child) => child != null));
  return made;
}

/** What a terminal shows between backticks is set as code. */
function warningOf(text) {
  return element("p.warning", ...text.split(/`([^`]+)`/).map((part, index) => (index % 2 ? element("code", part) : part)));
}

function showHeader(title, subtitle, warnings) {
  byId("title").textContent = title;
  document.title = `${title} · Tidewarp`;
  byId("subtitle").textContent = subtitle;
  byId("warnings").append(...warnings.map(warningOf));
}

function figure(label, value, remark) {
  return element("div.card", element("small", label), element("b", value), element("small", remark ?? ""));
}

function card(parent, title, note) {
  return parent.appendChild(element("div.card", element("h3", title), element("span.note", note)));
}

/** Buttons of which one is pressed, at first the first. */
function choices(parent, labels, choose) {
  const buttons = labels.map((label) => element("button", label));
  const press = (chosen) => buttons.forEach((button, index) => (button.ariaPressed = index === chosen));
  buttons.forEach((button, index) => (button.onclick = () => (press(index), choose(index))));
  parent.replaceChildren(...buttons);
  press(0);
}

/** Shows text beside the pointer, inside the tip's parent; or hides it if there is none. */
function showTip(tip, event, text) {
  tip.hidden = !text;
  if (!text) return;
  tip.textContent = text;
  const room = tip.parentElement;
  tip.style.left = `${clamp(event.offsetX + 14, 0, room.clientWidth - tip.offsetWidth)}px`;
  tip.style.top = `${clamp(event.offsetY + 14, 0, room.clientHeight - tip.offsetHeight)}px`;
}

/** A cleared canvas, as sharp as the screen, to draw on in CSS pixels. */
function freshContext(canvas) {
  canvas.width = canvas.clientWidth * devicePixelRatio;
  canvas.height = canvas.clientHeight * devicePixelRatio;
  const context = canvas.getContext("2d");
  context.scale(devicePixelRatio, devicePixelRatio);
  return context;
}

/** Why a run can be held back, by the names that the engine gives. */
const CAUSES = {
  work: "work",
  core: "waiting for a core",
  saving: "saving",
  moving: "moving",
  network: "the network",
  gvt: "GVT",
};

const compact = new Intl.NumberFormat("en-US", { notation: "compact", maximumSignificantDigits: 3 });

const format = {
  count: (number) => Math.round(number).toLocaleString("en-US"),
  short: (number) => compact.format(number),
  /** Never rounds to all or to nothing. */
  percent(share) {
    if (share > 0 && share < 0.0001) return "<0.01%";
    if (share < 1 && share > 0.9999) return ">99.99%";
    const nearness = Math.min(share, Math.abs(1 - share));
    return `${(100 * share).toFixed(nearness === 0 || nearness >= 0.1 ? 0 : nearness >= 0.01 ? 1 : 2)}%`;
  },
  duration(ms) {
    if (ms < 90_000) return `${Number((ms / 1000).toFixed(ms < 10_000 ? 1 : 0))} s`;
    return ms < 5_400_000
      ? `${Number((ms / 60_000).toFixed(1))} min`
      : `${Number((ms / 3_600_000).toFixed(1))} h`;
  },
  hours: (ms) =>
    ms < 36_000_000 ? (ms / 3_600_000).toFixed(ms < 3_600_000 ? 2 : 1) : format.count(ms / 3_600_000),
  counted: (number, noun) => `${format.count(number)} ${noun}${number === 1 ? "" : "s"}`,
  bytes: (bytes) =>
    bytes < 2 ** 30 ? `${Math.round(bytes / 2 ** 20)} MiB` : `${(bytes / 2 ** 30).toFixed(1)} GiB`,
  clock(ms, withSeconds = Math.floor(ms / 1000) % 60 > 0) {
    const fields = [ms / 3_600_000, (ms / 60_000) % 60, (ms / 1000) % 60].slice(0, withSeconds ? 3 : 2);
    return fields.map((field) => String(Math.floor(field)).padStart(2, "0")).join(":");
  },
  virtualTime(spec, time) {
    const within = Math.min(time, spec.end);
    return spec.time_of_day ? format.clock(within, true) : format.count(within);
  },
  signed: (number, write) => (number < 0 ? "−" : "+") + write(Math.abs(number)),
};

/** Colours for the numbers from 0 to 1, through evenly spaced stops. */
class Ramp {
  static STEPS = 48;

  constructor(...stops) {
    const channels = stops.map((stop) => [1, 3, 5].map((at) => parseInt(stop.slice(at, at + 2), 16)));
    this.stops = stops;
    this.colours = Array.from({ length: Ramp.STEPS + 1 }, (_, step) => {
      const along = (step / Ramp.STEPS) * (stops.length - 1);
      const first = Math.min(Math.floor(along), stops.length - 2);
      const [from, to] = channels.slice(first);
      return from.map((channel, index) => Math.round(channel + (to[index] - channel) * (along - first)));
    });
  }

  static step(value) {
    return Math.round(clamp(value, 0, 1) * Ramp.STEPS);
  }

  /** Red, green and blue. */
  at(value) {
    return this.colours[Ramp.step(value)];
  }

  showLegend(parent, low, high) {
    const strip = element("i");
    strip.style.background = `linear-gradient(to right, ${this.stops})`;
    parent.replaceChildren(element("small", low), strip, element("small", high));
  }
}

const HEAT = new Ramp("#1b2a44", "#4a3a8f", "#a8428f", "#ee6a55", "#fbb94e", "#fdf6b2");
