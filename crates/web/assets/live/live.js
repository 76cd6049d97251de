// Polls the agent that served the page, and shows what it says.
"use strict";

const POLL_MS = 500;
const PATIENCE_MS = 4000;
/** Rates are taken over this long, since the pace changes through a run. */
const RATE_SPAN_MS = 4000;
/** How much of a tile's earlier load still counts after each poll. */
const LOAD_MEMORY = 0.6;
const MOST_SAMPLES = 2400;
/** Whether a command serves the page, and not an agent. */
const IS_RELAYED = JSON.parse(byId("data").textContent);

class Refusal extends Error {
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

async function ask(path) {
  const headers = { Authorization: `Bearer ${sessionStorage.token}` };
  const response = await fetch(path, {
    headers,
    cache: "no-store",
    signal: AbortSignal.timeout(PATIENCE_MS),
  });
  const body = await response.json();
  if (!response.ok) throw new Refusal(response.status, body.error);
  return body;
}

/** The coordinator has nothing to show of a run that has not begun, or that another has followed. */
const unlessAbsent = (asking) =>
  asking.catch((error) => (error.status === 404 ? null : Promise.reject(error)));

class Dashboard {
  samples = [];
  /** A new coordinator knows nothing of the old one's, so the page keeps all that it has seen. */
  incidents = new Map();
  /** By address, so that a machine keeps its colour when a failure renumbers it. */
  hues = new Map();
  ownerColouring = 0;

  constructor(status) {
    this.run = status.run;
    this.opened = performance.now();
    const [side, charts] = [byId("side"), byId("charts")];
    [side, charts].forEach((holder) => holder.replaceChildren());
    document.querySelector("main").hidden = false;
    this.machines = machinesChart(
      card(
        side,
        "Committed against undone work",
        "Events a second on each machine, over the last few seconds",
      ),
      (index) => (index < this.samples.at(-1)?.overview.machines.length ? String(index) : null),
    );
    this.log = card(side, "Failures and recoveries", "Newest first, by time since the run was submitted");
    this.log = this.log.appendChild(element("ul.log"));
    const overTime = (title, note, options) =>
      chart(card(charts, title, `${note}, since this page was opened`), { x: AXES.seconds, ...options });
    const gvts = [
      { label: "live", colour: "#7db2df" },
      { label: "published", colour: COLOURS.blue },
    ];
    this.gvts = overTime("GVT", "Simulated time reached", { series: gvts, ...virtualTimeAxis(status) });
    this.work = overTime("Work", "Events a second", { series: WORK_SERIES, y: AXES.amount });
    const moved = [{ label: "LPs moved", colour: COLOURS.green, filled: true }];
    this.moves = overTime("Migration", "LPs moved a second", { series: moved, y: AXES.amount });
    choices(byId("owner-choices"), ["Machine", "Worker", "Moves"], (chosen) => {
      this.ownerColouring = chosen;
      if (this.tiles) this.paintOwners();
    });
  }

  show(status, overview, tiles) {
    const state = { queued: "Queued", running: "Running", finished: "Finished", stopped: "Stopped" }[status.state];
    byId("state").textContent = state;
    byId("subtitle").textContent = `run ${status.run}`;
    const time = (value) => format.virtualTime(status, value);
    const share = (value) => clamp((value - status.start) / (status.end - status.start), 0, 1);
    const gvt = Math.max(status.published_gvt, status.state === "running" ? (overview?.gvt ?? 0) : 0);
    [byId("start").textContent, byId("end").textContent] = [time(status.start), time(status.end)];
    byId("reached").style.width = `${100 * share(gvt)}%`;
    byId("published").style.width = `${100 * share(status.published_gvt)}%`;
    document.title = `${Math.floor(100 * share(gvt))}% · ${state} · Tidewarp`;

    const pace = overview && this.record(status, overview);
    const isMoving = status.state === "running" && pace?.gvt > 0;
    const rows = sum(status.tables, (table) => table.rows);
    const figures = [
      figure("Progress", `${Math.floor(100 * share(gvt))}%`, `live GVT ${time(gvt)}`),
      figure(
        "Time left",
        isMoving ? format.duration((1000 * (status.end - gvt)) / pace.gvt) : "–",
        "at the present pace",
      ),
      figure("Published GVT", status.catching_up ? "catching up" : time(status.published_gvt), `${format.short(rows)} rows saved`),
    ];
    if (overview?.holder && status.state === "running") {
      const { machine, cause, share } = overview.holder;
      figures.push(figure("Held back by", machine, `${CAUSES[cause]}, ${format.percent(share)} of the time`));
      figures.at(-1).classList.add("long");
    }
    byId("figures").replaceChildren(...figures, ...(overview ? this.engineFigures(overview, pace) : []));
    if (!overview) return;
    this.showIncidents(overview);
    this.showCharts(status, pace);
    if (tiles) this.showTiles(tiles, overview);
  }

