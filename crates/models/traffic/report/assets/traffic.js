// What a traffic run's report says beside the map.
"use strict";

/** Each column is `[heading, cell(row, index)]`. */
function table(parent, rows, columns, { visit, otherwise }) {
  if (!rows.length) return parent.append(element("p", otherwise));
  const line = (row, index) => {
    const made = element("tr", ...columns.map(([, cell]) => element("td", cell(row, index))));
    const onkeydown = ({ key }) => key === "Enter" && visit(row);
    return visit ? Object.assign(made, { tabIndex: 0, onclick: () => visit(row), onkeydown }) : made;
  };
  const headings = element("tr", ...columns.map(([heading]) => element("th", heading)));
  parent.append(
    element("div.scroll", element("table", element("thead", headings), element("tbody", ...rows.map(line)))),
  );
}

const withRemark = (text, remark) => element("div", element("span.name", text), element("small", remark));

function linkCell({ link, name, street }) {
  const cell = withRemark(street ? `${name.id}, ${street}` : name.id, `${name.from} → ${name.to}`);
  return Object.assign(cell, { title: `${name.id}, which is link ${link} in the tables` });
}

/** Scales a sample's trips up. The sums of its links come scaled already. */
function expandTrips({ trips, expansion }) {
  for (const sums of trips.sums) Object.keys(sums).forEach((name) => (sums[name] *= expansion));
  trips.delay_classes.trips = trips.delay_classes.trips.map((count) => count * expansion);
  [...trips.crowded, ...trips.origins].forEach((row) => (row.trips *= expansion));
  trips.origins.forEach((row) => (row.delay_ms *= expansion));
}

class TrafficReport {
  constructor(traffic, runs) {
    this.traffic = traffic;
    traffic.mornings.forEach(expandTrips);
    this.mornings = traffic.mornings.map((morning, index) => ({
      ...morning,
      ...this.totals(morning, runs[index]),
    }));
    [this.morning, this.baseline] = this.mornings;
    byId("traffic").hidden = false;
    this.showFigures();
    if (this.morning.expansion !== 1) this.showExpansion();
    if (this.morning.flows.some(Boolean)) this.showLinks();
    else byId("links").replaceChildren(element("p.card", "There is no map, since `link_stats` has no rows."));
    showClasses(this.mornings);
    if (this.morning.departures) this.showTrips();
    if (this.morning.trips.origins.length) this.showOrigins();
    this.showUnfinished();
  }

  totals({ trips, flows, expansion, unlisted_delay_ms: unlistedMs }, { summary }) {
    const [total, periods] = [(name) => sum(trips.sums, (sums) => sums[name]), flows.filter(Boolean)];
    const lastArrivals = trips.sums.findLastIndex(({ arrivals }) => arrivals);
    const isWhole = summary?.state === "finished";
    return {
      isWhole,
      model: summary?.model,
      savedUntil: summary?.published_gvt ?? summary?.salvaged_gvt ?? trips.periods.start + lastArrivals * trips.periods.length,
      departures: total("departures"),
      finished: total("finished"),
      meanTripMs: total("travel_ms") / total("finished"),
      meanDelayMs: total("delay_ms") / total("finished"),
      // With the unfinished trips too, as far as they had come.
      leastMeans: {
        meanTripMs: (total("travel_ms") + total("unfinished_ms")) / total("departures"),
        meanDelayMs: (total("delay_ms") + total("unfinished_delay_ms")) / total("departures"),
      },
      linkDelayMs: periods.length ? sum(periods, (flow) => flow.delay_ms) + (unlistedMs ?? 0) : NaN,
      // A run gives these only at its end.
      unfinished: isWhole && total("departures") ? total("departures") - total("finished") : NaN,
      forced: isWhole ? expansion * summary.model.forced_releases : NaN,
      revenue: isWhole ? (expansion * (summary.model.toll_cents ?? 0)) / 100 : NaN,
      traversals: expansion * summary?.model.traversals,
    };
  }

