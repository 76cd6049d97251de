// The report of a ranking, from its record.
"use strict";

const { name, ranking } = JSON.parse(byId("data").textContent);
const { projects } = ranking;
const isByCost = ranking.by === "hours_per_cost";
const measure = (row) => (isByCost ? row.hours_per_cost : benefitOf(row));
const responding = projects.find(demandResponds);
const written = (number) =>
  number.toLocaleString("en-US", Math.abs(number) < 100 ? { maximumSignificantDigits: 3 } : { maximumFractionDigits: 0 }).replace("-", "−");
const withRange = (interval) => (interval ? withRemark(written(interval.mean), `${written(interval.low)} to ${written(interval.high)}`) : "");
const EFFECTS = {
  saves: ["Saves time", COLOURS.green],
  costs: ["Costs time", COLOURS.red],
  none: ["No clear effect", COLOURS.grey],
  unknown: ["No verdict", COLOURS.orange],
};
const NO_RATIO = "Savings are for one simulated period, and costs are as you gave them, so no figure here is a benefit-cost ratio. ";
const effectOf = (row) => EFFECTS[row.effect ?? "unknown"];

/** Each bar reaches from zero to the mean, with the interval over it. Figures with no verdict do not stretch the scale. */
function bars() {
  const known = projects.filter((row) => effectOf(row) !== EFFECTS.unknown);
  const ends = (known.length ? known : projects).map(measure).flatMap((it) => (it ? [it.low, it.high] : []));
  const [least, most] = [Math.min(0, ...ends), Math.max(0, ...ends)];
  const along = (value) => 100 * clamp((value - least) / (most - least || 1), 0, 1);
  const span = (kind, one, other, style) => {
    const made = element(`i.${kind}`);
    Object.assign(made.style, { left: `${along(Math.min(one, other))}%`, width: `${Math.abs(along(one) - along(other))}%` }, style);
    return made;
  };
  return (row) => {
    if (!measure(row)) return "";
    const { mean, low, high } = measure(row);
    return element("div.interval", span("mean", 0, mean, { background: effectOf(row)[1] }), span("zero", 0, 0), span("range", low, high));
  };
}

function showProject(row) {
  byId("chosen").textContent = row.project;
  byId("remarks").replaceChildren(...row.warnings.map(warningOf));
  byId("details").replaceChildren();
  const changes = card(byId("details"), "What the project changes", `${format.counted(row.changes.length, "link")}. Check these figures against the real roads.`);
  table(changes, row.changes, CHANGE_COLUMNS, {});
  if (!row.seeds) return;
  const numbers = Array.from({ length: row.iterations }, (_, index) => index + 1);
  const bySeed = row.seeds.map(benefitsOfSeed);
  const savings = numbers.map((number) => bySeed.map((benefits) => benefits[number - 1]));
  chart(card(byId("details"), `${benefitName(row)} saved, by iteration`, `With ${demandInWords(row)}. The later half are averaged`), {
    x: AXES.count,
    y: { write: written },
    xRange: [1, Math.max(2, row.iterations)],
    yRange: (_, low, high) => [1.08 * Math.min(0, low), 1.08 * Math.max(0, high) + 0.1],
    series: [
      { label: "mean", colour: COLOURS.blue },
      { label: "lowest seed", colour: COLOURS.grey, dashed: true },
      { label: "highest seed", colour: COLOURS.grey, dashed: true },
    ],
  }).setData([numbers, ...[(all) => sum(all) / all.length, (all) => Math.min(...all), (all) => Math.max(...all)].map((of) => savings.map(of))]);
}

function showTable() {
  const places = (row) => (row.best_rank < row.worst_rank ? `${row.best_rank} to ${row.worst_rank}` : "");
  const hasCosts = projects.some((row) => row.cost != null);
  const columns = [
    ["Project", (row) => element("div.ranked", element("span.rank", row.rank), element("span.title", row.project))],
    projects.some(places) && ["Could rank", places],
    [isByCost ? "Hours saved for a unit of cost" : "Saving", bars()],
    responding && ["Hours of surplus and tolls", (row) => withRange(benefitOf(row))],
    responding && ["Induced trips", (row) => (demandResponds(row) ? inducedTrips(row) : "fixed demand")],
    ["Vehicle-hours saved", (row) => withRange(row.vehicle_hours_saved)],
    projects.some((row) => row.appraisal?.net_benefit) && ["Worth of the time, in this one period", (row) => withRange(row.appraisal?.net_benefit)],
    hasCosts && ["Cost", (row) => (row.cost == null ? "" : written(row.cost))],
    hasCosts && ["Hours per cost", (row) => withRange(row.hours_per_cost)],
    ["Verdict", (row) => withRemark(effectOf(row)[0], `${row.settled ? "" : "not settled, "}${format.counted(row.iterations ?? 0, "iteration")}`)],
  ];
  const note = `By ${responding ? "travellers' surplus and tolls" : "vehicle-hours saved"}${isByCost ? " for a unit of cost" : ""}, with 95% intervals. ${responding ? "" : "Demand is fixed. "}${hasCosts ? NO_RATIO : ""}Choose a project to see it below.`;
  const visit = (row) => {
    showProject(row);
    byId("details").scrollIntoView({ block: "nearest" });
  };
  table(card(byId("ranking"), "The projects, best first", note), projects, columns.filter(Boolean), { visit });
}

showHeader(name, `${format.counted(projects.length, "project")} against one base · digest ${ranking.digest}`, ranking.warnings);
const outcome = ranking.settled ? "Settled" : ranking.state === "finished" ? "Not settled" : "Not finished";
const howMany = (test) => projects.filter(test).length;
byId("figures").append(
  figure("Outcome", element(ranking.settled ? "span.good" : "span.bad", outcome), `${howMany((row) => row.best_rank === row.worst_rank)} of ${projects.length} have a place that no other interval reaches`),
  ...Object.values(EFFECTS).map((effect) => figure(effect[0], String(howMany((row) => effectOf(row) === effect)))),
);
offerOtherUnits();
showTable();
showProject(projects[0]);
