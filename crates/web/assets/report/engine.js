// How the run itself went, which can be said of any model.
"use strict";

/** A run of a second or less has too few measurements to draw a line through. */
const FEWEST_POINTS = 3;

function showEngineFigures([{ summary }, baseline]) {
  if (!summary) return;
  const figures = [
    ["Wall time", (s) => format.duration(1000 * s.wall_s), `${format.short(summary.cpu_s)} core-seconds`],
    [
      "Events committed",
      (s) => format.short(s.events_committed),
      `${format.short(summary.events_committed / (summary.wall_s || 1))} a second`,
    ],
    [
      "Efficiency",
      (s) => format.percent(s.events_executed ? s.events_committed / s.events_executed : 1),
      "committed, of those executed",
    ],
    [
      "Workers",
      (s) => format.count(s.workers),
      `the largest used ${format.bytes(summary.peak_worker_rss_bytes)}`,
    ],
    ["LPs migrated", (s) => format.count(s.lps_migrated), ""],
    ["Recoveries", (s) => format.count(s.recoveries), format.counted(summary.checkpoints, "checkpoint")],
  ];
  for (const [label, write, remark] of figures) {
    byId("engine-figures").append(
      figure(label, write(summary), baseline?.summary ? `baseline ${write(baseline.summary)}` : remark),
    );
  }
}

function showEngineCharts(runs) {
  const [{ spec, engine }] = runs;
  /** Each series has a `value(point, seconds)`, given the seconds since the previous point. */
  const plot = (title, note, series, axis) => {
    if (engine.points.length < FEWEST_POINTS) return;
    const tables = runs.map(({ engine: { points } }) => {
      const seconds = (index) => (points[index].wall_ms - (points[index - 1]?.wall_ms ?? 0) || 1) / 1000;
      const columns = series.map(({ value }) => points.map((point, index) => value(point, seconds(index))));
      return [points.map(({ wall_ms }) => wall_ms / 1000), ...columns];
    });
    const dashed = series.map(({ label, colour }) => ({ label: `${label}, baseline`, colour, dashed: true }));
    const options = { x: AXES.seconds, series: [...series, ...(runs.length > 1 ? dashed : [])], ...axis };
    chart(card(byId("engine"), title, note), options).setData(uPlot.join(tables));
  };
  const gvt = { label: "GVT", colour: COLOURS.blue, value: ({ gvt }) => Math.min(gvt, spec.end) };
  plot("Progress", "Simulated time against wall time", [gvt], virtualTimeAxis(spec));
  const work = WORK_SERIES.map((series) => ({
    ...series,
    value: (point, seconds) => point[series.label] / seconds,
  }));
  plot("Work", "Events a second", work, { y: AXES.amount });
  const memory = {
    label: "resident",
    colour: COLOURS.green,
    value: (point) => point.largest_rss_bytes / 2 ** 20,
  };
  plot("Memory", "Of the largest worker", [memory], { y: AXES.mebibytes });
  if (engine.machines.length < 2) return;

  const balance = [
    { label: "busiest", colour: COLOURS.orange, value: (point, seconds) => point.busiest_ns / 1e9 / seconds },
    { label: "mean", colour: COLOURS.blue, value: (point, seconds) => point.mean_ns / 1e9 / seconds },
  ];
  plot("Balance", "The share of its time that a worker spent on committed work", balance, { y: AXES.share });
  const note = `Events on each machine${engine.epochs > 1 ? ", since the last recovery or resumption" : ""}`;
  machinesChart(card(byId("engine"), "Committed against undone work", note), String)(engine.machines);
}

function showCriticalPath([{ summary }]) {
  const { causes_us, machines } = summary?.statistics?.critical_path ?? {};
  if (!machines?.length) return;
  const causes = Object.keys(CAUSES).filter((cause) => causes_us[cause]);
  const seconds = (us) => element("td", us ? (us / 1e6).toFixed(2) : "");
  const line = (name, times) =>
    element("tr", element("td", name), seconds(sum(Object.values(times))), ...causes.map((cause) => seconds(times[cause])));
  const headings = ["machine", "in all", ...causes.map((cause) => CAUSES[cause])].map((text) => element("th", text));
  const lines = [line("all machines", causes_us), ...machines.map((holdup) => line(holdup.machine, holdup.causes_us))];
  const note = "Seconds of the critical path, by cause, and on the machines that had most of it";
  const holder = card(byId("engine"), "What held the run back", note);
  holder.classList.add("whole-row");
  holder.append(element("div.scroll", element("table", element("tr", ...headings), ...lines)));
}

function showResults(runs) {
  const [{ summary }, baseline] = runs;
  if (!summary) return;
  const facts = ({ rows, model, digest, event_digest }) => ({
    ...Object.fromEntries(Object.entries(rows).map(([table, count]) => [`rows of ${table}`, count])),
    ...model,
    "digest of rows": digest,
    "digest of events": event_digest,
  });
  const sides = [summary, baseline?.summary].filter(Boolean).map(facts);
  const cell = (value) => element("td", typeof value === "number" ? format.count(value) : (value ?? ""));
  const lines = Object.keys(sides[0]).map((name) =>
    element("tr", cell(name), ...sides.map((side) => cell(side[name]))),
  );
  const note =
    sides.length > 1 ? "This run, and the baseline" : "These do not depend on workers, placement or failures";
  card(byId("engine"), "Results", note).append(element("div.scroll", element("table", ...lines)));
}