  engineFigures({ statistics, events_committed }, { committed, undone }) {
    const { workers, machines, recoveries, checkpoints } = statistics;
    const executed = committed + undone;
    return [
      figure(
        "Events a second",
        format.short(committed),
        `${format.short(events_committed)} committed in all`,
      ),
      figure("Efficiency", executed ? format.percent(committed / executed) : "–", "of recent work, kept"),
      figure("Workers", format.count(workers), `on ${format.counted(machines, "machine")}`),
      figure("Recoveries", format.count(recoveries), format.counted(checkpoints, "checkpoint")),
    ];
  }

  /** Adds a sample, and returns the recent amounts a second. An epoch counts from zero, so none spans two. */
  record(status, overview) {
    const latest = { ms: performance.now() - this.opened, overview, published: status.published_gvt };
    const isRecent = (sample) =>
      sample.overview.epoch === overview.epoch && latest.ms - sample.ms <= RATE_SPAN_MS;
    const earlier = this.samples.find(isRecent) ?? latest;
    const rate = (amount) =>
      Math.max(0, 1000 * (amount(overview) - amount(earlier.overview))) / (latest.ms - earlier.ms || 1);
    const machines = overview.machines.map((_, index) => ({
      committed: rate(({ machines }) => machines[index].events_committed),
      undone: rate(({ machines }) => machines[index].events_undone),
    }));
    latest.pace = {
      gvt: rate(({ gvt }) => gvt),
      moved: rate(({ statistics }) => statistics.counters.lps_migrated),
      committed: sum(machines, ({ committed }) => committed),
      undone: sum(machines, ({ undone }) => undone),
    };
    latest.isMeasured = earlier !== latest;
    this.samples.push(latest);
    if (this.samples.length > MOST_SAMPLES) this.samples = this.samples.filter((_, index) => index % 2 === 0);
    return { ...latest.pace, machines };
  }

  showCharts(status, pace) {
    const column = (amount) => this.samples.map(amount);
    const rates = (name) => column((sample) => (sample.isMeasured ? sample.pace[name] : null));
    const seconds = column(({ ms }) => ms / 1000);
    const gvts = [({ overview }) => overview.gvt, ({ published }) => published];
    this.gvts.setData([seconds, ...gvts.map((gvt) => column((sample) => Math.min(gvt(sample), status.end)))]);
    this.work.setData([seconds, rates("committed"), rates("undone")]);
    this.moves.setData([seconds, rates("moved")]);
    this.machines(pace.machines);
  }

  showIncidents({ incidents }) {
    const known = this.incidents.size;
    incidents.forEach((incident) => this.incidents.set(JSON.stringify(incident), incident));
    if (this.incidents.size === known) return;
    const line = ({ wall_ms, text }) =>
      element("li", element("small", `${(wall_ms / 1000).toFixed(1)} s`), text);
    this.log.replaceChildren(...[...this.incidents.values()].reverse().map(line));
  }

  showTiles(tiles, { machines, epoch }) {
    const { positions, owners } = tiles;
    // One measurement of a large city may hold few events, or none, and alone would flicker.
    const loads = tiles.loads.map((load, tile) => load + LOAD_MEMORY * (this.tiles?.loads[tile] ?? 0));
    this.map ??= new TileMap(positions, owners.length);
    this.movedAt ??= new Float64Array(owners.length).fill(-Infinity);
    // Each epoch numbers its workers afresh.
    const before = epoch === this.tiles?.epoch ? this.tiles.owners : [];
    before.forEach((owner, tile) => owner !== owners[tile] && (this.movedAt[tile] = performance.now()));
    this.tiles = { owners, loads, epoch };
    machines.forEach(({ address }) => this.hues.has(address) || this.hues.set(address, this.hues.size));
    this.workers = machines.flatMap(({ address, workers }, machine) =>
      Array.from({ length: workers }, (_, slot) => ({
        address,
        machine,
        shade: workers > 1 ? (2 * slot) / (workers - 1) - 1 : 0,
      })),
    );
    // The scale is in multiples of the mean, since a measurement has no fixed length.
    const mean = sum(loads) / loads.length || 1;
    const top = Math.max(2, loads.reduce((most, load) => Math.max(most, load), 0) / mean);
    this.describe = (tile) => {
      const { address, machine } = this.workers[owners[tile]] ?? {};
      return `tile ${tile}: ${(loads[tile] / mean).toFixed(1)}× the mean\nworker ${owners[tile]}, machine ${machine} (${address})`;
    };
    this.map.paint(byId("load"), (tile) => HEAT.at(Math.sqrt(loads[tile] / mean / top)), this.describe);
    HEAT.showLegend(byId("load-legend"), "idle", `${format.short(top)}× the mean, by square root`);
    this.paintOwners();
  }

