// The page of `tidewarp measure`, from the data that page.rs put in it.
"use strict";

const measures = JSON.parse(byId("data").textContent);
const { totals, lines, units: [LENGTH, SPEED] } = measures;
const hasBase = "trips_change" in totals;
const LISTED_ZONES = 8;
const EXTRAS = Object.keys(totals).filter((key) => /_kg$|^jobs_within_\d+$/.test(key));
const LABELS = {
  trips: "Trips",
  [`vehicle_${LENGTH}`]: `Vehicle-${LENGTH}`,
  vehicle_hours: "Vehicle-hours",
  delay_hours: "Hours of delay",
  [`speed_${SPEED}`]: `Speed, ${SPEED === "kph" ? "km/h" : SPEED}`,
  minutes_a_trip: "Minutes a trip",
  ...Object.fromEntries(EXTRAS.map((key) => [key, key.endsWith("_kg") ? `${key.slice(0, -3).toUpperCase()}, kg` : `Jobs within ${key.slice(12)} min`])),
};
const amount = (number) => (number == null ? "" : number.toLocaleString("en-US", { maximumFractionDigits: Math.abs(number) < 10 ? 2 : Math.abs(number) < 1000 ? 1 : 0 }));
const marginOf = (row, key) => (row[`${key}_margin`] ? ` ± ${amount(row[`${key}_margin`])}` : "");
const changeOf = (row, key) => (row[`${key}_change`] == null ? "" : format.signed(row[`${key}_change`], amount) + marginOf(row, key));
const unlessChance = (change, margin) => (Math.abs(change) > (margin ?? 0) ? change : 0);
const clearMinutes = (zone) => unlessChance(zone.minutes_a_trip_change, zone.minutes_a_trip_margin);
const BY_CHANCE = measures.seeds > 1 ? ". Grey is a change that may be chance" : "";
const FIRST_SEED = measures.seeds > 1 ? ", under the first seed" : "";
const withChange = (key) => (row) => (hasBase ? withRemark(amount(row[key]), changeOf(row, key)) : amount(row[key]));
const hoursSaved = (zone) => (-clearMinutes(zone) * zone.trips) / 60;
const LOADS = new Ramp("#c9d3df", "#7fb2d8", "#f2c14e", "#c93a3a");
const CHANGES = new Ramp(COLOURS.blue, "#d9dee5", COLOURS.red);

/** `draw` gets a context, and a function from the network's coordinates to its own. */
function showMap(title, note, [ramp, low, high], draw) {
  const parent = card(byId("maps"), title, note);
  const canvas = parent.appendChild(element("canvas"));
  Object.assign(canvas.style, { display: "block", width: "100%", height: "460px" });
  const legend = parent.appendChild(element("div"));
  ramp.showLegend(legend, low, high);
  Object.assign(legend.style, { display: "flex", gap: "8px", alignItems: "center" });
  Object.assign(legend.children[1].style, { width: "140px", height: "8px" });
  const points = [...lines.flatMap((line) => [line.slice(0, 2), line.slice(2, 4)]), ...measures.zones.map(([at]) => at).filter(Boolean)];
  const [[west, east], [south, north]] = [0, 1].map((axis) =>
    points.reduce(([least, most], point) => [Math.min(least, point[axis]), Math.max(most, point[axis])], [Infinity, -Infinity]),
  );
  new ResizeObserver(() => {
    const { clientWidth: width, clientHeight: height } = canvas;
    const scale = Math.min((width - 30) / (east - west || 1), (height - 30) / (north - south || 1));
    draw(freshContext(canvas), (x, y) => [width / 2 + (x - (west + east) / 2) * scale, height / 2 - (y - (south + north) / 2) * scale]);
  }).observe(canvas);
}

/** `looks` gives a line's colour and width. Each is drawn a little to its right, so that both directions show. */
function drawLines(context, place, looks) {
  for (const [line, [colour, width]] of lines.map((line) => [line, looks(line)]).sort((one, other) => one[1][1] - other[1][1])) {
    const [[x, y], [toX, toY]] = [place(line[0], line[1]), place(line[2], line[3])];
    const aside = width / 2 / (Math.hypot(toX - x, toY - y) || 1);
    Object.assign(context, { strokeStyle: `rgb(${colour})`, lineWidth: width });
    context.stroke(new Path2D(`M${x - (toY - y) * aside} ${y + (toX - x) * aside} l${toX - x} ${toY - y}`));
  }
}

