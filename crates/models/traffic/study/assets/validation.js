// A study against counts and journey times, from the data that validation/page.rs put in the page.
"use strict";

const MOST_JOURNEY_CHARTS = 12;
const ERRORS = new Ramp(COLOURS.blue, "#c5ccd6", COLOURS.red);
/** The GEH that gets the strongest colour. */
const STRONG_GEH = 10;
const OUTCOMES = { met: "b.good", "not met": "b.bad", "no data": "small" };

const ratioText = (ratio) => (ratio == null ? "" : ratio.toFixed(2));
const errorText = (percent) => (percent == null ? "" : format.signed(percent, (size) => `${size.toFixed(1)}%`));
const passMark = ({ passes }) => element(passes ? "b.good" : "b.bad", passes ? "yes" : "no");
const spanText = ({ from, to }) => (from ? `${from}–${to}` : "whole run");
const minutesText = (seconds) => `${Math.floor(Math.round(seconds) / 60)}:${String(Math.round(seconds) % 60).padStart(2, "0")}`;
const middleOf = ([x, y, toX, toY]) => [(x + toX) / 2, (y + toY) / 2];
const setColumns = (id, least) => (byId(id).style.gridTemplateColumns = `repeat(auto-fit, minmax(min(100%, ${least}px), 1fr))`);

function showValidation({ validation: { criteria, summary, journeys, map: roads, warnings }, counts }) {
  byId("validation").hidden = false;
  byId("validation-warnings").append(...warnings.map((text) => warningOf(`${text[0].toUpperCase()}${text.slice(1)}.`)));
  ["criteria", "count-cards", "count-sums"].forEach((id) => setColumns(id, 480));
  showCriteria(criteria);
  const map = showErrors(byId("criteria"), roads, counts?.counts ?? [], journeys);
  if (counts) {
    showFit(counts, map);
    showSums(summary, counts.screenlines);
  }
  if (journeys.length) showJourneys(journeys, map);
}

function showCriteria(criteria) {
  const judged = criteria.filter(({ outcome }) => outcome !== "no data");
  const met = judged.filter(({ outcome }) => outcome === "met");
  byId("count-figures").append(figure("Criteria met", `${met.length} of ${judged.length}`, "of those that could be judged"));
  const note = "These are guidelines, and the agency that reviews a model sets its own";
  table(card(byId("criteria"), "The usual criteria", note), criteria, [
    ["Criterion", ({ what, source }) => element("div", what, element("small", source))],
    ["Target", ({ target }) => target],
    ["Model", ({ value }) => value],
    ["Outcome", ({ outcome }) => element(OUTCOMES[outcome], outcome)],
  ], {});
}

/** Each count is a dot beside its link, on the side that its traffic is drawn on. The worst lie on top. */
function showErrors(grid, roads, counts, journeys) {
  const placed = counts.filter(({ line }) => line).sort((one, other) => one.geh - other.geh);
  const strength = ({ geh }) => Math.min(1, geh / STRONG_GEH);
  const legend = [ERRORS, `too few, GEH ${STRONG_GEH}`, `too many, GEH ${STRONG_GEH}`];
  const note = [placed.length && "A ring marks a count that fails", journeys.length && "Journeys are green if they pass, and otherwise orange"];
  const parent = card(grid, "Where the model is wrong", note.filter(Boolean).join(". "));
  return new PlainMap(parent, roads, legend, (map) => {
    const { context } = map;
    const size = clamp((40 * map.zoom) / Math.sqrt(placed.length), 1.5, 3.5);
    map.drawLines(() => [[214, 220, 228], 0.8]);
    for (const { steps, passes } of journeys.toSorted((one, other) => other.passes - one.passes)) {
      Object.assign(context, { strokeStyle: passes ? COLOURS.green : COLOURS.orange, lineWidth: 2.5 });
      context.stroke(new Path2D(steps.map(({ line }) => `M${map.place(line)} L${map.place(line.slice(2))}`).join(" ")));
    }
    for (const count of placed) {
      const [[x, y, toX, toY], radius] = [count.line, size * (1 + strength(count))];
      const [aside, [east, north]] = [radius / map.scale / (Math.hypot(toX - x, toY - y) || 1), middleOf(count.line)];
      const dot = map.circle([east + (toY - y) * aside, north - (toX - x) * aside], radius);
      context.fillStyle = `rgb(${ERRORS.at(0.5 + (Math.sign(count.modelled - count.counted) * strength(count)) / 2)})`;
      context.fill(dot);
      if (count.passes === false) Object.assign(context, { strokeStyle: "#17212e", lineWidth: 0.8 }).stroke(dot);
    }
  });
}

const shareText = (share) => (share == null ? "none" : format.percent(share));