  paintOwners() {
    const { owners } = this.tiles;
    const age = (tile) => (performance.now() - this.movedAt[tile]) / RATE_SPAN_MS;
    const byMachine = ({ address, shade } = {}) => distinctColour(this.hues.get(address), shade);
    const [colour, legend] = [
      [
        (tile) => byMachine(this.workers[owners[tile]]),
        "A hue for each machine, a shade for each of its workers",
      ],
      [(tile) => distinctColour(owners[tile], (owners[tile] % 3) - 1), "A colour for each worker"],
      [(tile) => HEAT.at(1 - age(tile)), "Bright where a tile has just changed owner"],
    ][this.ownerColouring];
    this.map.paint(byId("owner"), colour, this.describe);
    byId("owner-legend").textContent = legend;
  }
}

function warn(...parts) {
  byId("warning").hidden = !parts.length;
  byId("warning").replaceChildren(...parts);
}

function askForToken() {
  byId("state").textContent = "Sign in";
  byId("sign-in").hidden = false;
  byId("sign-in").onsubmit = (event) => {
    event.preventDefault();
    sessionStorage.token = byId("token").value.trim();
    byId("sign-in").hidden = true;
    watch();
  };
}

/** What is shown stays, marked as old, with a way to the agents that were last seen working. */
function showSilence(error, dashboard) {
  byId("state").textContent = "No answer";
  const addresses = dashboard?.samples.at(-1)?.overview.machines.map(({ address }) => address) ?? [];
  const link = (address) =>
    Object.assign(element("a", address), { href: `//${address}/live#run=${dashboard.run}` });
  const others = addresses.filter((address) => !IS_RELAYED && address !== location.host).slice(0, 3);
  const cause = error.status
    ? `The agent says: ${error.message}.`
    : IS_RELAYED
      ? "The command that served this page does not answer; `tidewarp watch` serves another."
      : "The agent does not answer; those of a local run end with it.";
  const ways = others.flatMap((address, index) => [index ? ", " : " Other agents: ", link(address)]);
  warn(cause, dashboard ? " What is shown is the last that was heard." : "", ...ways);
}

/** The runs that are running or queued, if there are any besides the one that is shown. */
function showQueue(runs, shown) {
  const unfinished = runs.filter(({ state }) => state === "running" || state === "queued");
  const link = ({ run, state }) =>
    Object.assign(element("a", `${run} (${state})`), { href: `#run=${run}`, onclick: () => fragment.set("run", run) });
  byId("queue").hidden = unfinished.every(({ run }) => run === shown);
  byId("queue").replaceChildren("On this cluster: ", ...unfinished.flatMap((run, index) => [index ? ", " : "", link(run)]));
}

/** How far the command that serves the page has come, if it makes many runs. Gives the id of its present one. */
async function showOutlook() {
  const { outlook, run } = IS_RELAYED ? await ask("/outlook") : {};
  byId("outlook").hidden = !outlook;
  if (!outlook) return undefined;
  const left = outlook.seconds_left === null ? "–" : format.duration(1000 * outlook.seconds_left);
  byId("outlook").replaceChildren(
    figure("Now at", outlook.stage, run?.[0]),
    ...outlook.figures.map(([name, value]) => figure(`Last ${name}`, value)),
    figure("Time left in all", left, "by the trend so far"),
  );
  return run?.[1];
}

/** Follows the run that the address names, or else the command's own, or else the oldest that is running, or else the cluster's latest. */
async function watch() {
  for (let dashboard; ; await new Promise((resolve) => setTimeout(resolve, POLL_MS))) {
    if (document.hidden) continue;
    try {
      // A named run may be known while the list is not.
      const runs = await (fragment.has("run") ? ask("/runs").catch(() => []) : ask("/runs"));
      const own = await showOutlook();
      const likeliest = runs.find(({ run }) => run === own) ?? runs.find(({ state }) => state === "running") ?? runs.at(-1);
      const run = fragment.get("run") ?? likeliest?.run;
      showQueue(runs, run);
      if (!run) throw new Refusal(404, "no run has been submitted yet");
      const path = `/runs/${encodeURIComponent(run)}`;
      const status = await ask(path);
      if (dashboard?.run !== status.run) dashboard = new Dashboard(status);
      else if (status.state !== "running" && byId("state").textContent.toLowerCase() === status.state)
        continue;
      const live = ["overview", "tiles"].map((name) => unlessAbsent(ask(`${path}/${name}`)));
      dashboard.show(status, ...(await Promise.all(live)));
      status.reason ? warn(status.reason) : warn();
    } catch (error) {
      if (error.status === 401) return (warn("The token is wrong."), askForToken());
      showSilence(error, dashboard);
    }
  }
}

// The token may come after the `#`, which a browser sends nowhere. It is taken out of the address at once.
const fragment = new URLSearchParams(location.hash.slice(1));
if (fragment.has("token")) sessionStorage.token = fragment.get("token");
fragment.delete("token");
history.replaceState(null, "", `#${fragment}`);
sessionStorage.token ? watch() : askForToken();