function showLinkMaps() {
  const widest = lines.length > 5000 ? 2 : 4;
  showMap("Volume over capacity", `In each link's busiest hour${FIRST_SEED}`, [LOADS, "0", "1"], (context, place) =>
    drawLines(context, place, ([, , , , load]) => [LOADS.at(load), 0.6 + widest * Math.min(load, 1) ** 2]),
  );
  if (!hasBase) return;
  const change = (line) => unlessChance(line[5], line[6]);
  const most = lines.reduce((most, line) => Math.max(most, Math.abs(change(line))), 1);
  const strength = (line) => Math.sqrt(Math.abs(change(line)) / most);
  showMap("Change in volume", `Vehicles over the whole run${BY_CHANCE}`, [CHANGES, format.signed(-most, amount), format.signed(most, amount)], (context, place) =>
    drawLines(context, place, (line) => [CHANGES.at(0.5 + (Math.sign(line[5]) * strength(line)) / 2), 0.6 + widest * strength(line)]),
  );
}

function showWinners() {
  const zones = measures.zones.filter(([at, zone]) => at && zone.minutes_a_trip_change != null);
  if (!zones.length) return;
  const [most, busiest] = [(zone) => Math.abs(clearMinutes(zone)), (zone) => zone.trips].map((size) => Math.max(0.01, ...zones.map(([, zone]) => size(zone))));
  showMap("Who wins and who loses", `Minutes a trip, by the zone that it starts in. Larger dots have more trips${BY_CHANCE}`, [CHANGES, format.signed(-most, amount), format.signed(most, amount)], (context, place) => {
    drawLines(context, place, () => [[228, 232, 238], 0.6]);
    for (const [at, zone] of zones.toSorted(([, one], [, other]) => Math.abs(clearMinutes(one)) - Math.abs(clearMinutes(other)))) {
      context.fillStyle = `rgb(${CHANGES.at(0.5 + clearMinutes(zone) / most / 2)})`;
      context.beginPath();
      context.arc(...place(...at), 2 + Math.min(14, 110 / Math.sqrt(zones.length)) * Math.sqrt(zone.trips / busiest), 0, 2 * Math.PI);
      context.fill();
    }
  });
  const columns = [
    ["Zone", (zone) => element("span.name", zone.zone_id)],
    ["Trips", (zone) => format.count(zone.trips)],
    ["Minutes a trip", withChange("minutes_a_trip")],
    ["Hours", (zone) => element("b", amount(Math.abs(hoursSaved(zone))))],
  ];
  for (const [title, sign] of [["Zones that gain most", 1], ["Zones that lose most", -1]]) {
    const own = zones.map(([, zone]) => zone).filter((zone) => sign * hoursSaved(zone) > 0);
    const listed = own.toSorted((one, other) => sign * (hoursSaved(other) - hoursSaved(one))).slice(0, LISTED_ZONES);
    table(card(byId("zones"), title, `${own.length} of ${zones.length} do${measures.seeds > 1 ? ", with 99% confidence" : ""}`), listed, columns, { visit() {}, otherwise: "None" });
  }
}

function showAreas(title, note, key, rows) {
  const columns = [[title, (row) => element("span.name", row[key])], ...Object.entries(LABELS).map(([key, label]) => [label, withChange(key)])];
  if (rows.length) table(card(byId("areas").appendChild(element("div.grid")), `By ${title.toLowerCase()}`, note), rows, columns, { visit() {} });
}

function showWorst(title, note, key) {
  table(card(byId("links"), title, note + FIRST_SEED), measures[key], [
    ["Link", (row) => withRemark(row.street ? `${row.link_id}, ${row.street}` : row.link_id, `${row.from_node_id} → ${row.to_node_id}`)],
    ["V/C", (row) => row.volume_over_capacity?.toFixed(2) ?? ""],
    ["Hours caused", withChange("delay_hours_caused")],
    ["Hours held", withChange("delay_hours")],
  ], { visit() {}, otherwise: "Nobody was delayed" });
}

showHeader(measures.name, hasBase ? `Measures, and their changes from the base${measures.seeds > 1 ? ` · means over ${measures.seeds} seeds, ± what chance allows` : ""}` : "Measures", measures.warnings);
byId("figures").append(...Object.entries(LABELS).map(([key, label]) => figure(label, amount(totals[key]), changeOf(totals, key))));
showLinkMaps();
showWinners();
showAreas("Class", "Whole trips", "class", measures.classes.slice(1));
showAreas("District", "Whole trips, by where they start", "district", measures.districts.filter((row) => row.class === "all" && row.trips > 0));
showWorst("Links that cause queues", "Each is charged with the delay on all the links that back up from it", "delay_hours_caused");
showWorst("Links that hold queues", "The delay on the link itself, whatever its cause", "delay_hours");