function showFit({ counts, judged, held_out, share_of_good_geh, rmse, ratio, expansion }, map) {
  const scaled = expansion === 1 ? "" : `, each vehicle standing for ${Number(expansion.toPrecision(3))}`;
  byId("count-figures").append(
    figure("GEH under 5", shareText(share_of_good_geh), `of ${format.counted(judged, "count")}; 85% is the usual standard`),
    figure("%RMSE", shareText(rmse), "30 to 40% is commonly accepted"),
    figure("Modelled over counted", ratioText(ratio) || "none", `in total${scaled}`),
  );
  if (held_out) {
    const error = held_out.rmse == null ? "" : `, with a %RMSE of ${format.percent(held_out.rmse)}`;
    const remark = `of ${format.counted(held_out.counts, "count")}${error}. The other figures leave them out`;
    byId("count-figures").append(figure("Held out, GEH under 5", shareText(held_out.share_of_good_geh), remark));
  }
  const note = "Green has a GEH under 5, orange under 10, and red more. On the line, the two are equal";
  const canvas = card(byId("count-cards"), "Modelled against counted", note).appendChild(element("canvas"));
  Object.assign(canvas.style, { display: "block", width: "100%", height: "380px" });
  new ResizeObserver(() => drawScatter(canvas, counts)).observe(canvas);

  const name = ({ link_id, held_out }) => (held_out ? `${link_id} (held out)` : link_id);
  const worst = counts.toSorted((one, other) => other.geh - one.geh).slice(0, WORST_COUNTS);
  table(card(byId("count-cards"), "Worst matches", "By GEH, which is taken on vehicles an hour. Click one to see it on the map"), worst, [
    ["Link", (count) => withRemark(name(count), count.street)],
    ["Period", ({ period }) => spanText(period ? { from: format.clock(period.start), to: format.clock(period.end) } : {})],
    ["Counted", (count) => format.count(count.counted)],
    ["Modelled", (count) => format.count(count.modelled)],
    ["GEH", (count) => element("b", count.geh.toFixed(1))],
  ], { visit: ({ line }) => line && map.visit(middleOf(line)) });
}

function showSums(summary, screenlines) {
  const sums = [
    ["Counts", (row) => format.count(row.n)],
    ["Counted", (row) => format.count(row.counted)],
    ["Modelled", (row) => format.count(row.modelled)],
    ["Error", (row) => element("b", errorText(row.ratio == null ? null : 100 * (row.ratio - 1)))],
  ];
  const spread = [
    ["%RMSE", (row) => row.rmse_percent?.toFixed(0) ?? ""],
    ["Passing", (row) => shareText(row.share_passing)],
  ];
  const name = (row) => element("span.name", row.name || "(none)");
  const of = (by) => summary.filter((row) => row.by === by);
  const tables = [
    ["By group", "Each count's own group, or else its type of road", of("group"), [["Group", name], ...sums, ...spread]],
    ["By volume", "Counted vehicles an hour", of("volume"), [["Band", name], ...sums, ...spread]],
    ["Screenlines", "Each should be within 5%", screenlines, [["Screenline", name], ["Period", spanText], ...sums, ["Passes", passMark]]],
  ];
  for (const [title, note, rows, columns] of tables) if (rows.length) table(card(byId("count-sums"), title, note), rows, columns, {});
}

function showJourneys(journeys, map) {
  const passing = journeys.filter(({ passes }) => passes).length;
  byId("count-figures").append(figure("Journeys that pass", `${passing} of ${journeys.length}`, "within 15%, or a minute"));
  const listing = card(byId("journeys"), "Journey times", "Minutes and seconds, by the period in which the journey is begun");
  table(listing, journeys, [
    ["Route", (row) => Object.assign(element("span", row.route), { style: "white-space: normal; overflow-wrap: anywhere" })],
    ["Period", spanText],
    [`Length, ${DISTANCE.name}`, (row) => (row.length_m / DISTANCE.metres).toFixed(1)],
    ["Observed", (row) => minutesText(row.observed)],
    ["Modelled", (row) => minutesText(row.modelled)],
    ["Difference", (row) => element("b", errorText(row.percent))],
    ["Passes", passMark],
  ], { visit: ({ steps }) => map.visit(middleOf(steps[Math.floor(steps.length / 2)].line)) });
  listing.lastChild.style.maxHeight = "480px";
  const worst = journeys.toSorted((one, other) => one.passes - other.passes || Math.abs(other.percent) - Math.abs(one.percent));
  worst.slice(0, MOST_JOURNEY_CHARTS).forEach(drawJourney);
}

function drawJourney(journey) {
  const distances = [0];
  journey.steps.forEach((step) => distances.push(distances.at(-1) + step.length_m / DISTANCE.metres));
  const minutes = (key) => [0, ...journey.steps.map((step) => (step[key] == null ? null : step[key] / 60))];
  const series = [{ label: "modelled", colour: COLOURS.blue }, { label: "observed", colour: COLOURS.orange, dashed: true }];
  const x = { write: (along) => `${Number(along.toFixed(2))} ${DISTANCE.name}`, space: 70 };
  const parent = card(byId("journey-charts"), journey.route, `Time against distance, ${spanText(journey)}`);
  parent.style.overflowWrap = "anywhere";
  const plot = chart(parent, { x, y: AXES.minutes, series });
  // Only some links' ends may have been timed.
  plot.series[2].spanGaps = true;
  plot.setData([distances, minutes("modelled"), minutes("observed")]);
}
