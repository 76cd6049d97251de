//! A finished comparison or ranking as an appraisal takes it: each project's verdict, and whether that may be given a price.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail, ensure};
use tidewarp::{Chain, Folder, Scenario};
use tidewarp_import::Provenance;

use crate::Purpose;
use crate::changed_links::ChangedLink;
use crate::comparison::{Comparison, ComparisonRecord};
use crate::demand::Assumption;
use crate::demand::surplus::Worth;
use crate::project::Project;
use crate::ranking::{Ranking, RankingRecord};
use crate::study::State;
use crate::verdict::{Effect, Verdict};

/// The last method of release 0.7, two of whose figures were wrong.
const METHOD_OF_0_7: u32 = 3;

const SAMPLE: &str = "Only a sample of the trips was driven. Judge the project again, without --sample-only.";
const HALVED_TOLLS: &str = "Release 0.7 judged it, and took some of the tolls of the trips that it adds or ends for time. \
                            Judge the project again.";

pub struct Judged {
    /// The digest of the study that it rests on.
    pub study: String,
    pub scenario: Scenario,
    /// Those that are of no one project.
    pub warnings: Vec<String>,
    pub projects: Vec<Judgement>,
}

pub struct Judgement {
    pub project: String,
    pub verdict: Verdict,
    /// Earlier releases do not say.
    pub settled: Option<bool>,
    pub changes: Vec<ChangedLink>,
    pub warnings: Vec<String>,
    /// Why its figures may not be given a price.
    pub objection: Option<String>,
    /// Whether the folder's tables set its distances against those of a base that had more iterations, as release 0.7's may.
    pub has_drifted_base: bool,
}

impl Judged {
    pub const NEW_TRIPS: &str = "The project gives a way to trips that had none. What those trips gain is not known, and \
                                 their time and distance would count against it.";

    pub fn read(folder: &Folder) -> Result<Self> {
        let path = folder.path().display();
        ensure!(
            folder.path().is_dir(),
            "there is no folder {path}; make it with `tidewarp rank` or `tidewarp compare`"
        );
        // Each field is named, so that whoever adds an option must say what it means for an appraisal.
        let (asked, study, warnings, mut projects) = match Chain::is_in(folder)
            .then(|| Chain::purpose_in(folder))
            .transpose()?
        {
            Some(Purpose::Comparison(comparison)) => {
                let Comparison {
                    project,
                    capacities,
                    skim_period_ms: _,
                    sums_trips: _,
                    sums_speeds: _,
                    has_no_maps: _,
                    as_ranked: _,
                    terms: _,
                } = *comparison;
                ensure!(
                    capacities.is_none_or(|factor| factor == 1.0),
                    "{path} is a test of sensitivity, and not the project's verdict; name a comparison that was made \
                         without --capacities"
                );
                let record = ComparisonRecord::of_finished(folder)?;
                (vec![project], record.study.clone(), Vec::new(), vec![record.into()])
            }
            Some(Purpose::Ranking(ranking)) => {
                let Ranking { projects, by: _, sums_travel: _, terms: _ } = *ranking;
                let record = RankingRecord::of(folder)?.filter(|it| it.state == State::Finished);
                let record = record.with_context(|| {
                    format!("{path} has not finished; `tidewarp resume {path}` carries it on")
                })?;
                let judgements = record.projects.into_iter().map(|it| it.judgement());
                (projects, record.study, record.warnings, judgements.collect::<Result<_>>()?)
            }
            _ => bail!(
                "{path} holds no finished ranking or comparison; name the --out of `tidewarp rank` or `tidewarp compare`"
            ),
        };
        let (scenario, is_early) = (Chain::scenario_in(folder)?, Chain::method_in(folder)? <= METHOD_OF_0_7);
        let is_sample = Provenance::of(&scenario)?.sample < 1.0;
        let on_shared_base = |it: &Judgement| it.verdict.region.is_none().then_some(it.verdict.iterations);
        let furthest = projects.iter().filter_map(on_shared_base).max();
        for own in &mut projects {
            let project = asked.iter().find(|it| it.name == own.project);
            let project = project.with_context(|| format!("{path} was not asked about `{}`", own.project))?;
            own.objection = objection(&own.verdict, project, is_sample, is_early);
            own.has_drifted_base = is_early && on_shared_base(own).is_some_and(|it| Some(it) < furthest);
        }
        Ok(Self { study, scenario, warnings, projects })
    }
}

impl Judgement {
    pub fn has_fixed_demand(&self) -> bool {
        self.verdict.demand == Assumption::Fixed
    }

    /// That of a class's changed trips.
    pub fn worth(&self, class: usize) -> Worth {
        let own = self.verdict.gain.as_ref().and_then(|gain| gain.surplus.classes.get(class));
        own.map(|it| it.worth).unwrap_or_default()
    }

    /// Of the links that the project changes.
    pub fn link_ids(&self) -> BTreeSet<&str> {
        self.changes.iter().map(|it| it.link_id.as_str()).collect()
    }
}

impl From<ComparisonRecord> for Judgement {
    fn from(ComparisonRecord { project, verdict, settled, changes, warnings, .. }: ComparisonRecord) -> Self {
        Self { project, verdict, settled, changes, warnings, objection: None, has_drifted_base: false }
    }
}

fn objection(verdict: &Verdict, project: &Project, is_sample: bool, is_early: bool) -> Option<String> {
    let mut classes = verdict.gain.iter().flat_map(|gain| &gain.surplus.classes);
    let has_halved_tolls = is_early && classes.any(|it| it.worth.tolls != 0.0);
    match verdict.demand {
        // Early releases gave a verdict on a sample. Withholding it also means that no figure needs scaling up.
        _ if is_sample => Some(SAMPLE.into()),
        _ if verdict.effect == Effect::Unknown => {
            let reasons = Vec::from_iter(verdict.doubts.iter().map(|doubt| doubt.text.as_str()));
            Some(format!("The verdict was withheld. {}", reasons.join(" ")).trim_end().into())
        }
        _ if project.connected_trips > 0 => Some(Judged::NEW_TRIPS.into()),
        Assumption::Given { connected: 1.., .. } => Some(Judged::NEW_TRIPS.into()),
        Assumption::Elastic { .. } if has_halved_tolls => Some(HALVED_TOLLS.into()),
        Assumption::Fixed | Assumption::Elastic { .. } | Assumption::Given { .. } => None,
    }
}
