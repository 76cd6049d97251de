// The report of a study or of a comparison, from the data that page.rs put in it.
"use strict";

const report = JSON.parse(byId("data").textContent);
const ITERATION_AXIS = { write: format.count, steps: [1, 2, 5, 10, 20, 50, 100, 200, 500] };
const gapText = (gap) => `${(100 * gap).toFixed(2)}%`;
const hoursText = (hours) => hours.toLocaleString("en-US", { maximumFractionDigits: Math.abs(hours) < 1000 ? 1 : 0 });

/** Each line is a series with its `values`, one for each iteration. */
function byIteration(title, note, options, lines) {
  const numbers = lines[0].values.map((_, index) => index + 1);
  const xRange = [1, Math.max(2, numbers.length)];
  chart(card(byId("study"), title, note), { x: ITERATION_AXIS, xRange, series: lines, ...options }).setData([
    numbers,
    ...lines.map(({ values }) => values),
  ]);
}

const aroundValues = (_, low, high) => [low - 0.08 * (high - low) - 0.1, high + 0.08 * (high - low) + 0.1];

function showStudy({ name, study, driven_gaps, gap_by_period, validation }) {
  const { history, converged, gap, goal, trips, unfinished } = study;
  const isFinished = study.state === "finished";
  const stopped = isFinished ? [] : ["The study is not finished, so it has no traffic to show yet. If it has stopped, `tidewarp resume` carries it on."];
  showHeader(name, `A study of route choice · digest ${study.digest}`, [...stopped, ...study.warnings]);
  byId("loading-title").textContent = "The last loading";
  const trouble = study.locked_up ? "Locked up" : study.knife_edge ? "On a knife's edge" : "Not converged";
  const margin = study.vehicle_hours_margin === null ? "" : ` ± ${hoursText(study.vehicle_hours_margin)}`;
  const hours = (study.sample_range ?? study.knife_edge)?.map(hoursText).join(" to ") ?? hoursText(study.vehicle_hours) + margin;
  const outcome = !isFinished ? "Not finished" : converged ? "Converged" : study.settled ? "Levelled off" : trouble;
  byId("study-figures").append(
    figure("Outcome", element(isFinished && converged ? "span.good" : study.settled ? "span" : "span.bad", outcome), `after ${format.counted(history.length, "iteration")}`),
    figure("Gap", gapText(gap), `the goal is ${gapText(goal)}`),
    figure("Gap by the times driven", gapText(driven_gaps.at(-1)), "a check on the router's travel times"),
    figure("Vehicle-hours", hours, `${format.count(trips)} trips, ${format.count(unfinished)} unfinished`),
  );
  // The gap falls by orders of magnitude, so the chart holds its logarithm.
  const logarithm = (gap) => (gap > 0 ? Math.log10(gap) : null);
  const y = { write: (power) => `${Number((100 * 10 ** power).toPrecision(2))}%`, steps: [1, 2], space: 20 };
  const yRange = (_, low, high) => [Math.floor(low - 0.01), Math.max(high + 0.1, Math.floor(low) + 1)];
  const eased = history.filter(({ storage_percent }) => storage_percent > 100).length;
  const remark = eased ? `. ${eased} iterations had extra storage, against gridlock` : "";
  byIteration("Convergence", `The share of their time that drivers could save, by iteration${remark}`, { y, yRange }, [
    { label: "gap", colour: COLOURS.blue, values: history.map(({ gap }) => logarithm(gap)) },
    { label: "goal", colour: COLOURS.green, dashed: true, values: history.map(() => logarithm(goal)) },
  ]);
  byIteration("Time on the road", "Vehicle-hours, by iteration. Their margin is how far four times as many iterations may move them", { y: { write: hoursText }, yRange: aroundValues }, [
    { label: "all trips", colour: COLOURS.blue, values: history.map(({ travel_ms }) => (study.expansion * travel_ms) / 3_600_000) },
  ]);
  if (!isFinished) return;
  const { start, end } = report.traffic.periods;
  const series = [{ label: "gap", colour: COLOURS.red }];
  const xRange = (_, low, high) => [Math.max(start, low - 450_000), Math.min(end, high + 450_000)];
  chart(card(byId("study"), "The last gap", "By quarter hour of departure"), { x: AXES.clock, xRange, y: AXES.share, series, bars: true }).setData(
    [0, 1].map((column) => gap_by_period.map((period) => period[column])),
  );
  if (validation) showValidation(report);
}

/** A figure of hours saved, without a sign. */
const hoursInWords = (saved) => `${saved < 0 ? "costs" : "saves"} ${hoursText(Math.abs(saved))}`;

function rangeInWords({ low, high }) {
  if (low > 0) return `${hoursText(low)} to ${hoursText(high)}`;
  if (high < 0) return `${hoursText(-high)} to ${hoursText(-low)}`;
  return `from a cost of ${hoursText(Math.abs(low))} to a saving of ${hoursText(high)}`;
}

