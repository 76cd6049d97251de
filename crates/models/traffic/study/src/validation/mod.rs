//! A study's last loading against what was observed: counts, journey times, and the usual criteria for both.

mod criteria;
mod flows;
mod journeys;
mod link_times;
mod outputs;
mod page;

use anyhow::{Result, ensure};
use criteria::Criterion;
use flows::Flows;
pub use journeys::JourneysFile;
use journeys::{Journey, JourneyTime, Journeys};
use link_times::LinkTimes;
pub(crate) use page::{base_map, line};
use tidewarp::report::Run;
use tidewarp::{Chain, Exit, Folder, Scenario, note};
use tidewarp_report::Roads;
use tidewarp_traffic::{link_stats_table, turn_tables};

use crate::counts::{Counts, CountsFile, Volumes};
use crate::names::roads_of;
use crate::study::StudyRecord;

const AS_AN_EARLIER_RELEASE: &str = "counts with no times are set against the whole run, as by the release that made this study. If they are for other hours, state their `period` in counts.toml";

/// The user's files of what was observed.
pub struct Surveys {
    pub counts: Option<CountsFile>,
    pub journeys: Option<JourneysFile>,
}

/// What those say, in a scenario's own links.
pub struct Observed {
    counts: Option<Counts>,
    journeys: Option<Journeys>,
}

pub struct Validation {
    roads: Roads,
    flows: Flows,
    journeys: Vec<JourneyTime>,
    criteria: Vec<Criterion>,
    pub warnings: Vec<String>,
}

impl Surveys {
    fn in_study(folder: &Folder) -> Result<Self> {
        Ok(Self { counts: CountsFile::in_study(folder)?, journeys: JourneysFile::in_study(folder)? })
    }

    pub fn are_given(&self) -> bool {
        self.counts.is_some() || self.journeys.is_some()
    }

    pub fn read(&self, scenario: &Scenario) -> Result<Observed> {
        Ok(Observed {
            counts: self.counts.as_ref().map(|file| Counts::read(file, scenario)).transpose()?,
            journeys: self.journeys.as_ref().map(|file| Journeys::read(file, scenario)).transpose()?,
        })
    }

    /// What a study's folder must hold for its report.
    pub fn into_files(self) -> impl Iterator<Item = (&'static str, Option<Vec<u8>>)> {
        let counts = self.counts.into_iter().flat_map(CountsFile::into_files);
        counts.chain(self.journeys.map(JourneysFile::into_file))
    }
}

impl Observed {
    /// How the files were read, and what they hold that is not used.
    pub fn notes(&self) -> impl Iterator<Item = &String> {
        let of_journeys = self.journeys.iter().flat_map(|journeys| &journeys.notes);
        self.counts.iter().flat_map(Counts::notes).chain(of_journeys)
    }
}

impl Validation {
    /// By the files of counts and journeys in a study's folder, into which it writes its tables.
    pub(crate) fn of_own_files(folder: &Folder, study: &StudyRecord, last: &Run) -> Result<Option<Self>> {
        let mut surveys = Surveys::in_study(folder).map_err(Exit::BadInput.mark())?;
        // Tables of files that have since been taken away are emptied.
        if !surveys.are_given() && !Self::is_in(folder)? {
            return Ok(None);
        }
        let (observed, doubt) = match surveys.read(&last.scenario) {
            Ok(observed) => (observed, None),
            // What an earlier release stored must open, though such counts are now refused.
            Err(doubt) if Chain::is_inherited_in(folder)? => {
                let may_be_untimed = surveys.counts.as_mut().is_some_and(CountsFile::assume_whole_run);
                match may_be_untimed.then(|| surveys.read(&last.scenario)) {
                    Some(Ok(observed)) => (observed, Some(AS_AN_EARLIER_RELEASE)),
                    _ => {
                        note(format_args!(
                            "warning: the report leaves out the validation, and its tables stay as they were: {doubt:#}"
                        ));
                        return Ok(None);
                    }
                }
            }
            Err(doubt) => return Err(Exit::BadInput.mark()(doubt)),
        };
        let mut validation = Self::of(&observed, (folder, study), last)?;
        if let Some(doubt) = doubt {
            note(format_args!("warning: {doubt}"));
            validation.warnings.push(doubt.into());
        }
        validation.write_into(folder)?;
        Ok(surveys
            .are_given()
            .then_some(validation)
            .inspect(|it| note(format_args!("{}", it.closing_report()))))
    }

    /// `last` is the study's last loading.
    pub fn of(observed: &Observed, (folder, study): (&Folder, &StudyRecord), last: &Run) -> Result<Self> {
        let (roads, table) = (roads_of(&last.scenario)?, link_stats_table());
        let journeys = observed.journeys.as_ref().map_or(&[][..], |journeys| &journeys.all);
        let mut volumes = observed.counts.as_ref().map(Volumes::new);
        let mut times = LinkTimes::new(&roads, journeys.iter().flat_map(|journey| journey.links()));
        for part in last.folder.file_names(&table.name)? {
            let words = tidewarp_rows::read_words(&table, std::fs::read(last.folder.place(part))?.into())?;
            for row in words.chunks(table.width()) {
                volumes.iter_mut().for_each(|volumes| volumes.add(row));
                times.add(row);
            }
        }
        let unturned = time_turns(&mut times, journeys, folder, study).err().map(|lack| {
            format!("journeys take a signal's mean wait over all its turns, since the study lacks the waits of each: {lack:#}")
        });
        let flows = match observed.counts.as_ref().zip(volumes) {
            Some((counts, volumes)) => Flows::of(counts, &volumes.by_count(), &roads)?,
            None => Flows::default(),
        };
        let journeys = Vec::from_iter(journeys.iter().map(|journey| journey.drive(&times)));
        let of_files = observed.notes().filter_map(|note| note.strip_prefix("warning: ")).map(String::from);
        let warnings = of_files
            .chain(flows.warnings.clone())
            .chain(journeys::unused_links(&journeys))
            .chain(unturned)
            .collect();
        let criteria = criteria::judge(&flows, &journeys, study.gap);
        Ok(Self { roads, flows, journeys, criteria, warnings })
    }
}

fn time_turns(
    times: &mut LinkTimes,
    journeys: &[Journey],
    folder: &Folder,
    study: &StudyRecord,
) -> Result<()> {
    let turns =
        journeys.iter().flat_map(|journey| journey.steps.windows(2)).map(|steps| [steps[0].0, steps[1].0]);
    let turns = Vec::from_iter(turns.filter(|[link, _]| times.is_split(link)));
    if let Some(last) = study.history.last().filter(|_| !turns.is_empty()) {
        let loading = Chain::fetched_in(folder, &last.loading.id)?;
        ensure!(turn_tables().iter().all(|table| loading.has(table)), "an earlier release made it");
        times.add_turns(&loading, &turns);
    }
    Ok(())
}

/// As a share of what was observed, unless that is nothing.
fn error(modelled: f64, observed: f64) -> Option<f64> {
    (observed > 0.0).then(|| (modelled - observed) / observed)
}
