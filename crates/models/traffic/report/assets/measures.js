// The page of `tidewarp measure`, from the data that page.rs put in it.
"use strict";

const measures = JSON.parse(byId("data").textContent);
const { totals, lines, units: [LENGTH, SPEED] } = measures;
const hasBase = "trips_change" in totals;
const LISTED_ZONES = 8;
/** A zone is neither a winner nor a loser if more than this share of its change comes of where its trips go. */
const MOST_OF_MIX = 0.1;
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
const decimals = (size) => (size < 0.01 ? 4 : size < 10 ? 2 : size < 100 ? 1 : 0);
const amount = (number) => (number == null ? "" : number.toLocaleString("en-US", { maximumFractionDigits: decimals(Math.abs(number)) }));
const marginOf = (row, key) => (row[`${key}_margin`] ? ` ± ${amount(row[`${key}_margin`])}` : "");
const changeOf = (row, key) => (row[`${key}_change`] == null ? "" : format.signed(row[`${key}_change`], amount) + marginOf(row, key));
const unlessChance = (change, margin) => (Math.abs(change) > (margin ?? 0) ? change : 0);
const clearMinutes = (zone) => unlessChance(zone.minutes_a_trip_change, Math.max(zone.minutes_a_trip_margin ?? 0, 1 / 60));
const BY_CHANCE = measures.seeds > 1 ? ". Grey is a change that may be chance" : "";
const FIRST_SEED = measures.seeds > 1 ? ", under the first seed" : "";
const withChange = (key) => (row) => (hasBase ? withRemark(amount(row[key]), changeOf(row, key)) : amount(row[key]));
const hoursSaved = (zone) => (-clearMinutes(zone) * zone.trips) / 60;
const LOADS = new Ramp("#c9d3df", "#7fb2d8", "#f2c14e", "#c93a3a");
const JOBS = new Ramp("#f2e3b3", "#5fb5a0", "#1d3f7a");
const CHANGES = new Ramp(COLOURS.blue, "#d9dee5", COLOURS.red);

const showMap = (title, note, legend, draw) => new PlainMap(card(byId("maps"), title, note), measures, legend, draw);

/** Gives the first. */
function showLinkMaps() {
  const widest = lines.length > 5000 ? 2 : 4;
  const loads = showMap("Volume over capacity", `In each link's busiest hour${FIRST_SEED}`, [LOADS, "0", "1"], (map) =>
    map.drawLines(([, , , , load]) => [LOADS.at(load), 0.6 + widest * Math.min(load, 1) ** 2]),
  );
  if (lines.every((line) => line[5] == null)) return loads;
  const change = (line) => unlessChance(line[5], line[6]);
  const most = lines.reduce((most, line) => Math.max(most, Math.abs(change(line))), 1);
  const strength = (line) => Math.sqrt(Math.abs(change(line)) / most);
  showMap("Change in volume", `Vehicles over the whole run${BY_CHANCE}`, [CHANGES, format.signed(-most, amount), format.signed(most, amount)], (map) =>
    map.drawLines((line) => [CHANGES.at(0.5 + (Math.sign(line[5]) * strength(line)) / 2), 0.6 + widest * strength(line)]),
  );
  return loads;
}

/** `along` gives a zone's place on the ramp. */
function showZoneMap(title, note, legend, zones, along) {
  const busiest = zones.reduce((most, [, zone]) => Math.max(most, zone.trips), 1);
  return showMap(title, `${note}. Larger dots have more trips`, legend, (map) => {
    map.drawLines(() => [[228, 232, 238], 0.6]);
    for (const [at, zone] of zones) {
      map.context.fillStyle = `rgb(${legend[0].at(along(zone))})`;
      map.context.fill(map.circle(at, 2 + Math.min(14, (110 * map.zoom) / Math.sqrt(zones.length)) * Math.sqrt(zone.trips / busiest)));
    }
  });
}

function showAccess() {
  const [key, zones] = [EXTRAS.find((key) => key.startsWith("jobs_within")), measures.zones.filter(([at]) => at)];
  if (!key) return;
  const most = zones.reduce((most, [, zone]) => Math.max(most, zone[key]), 1);
  showZoneMap(LABELS[key], `From each zone${FIRST_SEED}`, [JOBS, "0", amount(most)], zones, (zone) => zone[key] / most);
}