function showChanges(changes, places, map) {
  if (!changes.length) return;
  const rows = changes.map((change, index) => ({ ...change, ...places?.[index] }));
  const note = `${format.counted(rows.length, "link")}${map ? ", marked in pink on the map" : ""}. Check these figures against the real roads.`;
  table(card(byId("project"), "What the project changes", note), rows, CHANGE_COLUMNS, { visit: (row) => map?.visit(row.at) });
}

function showAppraisal({ net_benefit: worth, drivers_benefit, base_revenue, project_revenue, classes }) {
  const money = (amount) => amount.toLocaleString("en-US", { maximumFractionDigits: 0, signDisplay: "exceptZero" });
  byId("study-figures").append(
    worth
      ? figure("Worth of the time", money(worth.mean), `${money(worth.low)} to ${money(worth.high)} in this one period, before the project's cost`)
      : figure("Worth of the time", "not known", "a class has no value of time"),
    figure("Revenue", money(project_revenue - base_revenue), worth ? `a transfer; ${money(drivers_benefit)} is left to drivers` : "a transfer"),
  );
  const change = (field) => (row) => `${hoursText(row.base[field])} → ${hoursText(row.project[field])}`;
  table(card(byId("project"), "By class", "In the base, and with the project"), classes, [
    ["Class", (row) => withRemark(row.name, row.vot == null ? "no value of time" : `an hour is worth ${row.vot}`)],
    ["Vehicle-hours", change("vehicle_hours")],
    ["Person-hours", change("person_hours")],
    ["Tolls", change("tolls")],
  ], { visit: () => {} });
}

function showComparison({ comparison, effects, changed }) {
  const { project, effect, seeds, iterations, base_vehicle_hours } = comparison;
  const saved = benefitOf(comparison);
  const work = `${seeds.length} seeds, ${format.counted(iterations, "iteration")} of each case, ${demandInWords(comparison)}`;
  showHeader(project, `A project against its base · ${work}`, comparison.warnings);
  byId("loading-title").textContent = "The project's last loading under the first seed, against the base's";
  const unclear = Math.abs(saved.mean) > comparison.margins.seeds ? "Too uncertain to call" : "Within the noise";
  const verdicts = { saves: ["span.good", "Saves time"], costs: ["span.bad", "Costs time"], none: ["span", unclear], unknown: ["span.bad", "No verdict"] };
  const confidence = effect === "unknown" ? "not to be relied on" : `with ${100 * comparison.confidence}% confidence`;
  const meanGap = (name) => gapText(sum(seeds, (seed) => seed[name].gap) / seeds.length);
  byId("study-figures").append(
    figure("The project", element(...verdicts[effect]), `${format.percent(Math.abs(saved.mean) / base_vehicle_hours || 0)} of all travel time`),
    figure(benefitName(comparison), effect === "none" ? "no clear change" : hoursInWords(saved.mean), `${rangeInWords(saved)}, ${confidence}`),
    figure("Base", hoursText(base_vehicle_hours), `vehicle-hours, at a gap of ${meanGap("base")}`),
    figure("With the project", hoursText(comparison.project_vehicle_hours), `vehicle-hours, at a gap of ${meanGap("project")}`),
  );
  const means = (name) =>
    Array.from({ length: iterations }, (_, at) => sum(seeds, (seed) => seed[name].vehicle_hours_by_iteration[at]) / seeds.length);
  const options = { y: { write: hoursText }, yRange: aroundValues };
  byIteration("Time on the road", "Vehicle-hours by iteration, over all seeds. The later half are averaged", options, [
    { label: "project", colour: COLOURS.blue, values: means("project") },
    { label: "base", colour: COLOURS.grey, dashed: true, values: means("base") },
  ]);
  const withZero = (plot, low, high) => aroundValues(plot, Math.min(0, low), Math.max(0, high));
  const [label, sign, colour] = saved.mean < 0 ? ["lost", -1, COLOURS.red] : ["saved", 1, COLOURS.blue];
  const series = [{ label, colour }];
  const x = AXES.named((index) => (seeds[index] ? `seed ${index + 1}` : null));
  chart(card(byId("study"), `${benefitName(comparison)} ${label}`, "Under each seed"), { ...options, x, yRange: withZero, series, bars: true }).setData([
    [...seeds.keys()],
    seeds.map((seed) => sign * sum(benefitsOfSeed(seed).slice(iterations >> 1)) / Math.ceil(iterations / 2)),
  ]);
  showDemand(comparison);
  if (comparison.appraisal) showAppraisal(comparison.appraisal);
  if (report.traffic) Object.assign(report.traffic, { effects, changed });
}

if (report.study) showStudy(report);
else showComparison(report);
byId("loading-title").hidden = !report.traffic;
const { map } = report.traffic ? showSection(report) : {};
if (report.comparison) showChanges(report.comparison.changes, report.changed, map);
