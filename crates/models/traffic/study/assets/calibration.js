// The report of a calibration, from its record.
"use strict";

const { name, calibration, places, map: roads } = JSON.parse(byId("data").textContent);
const change = (write, read) => `${write(read(calibration.before))} → ${write(read(calibration.after))}`;
const orNone = (share) => (share == null ? "none" : `${(100 * share).toFixed(share < 0.1 ? 1 : 0)}%`);

function showFit(label, which) {
  if (!calibration.after[which]) return;
  const of = `of ${format.counted(calibration.after[which].counts, "count")}`;
  byId("figures").append(
    figure(`${label}: GEH under 5`, change(orNone, (it) => it[which].share_of_good_geh), `${of}; 85% is the usual standard`),
    figure(`${label}: %RMSE`, change(orNone, (it) => it[which].rmse), `R² ${change((r2) => r2?.toFixed(3) ?? "none", (it) => it[which].r2)}`),
  );
}

function showScatter(title, counts, when) {
  if (!counts.length) return;
  const canvas = card(byId("scatters"), title, "Green has a GEH under 5, orange under 10, and red more").appendChild(element("canvas"));
  Object.assign(canvas.style, { display: "block", width: "100%", height: "300px" });
  const points = counts.map((row) => ({ counted: row.count, modelled: row[when], geh: row[`geh_${when}`] }));
  new ResizeObserver(() => drawScatter(canvas, points)).observe(canvas);
}

function showRows(grid, title, note, rows, visit) {
  if (!rows.length) return;
  const remark = (row) => [row.from && [row.from, row.to].map((time) => time.replace(/:00$/, "")).join("–"), row.class, row.held_out && "held out"].filter(Boolean).join(", ");
  table(card(byId(grid), title, note), rows, [
    ["Count", (row) => withRemark([row.link_id || row.screenline, row.street].filter(Boolean).join(", "), remark(row))],
    ["Counted", (row) => format.count(row.count)],
    ["Before", (row) => format.count(row.before)],
    ["After", (row) => format.count(row.after)],
    ["GEH", (row) => element("b", row.geh_after.toFixed(1))],
  ], { visit });
}

function showLengths() {
  const bands = calibration.before.lengths.map((band, index) => [...band, calibration.after.lengths[index][1]]).filter((band) => band[1] > 0);
  const x = AXES.named((index) => (bands[index] ? (bands[index][0] / DISTANCE.metres).toFixed(bands[index][0] < 10_000 ? 1 : 0) : null));
  const series = [{ label: "after", colour: COLOURS.blue }, { label: "before", colour: COLOURS.grey, dashed: true }];
  chart(card(byId("details"), "Trip lengths", `The share of the trips in each band, by its upper end in ${DISTANCE.name}`), { x, y: AXES.share, series, bars: true }).setData([
    [...bands.keys()],
    ...[2, 1].map((column) => bands.map((band) => band[column])),
  ]);
}

showHeader(name, `A demand adjusted to counts, before → after · digest ${calibration.digest}`, calibration.warnings);
offerOtherUnits();
showFit("Held out", "held_out");
showFit("Fitted", "fitted");
byId("figures").append(
  figure("Trips", change(format.short, (it) => it.trips), `no pair of zones changes by over ${format.percent(calibration.max_change)}`),
  figure("Mean length", change((metres) => (metres / DISTANCE.metres).toFixed(2), (it) => it.mean_length_m), `${DISTANCE.name}, on the study's routes`),
);
const ofLinks = calibration.counts.map((row, index) => ({ ...row, ...places[index] })).filter((row) => row.link_id);
showScatter("All counts, before", ofLinks, "before");
showScatter("Fitted, after", ofLinks.filter((row) => !row.held_out), "after");
showScatter("Held out, after", ofLinks.filter((row) => row.held_out), "after");
setColumns("errors", 480);
const dots = ofLinks.map((row) => ({ line: row.line, counted: row.count, modelled: row.after, geh: row.geh_after, passes: row.geh_after < 5 }));
const map = dots.length ? showErrors(byId("errors"), roads, dots, []) : null;
const worst = ofLinks.toSorted((one, other) => other.geh_after - one.geh_after).slice(0, WORST_COUNTS);
showRows("errors", "Worst matches", "By GEH, which is taken on vehicles an hour. Click one to see it on the map", worst, ({ line }) => line && map.visit(middleOf(line)));
showRows("details", "Screenlines", "The sums over their links", calibration.counts.filter((row) => !row.link_id));
showLengths();
