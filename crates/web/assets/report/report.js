// Lays out the report from the data that page.rs put in it.
"use strict";

const report = JSON.parse(byId("data").textContent);
const { runs } = report;
const hasSection = typeof showSection === "function";

function showRuns([{ name, model, scenario, overrides, spec }, baseline]) {
  const time = spec.time_of_day ? (ms) => format.clock(ms) : format.count;
  const size = `${format.count(spec.lps)} ${report.lp_noun ?? `LPs of ${model}`}`;
  const settings = overrides.map((text) => (text.length > 120 ? `${text.split("=")[0]}=…` : text));
  const subtitle = [scenario, ...settings, size, `${time(spec.start)} to ${time(spec.end)}`].join(" · ");
  showHeader(baseline ? `${name} against ${baseline.name}` : name, subtitle, []);
  byId("subtitle").title = overrides.join("\n");
}

function warnIfIncomplete({ name, summary, spec }) {
  if (summary?.state === "finished") return;
  const gvt = summary?.published_gvt ?? summary?.salvaged_gvt ?? null;
  const source = summary?.salvaged_gvt === undefined ? "it had saved" : "was salvaged";
  const what = summary
    ? `stopped (${summary.reason}), with results up to ${gvt === null ? "a time that is not known" : format.virtualTime(spec, gvt)}`
    : "is still running, or was killed";
  byId("warnings").append(element("p.warning", `The run ${name} ${what}. Only what ${source} is shown.`));
}

showRuns(runs);
runs.forEach(warnIfIncomplete);
byId("warnings").append(...report.warnings.map(warningOf));
if (hasSection) showSection(report);
byId("engine-title").hidden = !hasSection || !runs[0].summary;
showEngineFigures(runs);
showEngineCharts(runs);
showResults(runs);
showCriticalPath(runs);