  showFigures() {
    const { morning, baseline } = this;
    const change = (name, write, sense) => {
      const difference = morning[name] - baseline[name];
      if (!difference) return difference === 0 ? "same as the baseline" : "the baseline has no figure";
      const share = baseline[name] ? ` (${format.signed(difference / baseline[name], format.percent)})` : "";
      return element(
        sense * difference > 0 ? "span.good" : "span.bad",
        format.signed(difference, write) + share,
      );
    };
    const figures = [
      [
        "Trips finished",
        "finished",
        format.count,
        morning.isWhole
          ? `${format.percent(morning.finished / morning.departures)} of those begun`
          : "so far",
        1,
      ],
      ["Mean trip", "meanTripMs", format.duration, "of finished trips"],
      ["Mean delay", "meanDelayMs", format.duration, "of finished trips, over free flow"],
      ["Delay on links", "linkDelayMs", (ms) => `${format.hours(ms)} h`, "over all vehicles"],
      ["Unfinished trips", "unfinished", format.count, "still under way at the end"],
      [
        "Forced releases",
        "forced",
        format.count,
        `${format.percent(morning.forced / morning.traversals || 0)} of link traversals`,
      ],
    ];
    if (this.mornings.some(({ revenue }) => revenue)) {
      figures.push(["Toll revenue", "revenue", format.count, "in the unit of the tolls", 1]);
    }
    for (const [label, name, write, remark, sense = -1] of figures) {
      if (Number.isNaN(morning[name]) || (name === "finished" && !morning.departures)) continue;
      const range = this.sampleRange(name);
      const shown = range
        ? figure(label, range.map(write).join(" to "), "the sample is too small to tell more closely")
        : figure(label, write(morning[name]), baseline ? change(name, write, sense) : remark);
      shown.append(...this.leftOut(name).map((text) => element("div", element("small", text))));
      byId("traffic-figures").append(shown);
    }
  }

  /** What stands in the place of a time that a sample cannot tell to within a tenth. */
  sampleRange(name) {
    const { sample_margin_hours: hours, finished, [name]: ms } = this.morning;
    const margin = (3_600_000 * hours) / { linkDelayMs: 1, meanTripMs: finished, meanDelayMs: finished }[name];
    return margin > 0.1 * ms ? [Math.max(0, ms - margin), ms + margin] : null;
  }

  /** What a figure lacks, for each run that has unfinished trips. */
  leftOut(name) {
    return this.mornings.flatMap(({ unfinished, leastMeans, unlisted_delay_ms: unlistedMs }, isBaseline) => {
      const trips = `${format.count(unfinished)} unfinished`;
      const whose = isBaseline ? "baseline, " : "";
      if (!unfinished) return [];
      if (name in leastMeans) return [`${whose}with ${trips}: over ${format.duration(leastMeans[name])}`];
      return name === "linkDelayMs" && unlistedMs === null ? [`${whose}without the last link of ${trips}`] : [];
    });
  }

  showExpansion() {
    const factor = `× ${Number(this.morning.expansion.toPrecision(4))}`;
    byId("traffic-figures").append(figure("Scaled up", factor, "all counts and totals, from a sample"));
  }

  /** Trips queue for their first link off the road, so that time is in their delay and in no link's. */
  showOrigins() {
    const note = "The delay of the trips from each origin, with their wait there for a full first link";
    const columns = [
      ["Origin", ({ place }) => place.name],
      ["Delay, vehicle-hours", (row) => element("b", format.hours(row.delay_ms))],
      ["Trips", (row) => format.count(row.trips)],
    ];
    table(card(byId("morning"), "Worst origins", note), this.morning.trips.origins, columns, {
      visit: ({ place }) => this.map?.visit(place.at),
    });
  }

