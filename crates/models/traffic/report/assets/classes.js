// A run's results for each class of vehicles.
"use strict";
/* global DISTANCE, byId, card, element, format, table */
/* exported showClasses */

/** A sample's figures are scaled up. */
function figuresByClass({ classes, expansion, model }) {
  const figures = ({ name, trips, delay_ms: delayMs }) => {
    const total = (field) => model[`${name}.${field}`];
    return {
      trips: expansion * trips,
      unfinished: expansion * (trips - total("trips_finished")),
      travelMs: expansion * total("travel_ms"),
      distance: (expansion * total("distance_m")) / DISTANCE.metres,
      meanTripMs: total("travel_ms") / trips,
      meanDelayMs: delayMs / trips,
      tolls: (expansion * total("toll_cents")) / 100,
    };
  };
  return new Map(classes.filter(({ trips }) => trips).map((row) => [row.name, figures(row)]));
}

/** Any second morning is the baseline. */
function showClasses(mornings) {
  const [own, baseline] = mornings.map((morning) => (morning.isWhole ? figuresByClass(morning) : new Map()));
  if (!own.size) return;
  const cell = (key, write) => (name) => {
    const before = baseline?.get(name);
    return element("div", element("div", write(own.get(name)[key])), element("small", before ? `was ${write(before[key])}` : ""));
  };
  const columns = [
    ["Class", (name) => element("span.name", name)],
    ["Trips", cell("trips", format.count)],
    ["Unfinished", cell("unfinished", format.count)],
    ["Vehicle-hours", cell("travelMs", format.hours)],
    [`Vehicle-${DISTANCE.name}`, cell("distance", format.count)],
    ["Mean trip", cell("meanTripMs", format.duration)],
    ["Mean delay", cell("meanDelayMs", format.duration)],
    ["Tolls paid", cell("tolls", format.count)],
  ];
  byId("by-class").hidden = false;
  const note = "Unfinished trips count as far as they had come";
  table(card(byId("by-class"), "Classes of vehicles", note), [...own.keys()], columns, {});
}
