// How well the last loading matches the user's counts.
"use strict";

const WORST_COUNTS = 8;
const gehColour = (geh) => (geh < 5 ? COLOURS.green : geh < 10 ? COLOURS.orange : COLOURS.red);

function showCounts({ counts: all, screenlines, held_out, share_of_good_geh, rmse, expansion }) {
  byId("counts").hidden = false;
  const counts = held_out ? all.filter((count) => !count.held_out) : all;
  const [counted, modelled] = ["counted", "modelled"].map((name) => sum(counts, (count) => count[name]));
  const scaled = expansion === 1 ? "" : `, each vehicle standing for ${Number(expansion.toPrecision(3))}`;
  byId("count-figures").append(
    figure("GEH under 5", format.percent(share_of_good_geh), `of ${format.counted(counts.length, "count")}; 85% is the usual standard`),
    figure("%RMSE", rmse == null ? "none" : format.percent(rmse), "30 to 40% is commonly accepted"),
    figure("Modelled over counted", counted ? (modelled / counted).toFixed(2) : "none", `in total${scaled}`),
  );
  if (held_out) {
    const error = held_out.rmse == null ? "" : `, with a %RMSE of ${format.percent(held_out.rmse)}`;
    const remark = `of ${format.counted(held_out.counts, "count")}${error}. The other figures leave them out`;
    byId("count-figures").append(figure("Held out, GEH under 5", format.percent(held_out.share_of_good_geh), remark));
  }
  const note = "Green has a GEH under 5, orange under 10, and red more. On the line, the two are equal";
  const canvas = card(byId("count-cards"), "Modelled against counted", note).appendChild(element("canvas"));
  Object.assign(canvas.style, { display: "block", width: "100%", height: "330px" });
  new ResizeObserver(() => drawScatter(canvas, all)).observe(canvas);

  const period = ({ period }) => (period ? `${format.clock(period.start)}–${format.clock(period.end)}` : "whole run");
  const columns = [
    ["Link", (count) => element("span.name", count.held_out ? `${count.link_id} (held out)` : count.link_id)],
    ["Period", period],
    ["Counted", (count) => format.count(count.counted)],
    ["Modelled", (count) => format.count(count.modelled)],
    ["GEH", (count) => element("b", count.geh.toFixed(1))],
  ];
  const worst = all.toSorted((one, other) => other.geh - one.geh).slice(0, WORST_COUNTS);
  table(card(byId("count-cards"), "Worst matches", "By GEH, which is taken on vehicles an hour"), worst, columns, { visit() {} });
  if (screenlines.length === 0) return;
  const [[, name], ...figures] = columns;
  table(card(byId("count-cards"), "Screenlines", "The sums over their links"), screenlines, [["Screenline", name], ...figures], { visit() {} });
}

function drawScatter(canvas, counts) {
  const context = freshContext(canvas);
  const [left, top, right, bottom] = [62, 8, canvas.clientWidth - 16, canvas.clientHeight - 38];
  const highest = counts.reduce((most, count) => Math.max(most, count.counted, count.modelled), 4);
  const power = 10 ** Math.floor(Math.log10(highest / 4));
  const step = power * [1, 2, 5, 10].find((times) => highest / (times * power) <= 7);
  const most = step * Math.ceil(highest / step);
  const [x, y] = [(value) => left + ((right - left) * value) / most, (value) => bottom - ((bottom - top) * value) / most];
  const line = (colour, path) => ((context.strokeStyle = colour), context.stroke(new Path2D(path)));
  const text = (words, textAlign, ...place) => Object.assign(context, { textAlign }).fillText(words, ...place);
  Object.assign(context, { font: "11px Inter, system-ui, sans-serif", fillStyle: "#5d6b7d", textBaseline: "middle" });
  for (let value = 0; value <= most; value += step) {
    line("#edf0f4", `M${x(value)} ${top} V${bottom} M${left} ${y(value)} H${right}`);
    text(format.short(value), "center", x(value), bottom + 12);
    text(format.short(value), "right", left - 8, y(value));
  }
  line(COLOURS.grey, `M${left} ${bottom} L${right} ${top}`);
  text("counted", "center", x(most / 2), bottom + 30);
  context.save();
  context.rotate(-Math.PI / 2);
  text("modelled", "center", -y(most / 2), 8);
  context.restore();
  for (const { counted, modelled, geh } of counts) {
    context.fillStyle = `${gehColour(geh)}b0`;
    context.beginPath();
    context.arc(x(counted), y(modelled), counts.length > 500 ? 2 : 3, 0, 2 * Math.PI);
    context.fill();
  }
}
