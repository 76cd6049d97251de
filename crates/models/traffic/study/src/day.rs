//! `tidewarp run STUDY`: one day on a study's routes, with a change that nobody expected.

use anyhow::{Context, Result};
use tidewarp::{Chain, Folder, Scenario, Summary, Time};
use tidewarp_assign::DAYS_OVERTIME_MS;
use tidewarp_model::{ModelVersion, format_clock};
use tidewarp_rows::attachment_key;
use tidewarp_traffic::{Edition, Incident, surveys_table};

use crate::changed_links::listing;
use crate::project::Project;
use crate::study::{StudyRecord, expanded};

pub struct Day {
    study: StudyRecord,
    /// It holds the study's routes, so its results stand alone. The overrides before `day` are the study's.
    pub scenario: Scenario,
    pub usual: UsualDay,
    /// The day without its surprise, if anyone is to hear news. That is what differs from it, so it is driven first.
    pub surveyed: Option<Scenario>,
}

/// What a day is set against.
pub enum UsualDay {
    /// All its trips arrived, under the day's rules.
    Study,
    /// The day has no surprise.
    Itself,
    /// The day without its surprise, which has to be driven too.
    Driven(Box<Scenario>),
}

fn key_of(setting: &str) -> &str {
    setting.split(['=', '.']).next().unwrap_or_default().trim()
}

fn incidents_of(scenario: &Scenario) -> Result<Vec<Incident>> {
    Ok(scenario.root()?.get("incident").list()?.iter().map(Incident::read).collect::<Result<_, _>>()?)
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
        let (studys_end, studys_edition) =
            (scenario.root()?.get("end").clock()?, Edition::number_for(&scenario)?);
        scenario.model_version = ModelVersion::Latest;
        let project = project.map(|path| Project::read(path, &scenario)).transpose()?;
        scenario.overrides.extend([
            format!("day={{usual='{}',informed={informed:?}}}", last.loading.id),
            format!("loading={{plans='{}',storage_percent={}}}", last.plans.id, last.storage_percent),
            "output.delays=true".into(),
        ]);
        let mut usual = Chain::with_runs_of(folder, &[&last.plans.id, &last.loading.id], scenario)?;
        let mut scenario = usual.clone();
        if let Some(Project { changes, changed_links, .. }) = &project {
            tidewarp::note(format_args!("The project changes {}", listing(changed_links)));
            scenario.overrides.push(crate::project::as_override(changes)?);
        }
        for setting in overrides {
            anyhow::ensure!(
                ["end", "output", "queues", "incident"].contains(&key_of(setting)),
                "--set {setting}: a day has the study's roads and trips; expected end, output, queues or incident"
            );
            scenario.overrides.push(setting.clone());
            usual.overrides.extend((key_of(setting) != "incident").then(|| setting.clone()));
        }
        let sets = |key| overrides.iter().any(|setting| key_of(setting) == key);
        if !sets("end") {
            let known = incidents_of(&usual)?;
            let ends = incidents_of(&scenario)?.into_iter().filter(|it| !known.contains(it)).map(|it| it.to);
            let last = ends.chain(project.iter().map(|it| it.last_hour)).fold(studys_end, Time::max);
            for scenario in [&mut scenario, &mut usual] {
                scenario.overrides.push(format!("end='{}'", format_clock(last + DAYS_OVERTIME_MS)));
            }
        }
        anyhow::ensure!(
            scenario.root()?.get("end").clock()? >= studys_end,
            "--set end: a day has all the study's trips; expected {} or later",
            format_clock(studys_end)
        );
        let (edition, has_surprise) = (Edition::number_for(&usual)?, usual.overrides != scenario.overrides);
        let has_news = has_surprise && informed > 0.0 && edition >= Edition::Refinements as u32;
        let surveyed = has_news.then(|| usual.clone());
        let usual = if last.unfinished == 0 && !sets("queues") && edition == studys_edition {
            UsualDay::Study
        } else if has_surprise {
            UsualDay::Driven(usual.into())
        } else {
            UsualDay::Itself
        };
        Ok(Self { study, scenario, usual, surveyed })
    }

    /// From the finished results of [`Self::surveyed`].
    pub fn take_surveys(&mut self, usual: &Folder) -> Result<()> {
        const RUN: &str = "usual-day";
        let table = surveys_table().name;
        for (number, part) in usual.file_names(&table)?.into_iter().enumerate() {
            let bytes =
                usual.read(&part)?.with_context(|| format!("{} is gone", usual.place(&part).display()))?;
            self.scenario.files.insert(attachment_key(RUN, &table, number), bytes.into());
        }
        self.scenario.overrides.push(format!("day.surveys='{RUN}'"));
        Ok(())
    }

    /// What the day came to, against a usual one, or else against the study.
    pub fn closing_report(&self, summary: &Summary, usual: Option<&Summary>) -> String {
        let total_of =
            |run: &Summary, name: &str| run.model.get(name).and_then(|it| it.as_u64()).unwrap_or(0);
        let (total, expansion) = (|name| total_of(summary, name), self.study.expansion);
        let hours_of = |run| expansion * total_of(run, "travel_ms") as f64 / 3.6e6;
        let (whose, usual) = usual
            .map_or(("the study's", self.study.vehicle_hours), |usual| ("a usual day's", hours_of(usual)));
        let (all, informed) =
            (self.study.history.last().map_or(0, |last| last.trips), total("informed_trips"));
        let hours = hours_of(summary);
        let minutes = |ms: u64, trips: u64| match trips {
            0 => "none".into(),
            _ => format!(
                "{} trips of {:.1} minutes",
                expanded(trips, expansion),
                ms as f64 / trips as f64 / 60e3
            ),
        };
        format!(
            "The day takes {hours:.1} vehicle-hours, {:.1} {} than {whose} {usual:.1}\n  \
             informed  {}\n  the rest  {}\n  diverted  {} times",
            (hours - usual).abs(),
            if hours < usual { "fewer" } else { "more" },
            minutes(total("informed_travel_ms"), informed),
            minutes(total("travel_ms") - total("informed_travel_ms"), all.saturating_sub(informed)),
            expanded(total("diversions"), expansion),
        )
    }
}
