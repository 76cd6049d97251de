// The plot of modelled against counted.
"use strict";

const WORST_COUNTS = 8;
const gehColour = (geh) => (geh < 5 ? COLOURS.green : geh < 10 ? COLOURS.orange : COLOURS.red);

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