  showLinks() {
    const { periods, worse, better } = this.traffic;
    const { bottlenecks } = this.morning;
    const visit = (row) => this.map.visit(row.at, row.worst_period);
    const hasCauses = bottlenecks.some((row) => row.caused_ms !== null);
    const columns = [
      ["Link", (row, index) => element("div.ranked", element("span.rank", index + 1), linkCell(row))],
      ["Delay, vehicle-hours", (row) => element("b", format.hours(row.delay_ms))],
      ...(hasCauses ? [["Delay that it causes", (row) => format.hours(row.caused_ms)]] : []),
      ["Vehicles", (row) => format.count(row.vehicles)],
      [
        "Worst travel time",
        (row) => withRemark(format.duration(row.worst_ms), `free: ${format.duration(row.free_flow_ms)}`),
      ],
      ["Worst from", (row) => format.clock(periods.start + row.worst_period * periods.length)],
      ["Longest queue", (row) => format.count(row.longest_queue)],
    ];
    const lost = this.morning.connector_delay_ms;
    const connectors = lost ? ` The connectors of zones are left out, with ${format.hours(lost)} vehicle-hours.` : "";
    const leftOut = " Turns' penalties and unfinished trips' last links are left out, and tidewarp measure has them.";
    const unlisted = this.morning.unlisted_delay_ms === null ? leftOut : "";
    const listed = hasCauses
      ? "The links on which most time was lost, and then any of the three that cause most delay."
      : "The links on which most time was lost. The cause may lie further on, which tidewarp measure finds.";
    const waits = "This includes the time that trips waited for a link at their origins.";
    const isRanked = this.morning.has_origin_waits;
    const note = isRanked
      ? `${listed} Choose one to see it at its worst. ${waits}${unlisted}${connectors}`
      : "The order depends on the time that trips waited at their origins, which this run did not record.";
    table(card(byId("links"), "Worst bottlenecks", note), bottlenecks, columns, {
      visit,
      otherwise: isRanked
        ? "Nobody was delayed."
        : "The command tidewarp report ranks the links, by driving the run again if the machine has the memory.",
    });
    this.map = new CongestionMap(
      this.traffic,
      bottlenecks.map((row) => row.at),
    );
    if (!worse) return;

    byId("changes").hidden = false;
    const lists = [
      ["Where delay grew most", worse, (row) => [row.other, row]],
      ["Where delay fell most", better, (row) => [row, row.other]],
    ];
    for (const [title, rows, sides] of lists) {
      const both = (name, write) => (row) =>
        sides(row)
          .map((side) => write(side[name]))
          .join(" → ");
      const growth = (row) => sides(row)[1].delay_ms - sides(row)[0].delay_ms;
      const columns = [
        ["Link", linkCell],
        [
          "Change, vehicle-hours",
          (row) => element(growth(row) > 0 ? "b.bad" : "b.good", format.signed(growth(row), format.hours)),
        ],
        ["Delay", both("delay_ms", format.hours)],
        ["Vehicles", both("vehicles", format.count)],
      ];
      table(card(byId("changes"), title, "From the baseline to this run"), rows, columns, {
        visit,
        otherwise: "Nowhere.",
      });
    }
  }

  /** A scenario may go on for hours after its last trip has arrived. */
  busyUntil() {
    const until = ({ trips: { periods, sums }, unfinished }) => {
      const count = unfinished === 0 ? sums.findLastIndex(({ arrivals }) => arrivals) + 2 : periods.count;
      return Math.min(periods.start + count * periods.length, periods.end);
    };
    return Math.max(...this.mornings.map(until));
  }

  /** Each line is `[label, colour, values(morning)]`. The baseline's is dashed. Nothing shows past what was saved. */
  plot(title, note, periods, y, lines, yRange) {
    const ends = Array.from({ length: periods.count }, (_, index) =>
      Math.min(periods.start + (index + 1) * periods.length, periods.end),
    );
    const middles = ends.map((end, index) => (end + (ends[index - 1] ?? periods.start)) / 2);
    const series = this.mornings.flatMap((morning, dashed) =>
      lines.map(([label, colour, values]) => ({
        label: dashed ? (lines.length > 1 ? `${label}, baseline` : "baseline") : label,
        colour: dashed && lines.length === 1 ? COLOURS.grey : colour,
        dashed,
        filled: !dashed && lines.length === 1,
        values: values(morning).map((value, index) =>
          Number.isFinite(value) && ends[index] <= morning.savedUntil ? value : null,
        ),
      })),
    );
    const options = { x: AXES.clock, xRange: [periods.start, this.busyUntil()], y, yRange, series };
    chart(card(byId("morning"), title, note), options).setData([
      middles,
      ...series.map(({ values }) => values),
    ]);
  }