function showWinners() {
  const size = ([, zone]) => Math.abs(clearMinutes(zone));
  const changed = measures.zones.filter(([at, zone]) => at && zone.minutes_a_trip_change != null);
  const isAlike = ([, zone, ofMix]) => Math.abs(ofMix) <= Math.max(MOST_OF_MIX * Math.abs(zone.minutes_a_trip_change), 1 / 120);
  const zones = changed.filter(isAlike).sort((one, other) => size(one) - size(other));
  if (zones.length < changed.length) {
    const why = "make other trips than in the base, so their mean times do not tell whether they gain. Where demand responds, the comparison's surplus.csv does";
    card(byId("zones"), "Zones with other trips", `${changed.length - zones.length} of ${changed.length} ${why}`);
  }
  if (!zones.length) return;
  const [most, note] = [Math.max(0.01, size(zones.at(-1))), `Minutes a trip, by the zone that it starts in${BY_CHANCE}`];
  const legend = [CHANGES, format.signed(-most, amount), format.signed(most, amount)];
  const map = showZoneMap("Who wins and who loses", note, legend, zones, (zone) => 0.5 + clearMinutes(zone) / most / 2);
  const visit = (row) => map.visit(zones.find(([, zone]) => zone === row)[0]);
  const columns = [
    ["Zone", (zone) => element("span.name", zone.zone_id)],
    ["Trips", (zone) => format.count(zone.trips)],
    ["Minutes a trip", withChange("minutes_a_trip")],
    ["Hours", (zone) => element("b", amount(Math.abs(hoursSaved(zone))))],
  ];
  for (const [title, sign] of [["Zones that gain most", 1], ["Zones that lose most", -1]]) {
    const own = zones.map(([, zone]) => zone).filter((zone) => sign * hoursSaved(zone) > 0);
    const listed = own.toSorted((one, other) => sign * (hoursSaved(other) - hoursSaved(one))).slice(0, LISTED_ZONES);
    table(card(byId("zones"), title, `${own.length} of ${zones.length} do by over a second a trip${measures.seeds > 1 ? ", with 99% confidence" : ""}`), listed, columns, { visit, otherwise: "None" });
  }
}

function showAreas(title, note, key, rows) {
  const columns = [[title, (row) => element("span.name", row[key])], ...Object.entries(LABELS).map(([key, label]) => [label, withChange(key)])];
  if (rows.length) table(card(byId("areas").appendChild(element("div.grid")), `By ${title.toLowerCase()}`, note), rows, columns, {});
}

function showWorst(title, note, key) {
  table(card(byId("links"), title, note + FIRST_SEED), measures[key], [
    ["Link", (row) => withRemark(row.street ? `${row.link_id}, ${row.street}` : row.link_id, `${row.from_node_id} → ${row.to_node_id}`)],
    ["V/C", (row) => row.volume_over_capacity?.toFixed(2) ?? ""],
    ["Hours caused", withChange("delay_hours_caused")],
    ["Hours held", withChange("delay_hours")],
  ], { visit: (row) => loadMap.visit(row.at), otherwise: measures.has_delays ? "Nobody was delayed" : "Not known" });
}

showHeader(measures.name, hasBase ? `Measures, and their changes from the base${measures.seeds > 1 ? ` · means over ${measures.seeds} seeds, ± what chance allows` : ""}` : "Measures", measures.warnings);
byId("figures").append(...Object.entries(LABELS).map(([key, label]) => {
  const range = measures.sample_ranges[key]?.map(amount).join(" to ");
  return range ? figure(label, range, "the sample is too small to tell more closely") : figure(label, amount(totals[key]), changeOf(totals, key));
}));
byId("maps").style.gridTemplateColumns = "repeat(auto-fit, minmax(min(100%, 480px), 1fr))";
const loadMap = showLinkMaps();
showWinners();
showAccess();
showAreas("Class", "Whole trips", "class", measures.classes.slice(1));
showAreas("District", "Whole trips, by where they start", "district", measures.districts.filter((row) => row.class === "all" && row.trips > 0));
showWorst("Links that cause queues", "Each is charged with the delay on all the links that back up from it", "delay_hours_caused");
showWorst("Links that hold queues", "The delay on the link itself, whatever its cause", "delay_hours");
