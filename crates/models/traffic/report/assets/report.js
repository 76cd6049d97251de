// Lays out the report from the data that page.rs put in it.
"use strict";

const { runs, traffic } = JSON.parse(byId("data").textContent);

function showHeader([{ name, model, scenario, overrides, spec }, baseline]) {
  byId("title").textContent = baseline ? `${name} against ${baseline.name}` : name;
  document.title = `${byId("title").textContent} · Tidewarp`;
  const time = spec.time_of_day ? (ms) => format.clock(ms) : format.count;
  const size = `${format.count(spec.lps)} ${traffic ? "intersections" : `LPs of ${model}`}`;
  byId("subtitle").textContent = [
    scenario,
    ...overrides,
    size,
    `${time(spec.start)} to ${time(spec.end)}`,
  ].join(" · ");
}

function warnIfIncomplete({ name, summary, spec }) {
  if (summary?.state === "finished") return;
  const what = summary
    ? `stopped (${summary.reason}), with results up to ${format.virtualTime(spec, summary.published_gvt)}`
    : "is still running, or was killed";
  byId("warnings").append(element("p.warning", `The run ${name} ${what}. Only what it had saved is shown.`));
}

showHeader(runs);
runs.forEach(warnIfIncomplete);
if (traffic) new TrafficReport(traffic, runs);
byId("engine-title").hidden = !traffic || !runs[0].summary;
showEngineFigures(runs);
showEngineCharts(runs);
showResults(runs);
