//! `tidewarp run STUDY`: one day on a study's routes, with a change that nobody expected.

use anyhow::{Context, Result};
use tidewarp::{Chain, Folder, Scenario, Summary, Time};
use tidewarp_import::TripCounts;
use tidewarp_model::format_clock;

use crate::changed_links::listing;
use crate::project::Project;
use crate::study::{StudyRecord, expanded};

/// A day goes on at least this long after the study's end and the project's last closure, so that its queues can clear.
const OVERTIME_MS: Time = 2 * 3_600_000;

pub struct Day {
    study: StudyRecord,
    /// It holds the study's routes, so its results stand alone.
    pub scenario: Scenario,
}

impl Day {
    /// `overrides` are those of `--set`.
    pub fn of(
        folder: &Folder,
        project: Option<&std::path::Path>,
        informed: f64,
        overrides: &[String],
    ) -> Result<Self> {
        let (study, mut scenario) = (StudyRecord::of_base(folder)?, Chain::scenario_in(folder)?);
        Chain::purpose_in::<crate::Purpose>(folder)?.check_scenario(folder)?;
        let last = study.history.last().context("the study has no iteration")?;
        let project = project.map(|path| Project::read(path, &scenario)).transpose()?;
        let studys_end = scenario.root()?.get("end").clock()?;
        let mut end = studys_end;
        if let Some(Project { changes, changed_links, .. }) = &project {
            tidewarp::note(format_args!("The project changes {}", listing(changed_links)));
            scenario
                .overrides
                .push(format!("project={}", serde_json::to_string(&serde_json::to_string(changes)?)?));
            let rules = changes.values().filter_map(|change| change.rules.as_deref());
            let ends =
                rules.flat_map(|rules| &rules.variations).map(|it| it.hours.to).filter(|&to| to < u32::MAX);
            end = ends.map(Time::from).fold(end, Time::max);
        }
        let mut longer = scenario.clone();
        longer.overrides.push(format!("end='{}'", format_clock(end + OVERTIME_MS)));
        // The study has no routes for trips that leave after its own end.
        if TripCounts::of(&longer).map(|it| it.within) == TripCounts::of(&scenario).map(|it| it.within) {
            scenario = longer;
        }
        scenario.overrides.extend([
            format!("loading={{plans='{}',storage_percent={}}}", last.plans.id, last.storage_percent),
            format!("day={{usual='{}',informed={informed:?}}}", last.loading.id),
            "output.delays=true".into(),
        ]);
        for setting in overrides {
            let key = setting.split(['=', '.']).next().unwrap_or_default().trim();
            anyhow::ensure!(
                ["end", "output", "queues", "incident"].contains(&key),
                "--set {setting}: a day has the study's roads and trips; expected end, output, queues or incident"
            );
            scenario.overrides.push(setting.clone());
        }
        anyhow::ensure!(
            scenario.root()?.get("end").clock()? >= studys_end,
            "--set end: a day has all the study's trips; expected {} or later",
            format_clock(studys_end)
        );
        let scenario = Chain::with_runs_of(folder, &[&last.plans.id, &last.loading.id], scenario)?;
        Ok(Self { study, scenario })
    }

    /// What the day came to, against a usual one.
    pub fn closing_report(&self, summary: &Summary) -> String {
        let total = |name: &str| summary.model.get(name).and_then(|total| total.as_u64()).unwrap_or(0);
        let StudyRecord { expansion, vehicle_hours: usual, .. } = self.study;
        let (all, informed) =
            (self.study.history.last().map_or(0, |last| last.trips), total("informed_trips"));
        let hours = expansion * total("travel_ms") as f64 / 3.6e6;
        let minutes = |ms: u64, trips: u64| match trips {
            0 => "none".into(),
            _ => format!(
                "{} trips of {:.1} minutes",
                expanded(trips, expansion),
                ms as f64 / trips as f64 / 60e3
            ),
        };
        format!(
            "The day takes {hours:.1} vehicle-hours, {:.1} {} than the study's {usual:.1}\n  \
             informed  {}\n  the rest  {}\n  diverted  {} times",
            (hours - usual).abs(),
            if hours < usual { "fewer" } else { "more" },
            minutes(total("informed_travel_ms"), informed),
            minutes(total("travel_ms") - total("informed_travel_ms"), all.saturating_sub(informed)),
            expanded(total("diversions"), expansion),
        )
    }
}
