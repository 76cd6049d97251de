// The few kinds of chart that the pages use, drawn by uPlot.
"use strict";

const CHART_HEIGHT = 150;
const COLOURS = { blue: "#1f6fb2", orange: "#e8833a", red: "#c93a3a", green: "#12805c", grey: "#7b8899" };

/** The ways in which an axis writes its numbers, and the steps at which it may do so. */
const AXES = {
  amount: { write: format.short },
  count: {
    write: format.short,
    steps: [...Array(13).keys()].flatMap((power) => [1, 2, 5].map((step) => step * 10 ** power)),
  },
  share: { write: (share) => `${Number((100 * share).toFixed(1))}%` },
  seconds: { write: (seconds) => `${Number(seconds.toFixed(1))} s` },
  minutes: { write: (minutes) => `${Number(minutes.toFixed(2))} min` },
  mebibytes: { write: (mebibytes) => `${format.count(mebibytes)} MiB` },
  clock: {
    write: (ms) => format.clock(ms),
    // An axis on which even the longest step is too crowded gets no numbers at all.
    steps: [
      ...[1, 10, 60, 120, 300, 600, 900, 1800].map((seconds) => seconds * 1000),
      ...[1, 2, 3, 6, 12, ...[...Array(12).keys()].map((power) => 24 * 2 ** power)].map((h) => h * 3_600_000),
    ],
  },
  /** For bars numbered from 0. */
  named: (name) => ({
    write: (index) => name(index) ?? "",
    steps: [1, 2, 5, 10, 20, 50, 100, 200],
    space: 44,
  }),
};

/**
 * Each series is `{label, colour}`, and may be `filled` or `dashed`. Bars are drawn over each other, in order.
 * Give it numbers with `setData([xs, ...ys])`.
 */
function chart(parent, { x, y, series, bars = false, xRange, yRange }) {
  const axis = ({ write, steps, space }, more) => ({
    stroke: "#5d6b7d",
    font: "11px Inter, system-ui, sans-serif",
    grid: { stroke: "#edf0f4", width: 1 },
    ticks: { show: false },
    values: (_, splits) => splits.map(write),
    ...(steps && { incrs: steps }),
    ...(space && { space }),
    ...more,
  });
  const value = (kind) => (_, number) => (number == null ? "" : kind.write(number));
  const drawn = ({ label, colour, filled, dashed }, index) => ({
    label,
    stroke: colour,
    width: dashed ? 1.5 : 2,
    value: value(y),
    points: { show: (plot) => !bars && plot.data[0].length < 3 },
    ...(filled && { fill: `${colour}22` }),
    ...(dashed && { dash: [5, 4] }),
    ...(bars && { paths: uPlot.paths.bars({ size: [index && dashed ? 0.4 : 0.72, 56] }) }),
    ...(bars && !dashed && { fill: colour, width: 1 }),
  });
  const holder = parent.appendChild(element("div"));
  const options = {
    width: holder.clientWidth,
    height: CHART_HEIGHT,
    padding: [10, 16, 0, 0],
    cursor: { y: false, drag: { x: false }, ...(bars && { points: { show: false } }) },
    legend: { markers: { dash: (_, index) => (series[index - 1]?.dashed ? "dashed" : "solid") } },
    scales: {
      x: {
        time: false,
        range: xRange ?? ((_, low, high) => (bars ? [low - 0.6, high + 0.6] : [0, high || 1])),
      },
      y: { range: yRange ?? ((_, low, high) => [0, 1.08 * high || 1]) },
    },
    axes: [axis(x, { size: 26, ...(bars && { grid: { show: false } }) }), axis(y, { size: 58 })],
    series: [{ value: value(x) }, ...series.map(drawn)],
  };
  const plot = new uPlot(options, [[], ...series.map(() => [])], holder);
  new ResizeObserver(() => plot.setSize({ width: holder.clientWidth, height: CHART_HEIGHT })).observe(holder);
  return plot;
}

/** A bar for each machine: committed work, and undone work on top of it. Returns a function that sets the numbers. */
function machinesChart(parent, name) {
  const series = [
    { label: "undone", colour: COLOURS.orange },
    { label: "committed", colour: COLOURS.blue },
  ];
  const plot = chart(parent, { x: AXES.named(name), y: AXES.amount, series, bars: true });
  plot.series[1].value = (_, both, __, at) => (both == null ? "" : format.short(both - plot.data[2][at]));
  return (machines) => {
    const heights = [({ committed, undone }) => committed + undone, ({ committed }) => committed];
    plot.setData([[...machines.keys()], ...heights.map((height) => machines.map(height))]);
  };
}

const WORK_SERIES = [
  { label: "committed", colour: COLOURS.blue, filled: true },
  { label: "undone", colour: COLOURS.orange, filled: true },
];

/** An axis and a range for a run's virtual time. */
function virtualTimeAxis({ start, end, time_of_day }) {
  return { y: time_of_day ? AXES.clock : AXES.amount, yRange: [start, end] };
}
