// What a verdict assumes of demand, and the traffic that a project induces.
"use strict";

const demandResponds = ({ demand }) => (demand?.kind ?? "fixed") !== "fixed";
/** What a verdict goes by. An earlier release's has only vehicle-hours. */
const benefitOf = (verdict) => verdict.benefit_hours ?? verdict.vehicle_hours_saved;
const signedFigure = (number) =>
  number.toLocaleString("en-US", { maximumFractionDigits: Math.abs(number) < 100 ? 1 : 0, signDisplay: "exceptZero" }).replace("-", "−");

function benefitName(verdict) {
  if (!demandResponds(verdict)) return "Vehicle-hours";
  return verdict.surplus.revenue_hours ? "Hours of surplus and tolls" : "Hours of surplus";
}

/** In each iteration. */
const benefitsOfSeed = ({ benefit_hours_by_iteration: benefits, base, project }) =>
  benefits ?? base.vehicle_hours_by_iteration.map((hours, at) => hours - project.vehicle_hours_by_iteration[at]);

function demandInWords({ demand }) {
  if (demand?.kind === "elastic") return `elastic demand, at ${String(demand.elasticity).replace("-", "−")}`;
  return demand?.kind === "given" ? `the trips of ${demand.file}` : "fixed demand";
}

// Those of both cases, without the trips that only the project gives a way.
const comparableTrips = (verdict) => [verdict.trips_base, verdict.trips_project - (verdict.trips_connected ?? 0)];

function inducedTrips(verdict) {
  const [base, project] = comparableTrips(verdict);
  return withRemark(signedFigure(project - base), `${format.count(Math.round(base))} → ${format.count(Math.round(project))}`);
}

function showDemand(verdict) {
  if (!demandResponds(verdict)) return;
  const { surplus, surplus_hours: hours, seeds, iterations } = verdict;
  const [base, project] = comparableTrips(verdict);
  byId("study-figures").append(
    figure("Induced trips", signedFigure(Math.round(project - base)), `${format.percent(Math.abs(project - base) / base || 0)} of ${format.count(Math.round(base))}, with ${demandInWords(verdict)}`),
    figure("Travellers' surplus", `${signedFigure(hours.mean)} hours`, `${signedFigure(surplus.existing_hours)} to existing trips, ${signedFigure(surplus.new_hours)} to new ones`),
  );
  const numbers = Array.from({ length: iterations }, (_, at) => at + 1);
  const means = (name) => numbers.map((number) => sum(seeds, (seed) => seed[name].trips_by_iteration[number - 1]) / seeds.length);
  const series = [
    { label: "project", colour: COLOURS.blue },
    { label: "base", colour: COLOURS.grey, dashed: true },
  ];
  const axes = { x: ITERATION_AXIS, y: AXES.count, xRange: [1, Math.max(2, iterations)], yRange: aroundValues };
  chart(card(byId("study"), "Trips made", "By iteration, over all seeds"), { ...axes, series }).setData([numbers, means("project"), means("base")]);
  const columns = (heading) => [
    [heading, (row) => row.name],
    ["Trips", inducedTrips],
    ["Existing trips' hours", (row) => signedFigure(row.existing_hours)],
    ["New trips' hours", (row) => signedFigure(row.new_hours)],
  ];
  if (surplus.classes.length > 1) table(card(byId("project"), "Surplus by class", "Tolls count as a loss"), surplus.classes, columns("Class"), {});
  if (surplus.zones?.length > 1) {
    table(card(byId("project"), "Surplus by zone of origin", "Those that gain or lose most. surplus.csv has them all"), surplus.zones, columns("Zone"), {});
  }
}