  showTrips() {
    const { periods } = this.morning.trips;
    const each =
      (amount) =>
      ({ trips }) =>
        trips.sums.map(amount);
    const minutes = (index) =>
      Math.min(periods.length, periods.end - periods.start - index * periods.length) / 60_000;
    const rate = (name) => each((sums, index) => sums[name] / minutes(index));
    const underWay = ({ trips }, count = 0) =>
      trips.sums.map(({ departures, arrivals }) => (count += departures - arrivals));
    const arrivals = ["arrivals", COLOURS.green, rate("arrivals")];
    // Until a run ends, its table lacks the trips that are under way, and so their departures.
    if (this.mornings.every(({ isWhole }) => isWhole)) {
      this.plot("Trips", "Departures and arrivals a minute", periods, AXES.amount, [
        ["departures", COLOURS.blue, rate("departures")],
        arrivals,
      ]);
      this.plot("Under way", "Trips that have departed and not arrived", periods, AXES.count, [
        ["trips", COLOURS.blue, underWay],
      ]);
    } else {
      this.plot("Trips", "Arrivals a minute", periods, AXES.amount, [arrivals]);
    }
    const meanDelay = each((sums) => (sums.delay_ms + sums.unfinished_delay_ms) / sums.departures / 60_000);
    const bias = this.morning.isWhole
      ? "Unfinished trips count as far as they had come"
      : "Too low towards the end, where only quick trips have finished";
    this.plot("Delay", `By time of departure. ${bias}`, periods, AXES.minutes, [["mean delay", COLOURS.red, meanDelay]]);
    this.showDelayClasses();
  }

  showDelayClasses() {
    const starts = [0, ...this.morning.trips.delay_classes.ends_ms].map((ms) => ms / 60_000);
    const name = (index) => (index + 1 < starts.length ? `<${starts[index + 1]}` : `${starts[index]}+`);
    const series = [
      { label: "trips", colour: "#de7a72" },
      { label: "baseline", colour: "#17212e", dashed: true },
    ];
    const options = {
      x: { ...AXES.named(name), space: 24 },
      y: AXES.share,
      bars: true,
      series: series.slice(0, this.mornings.length),
    };
    const shares = this.mornings.map(({ trips, finished }) =>
      trips.delay_classes.trips.map((count) => count / (finished || 1)),
    );
    chart(
      card(byId("morning"), "Spread of delay", "Share of finished trips, by minutes of delay"),
      options,
    ).setData([[...starts.keys()], ...shares]);
  }

  showUnfinished() {
    const { trips, isWhole, forced, traversals, unfinished } = this.morning;
    const parent = byId("unfinished");
    if (!isWhole) return parent.append(element("p.card", "These are known only once a run has finished."));
    const otherwise = unfinished === 0 ? "Every trip finished." : "The table `trips` has no rows.";
    const listing = { visit: ({ place }) => this.map?.visit(place.at), otherwise };
    const where = ({ place }) => place.name;
    table(
      card(parent, "Where they were", "The intersections with most unfinished trips at or just before them"),
      trips.crowded,
      [
        ["Intersection", where],
        ["Trips", (row) => format.count(row.trips)],
      ],
      listing,
    );
    table(
      card(parent, "The most delayed", "Unfinished trips, by their delay when the run ended"),
      trips.most_delayed,
      [
        ["Trip", (row) => element("span.name", row.trip)],
        ["Departed", (row) => format.clock(row.departure, true)],
        ["Delay", (row) => format.duration(row.delay_ms)],
        ["Intersection", where],
      ],
      listing,
    );
    const note =
      "A vehicle that a full link holds up for too long is pushed into it, which breaks gridlock. " +
      "Where this is common, the delays shown are too low. The run counts these, but does not record whose they were.";
    card(parent, "Forced releases", note).append(
      element("p", element("b", format.count(forced)), ` in ${format.count(traversals)} link traversals`),
    );
  }
}

/** The page calls this. */
function showSection({ traffic, runs }) {
  offerOtherUnits();
  return new TrafficReport(traffic, runs);
}
