//! What a run was asked to do. It is kept with the results, so that `resume` and `verify` need only the folder.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};
use tidewarp_checkpoint::{HistoryId, Lineage, RunId, Settings, SettingsPatch};
use tidewarp_client::KnownCluster;
use tidewarp_model::Scenario;
use tidewarp_results::{Folder, Needs, Writer, hex};

use crate::ModelSet;
use crate::distributed::local_files;
use crate::exit::Exit;
use crate::report::AfterRun;

/// The files that the scenario names, which are too large and too binary for JSON. Its version is the request's.
pub const FILES: &str = "scenario-files.bin";
const FIRST_TRIED: &str = "first_tried";
const NEVER: &str = "never";

#[derive(Deserialize)]
pub struct Request {
    pub engine: Engine,
    pub scenario: Scenario,
}

#[derive(Serialize)]
struct Saved<'a> {
    engine: &'a Engine,
    scenario: Map<String, Value>,
    /// The cluster's lineage before the folder's first submission, or [`NEVER`]. An earlier release noted neither.
    #[serde(skip_serializing_if = "Option::is_none")]
    first_tried: Option<Value>,
    /// For other programs to read while there is no summary.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    warnings: Vec<String>,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Engine {
    Sequential,
    /// Agents on this machine, which last as long as the command.
    Local {
        machines: u32,
        job: Job,
    },
    Cluster {
        urls: Vec<String>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        known: Option<KnownCluster>,
        credentials: PathBuf,
        job: Job,
    },
    /// The results were read from disks, and there is no run to go back to.
    Salvaged,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Job {
    pub run: RunId,
    #[serde(with = "tidewarp_format::tolerant")]
    pub settings: Settings,
    /// Those that this command names. A resumption sends no others, since the run may have been given new ones by other ways than its folder.
    #[serde(skip)]
    pub asked: SettingsPatch,
}

impl Engine {
    /// The same, for another run.
    pub fn for_run(&self, run: RunId) -> Self {
        let mut engine = self.clone();
        if let Self::Local { job, .. } | Self::Cluster { job, .. } = &mut engine {
            job.run = run;
        }
        engine
    }

    /// Adds what its agents keep in the command's folder.
    pub fn add_needs(&self, mut needs: Needs) -> Needs {
        if matches!(self, Self::Local { .. }) {
            needs.names.extend(local_files::NAMES.map(String::from));
        }
        needs
    }

    pub fn copies(&self) -> Option<u32> {
        self.job().map(|job| job.settings.copies)
    }

    pub fn job(&self) -> Option<&Job> {
        match self {
            Self::Local { job, .. } | Self::Cluster { job, .. } => Some(job),
            Self::Sequential | Self::Salvaged => None,
        }
    }
}

impl Request {
    pub fn load(folder: &Folder) -> anyhow::Result<Self> {
        Self::load_within_chain(folder)?.with_own_inputs(folder)
    }

    /// A chain may have been killed between replacing the inputs of an unfinished run and its request.
    pub fn load_within_chain(folder: &Folder) -> anyhow::Result<Self> {
        if holds_chain(folder) {
            let path = folder.path().display();
            return Err(Exit::BadInput
                .because(format!("{path} holds a chain of runs; name one of the results folders in it")));
        }
        if has_damaged_files(folder)? {
            let (refusal, around) = (another_scenario(folder, Folder::REQUEST), folder.within(".."));
            let cure = format!("{refusal}, or let `tidewarp resume {}` mend it", around.path().display());
            return Err(if holds_chain(&around) { Exit::BadInput.because(cure) } else { refusal });
        }
        let request = Self::load_from(folder, Folder::REQUEST)?;
        match folder.is_of_scenario(&request.fingerprint())? {
            Some(false) => Err(another_scenario(folder, Folder::REQUEST)),
            _ => Ok(request),
        }
    }

    /// The ids of the earlier runs whose tables come with it, once for each part.
    pub fn inputs(&self) -> impl Iterator<Item = &str> {
        self.scenario.files.keys().filter_map(|key| Some(key.split_once('/')?.0))
    }

    /// Refuses it if its files are gone, or bring only runs that it never names. No model could be run from it.
    pub fn with_own_inputs(self, folder: &Folder) -> anyhow::Result<Self> {
        let Scenario { text, overrides, files, .. } = &self.scenario;
        let ids = Vec::from_iter(self.inputs().filter(|id| id.parse::<RunId>().is_ok()));
        let is_named = |id: &&str| text.contains(id) || overrides.iter().any(|it| it.contains(id));
        let are_gone = files.is_empty() && !folder.index()?.inherited && folder.owns(FILES)?;
        if are_gone || !ids.is_empty() && !ids.iter().any(is_named) {
            return Err(another_scenario(folder, Folder::REQUEST));
        }
        Ok(self)
    }

    /// Of the scenario alone. How it is run may change.
    pub fn fingerprint(&self) -> String {
        fingerprint(&self.scenario)
    }

    /// The same, under the rules that give the tables of the folder's summary, if this build's would give others.
    /// It is not to be saved, since the build that began the run would not know those rules.
    pub fn load_for(folder: &Folder, models: &ModelSet) -> anyhow::Result<Self> {
        let mut request = Self::load(folder)?;
        if let Ok(Some(summary)) = folder.summary()
            && models.has_earlier_rules(&request.scenario)
        {
            models.build_for(&mut request.scenario, Some(&summary))?;
        }
        Ok(request)
    }

    pub fn load_from(folder: &Folder, name: &str) -> anyhow::Result<Self> {
        let read = || {
            let missing = || format!("{} holds no run: it has no {name}", folder.path().display());
            let mut request: Self = folder.read_json(name)?.with_context(missing)?;
            if let Some(files) = folder.read(FILES)? {
                request.scenario.files = postcard::from_bytes(&files).context(FILES)?;
            }
            if let Engine::Local { machines, .. } = request.engine {
                ensure!(machines <= local_files::MOST_AGENTS.into(), "{name} asks for {machines} agents");
            }
            anyhow::Ok(request)
        };
        read().map_err(Exit::BadInput.mark())
    }

    /// Records a folder's cluster, so that later commands do not depend on the machine that was named.
    pub fn note_cluster(folder: &Writer, known: &KnownCluster) -> anyhow::Result<()> {
        let known = serde_json::to_value(known)?;
        Self::amend(folder, |saved| {
            if let Some(cluster) =
                saved.get_mut("engine").and_then(|it| it.get_mut("cluster")?.as_object_mut())
            {
                cluster.insert("known".into(), known);
            }
        })
    }

    /// Records how a single run is now carried out. A chain records that for itself.
    pub fn note_engine(folder: &Writer, engine: &Engine) -> anyhow::Result<()> {
        let engine = serde_json::to_value(engine)?;
        if holds_chain(folder) {
            Ok(())
        } else {
            Self::amend(folder, |saved| _ = saved.insert("engine".into(), engine))
        }
    }

    /// To be called before any submission, with the cluster's lineage. Gives the one that it had before the folder's first.
    pub fn note_try(folder: &Writer, present: Lineage) -> anyhow::Result<Lineage> {
        let first = Self::amend(folder, |saved| {
            let first = saved.get_mut(FIRST_TRIED)?;
            if first == NEVER {
                *first = present.to_string().into();
            }
            first.as_str()?.parse().ok()
        })?;
        Ok(first.unwrap_or(Lineage::UNKNOWN))
    }

    fn amend<T>(folder: &Writer, change: impl FnOnce(&mut Map<String, Value>) -> T) -> anyhow::Result<T> {
        let name = if holds_chain(folder) { Folder::CHAIN } else { Folder::REQUEST };
        let mut saved: Map<String, Value> = folder.read_json(name)?.unwrap_or_default();
        saved.remove("format");
        let (before, answer) = (saved.clone(), change(&mut saved));
        if saved != before {
            folder.write_json(name, &saved)?;
        }
        Ok(answer)
    }

    /// What its results folder will hold, besides the tables and what the agents keep.
    pub fn needs(&self, models: &ModelSet, report: &AfterRun) -> anyhow::Result<Needs> {
        let hooks = models.hooks(&self.scenario);
        let derived: Vec<_> =
            [Folder::REPORT].iter().chain(hooks.report_files()).map(|&it| it.into()).collect();
        let mut names = vec![FILES.into(), Folder::TIMELINE.into()];
        names.extend(self.engine.job().filter(|job| job.settings.trace).map(|_| Folder::TRACE.into()));
        names.extend(derived.iter().filter(|_| !report.no_report).cloned());
        let files = hooks.label_files(&self.scenario)?.into_iter().map(|(name, file)| (name.into(), file));
        Ok(Needs { names, files: files.collect(), derived })
    }

    pub fn save(&self, folder: &Writer, models: &ModelSet) -> anyhow::Result<()> {
        // A chain's record vouches for its runs, whose scenarios change with `--recompute`.
        if !folder.has(Folder::REQUEST)? && !holds_chain(&folder.within("..")) {
            folder.note_scenario(self.fingerprint());
        }
        self.save_as(folder, Folder::REQUEST, models.hooks(&self.scenario).caveats(&self.scenario))
    }

    pub fn save_as(&self, folder: &Writer, name: &str, warnings: Vec<String>) -> anyhow::Result<()> {
        let mut scenario = self.scenario.clone();
        let files = std::mem::take(&mut scenario.files);
        if !files.is_empty() {
            folder.write(FILES, &postcard::to_stdvec(&files)?)?;
        }
        let mut scenario: Map<_, _> = serde_json::from_value(serde_json::to_value(scenario)?)?;
        // A version that was never noted stays so.
        scenario.retain(|_, value| !value.is_null());
        let first_tried = match folder.read_json::<Map<String, Value>>(name) {
            Ok(None) if self.engine.job().is_some() && !holds_chain(&folder.within("..")) => {
                Some(NEVER.into())
            }
            saved => saved.ok().flatten().and_then(|mut saved| saved.remove(FIRST_TRIED)),
        };
        // Its keys are then in the order that `amend` leaves, so a command that changes nothing leaves the same bytes.
        let saved = serde_json::to_value(Saved { engine: &self.engine, scenario, first_tried, warnings })?;
        Ok(folder.write_json(name, &saved)?)
    }
}

/// Whether a folder is that of a chain of runs, and not of one run.
pub fn holds_chain(folder: &Folder) -> bool {
    folder.place(Folder::CHAIN).exists()
}

/// A chain's run has no fingerprint in its index, so only their checksum vouches for its files. They may also be missing.
pub fn has_damaged_files(folder: &Folder) -> anyhow::Result<bool> {
    let check = || match folder.is_of_scenario("")? {
        Some(_) => Ok(()),
        None => folder.check_files(FILES.as_ref(), &[]),
    };
    match check() {
        Err(tidewarp_results::Error::Flawed { .. }) => Ok(true),
        checked => checked.map(|()| false).map_err(Exit::BadInput.mark()),
    }
}

/// Of a scenario with its files, which must stay as they are.
pub fn fingerprint(scenario: &Scenario) -> String {
    hex(HistoryId::of(RunId(0), scenario).scenario)
}

/// Whether a run's summary or its index shows that its rows are of this scenario.
pub fn is_noted_in(folder: &Folder, scenario: &Scenario) -> anyhow::Result<bool> {
    let own = fingerprint(scenario);
    Ok(folder.is_of_scenario(&own)? == Some(true)
        || folder.summary_of_all_rows()?.is_some_and(|summary| summary.scenario_fingerprint == Some(own)))
}

/// Refuses the request of this name.
pub fn another_scenario(folder: &Folder, name: &str) -> anyhow::Error {
    Exit::BadInput.because(format!(
        "in {}, {name} and {FILES} do not hold the scenario that its results are of; put back the folder's own",
        folder.path().display()
    ))
}

/// A results folder to read for some time, during which it may be moved.
pub fn open_folder(path: &Path) -> anyhow::Result<Folder> {
    let folder = Folder::at(path).pinned().with_context(|| format!("{} holds no run", path.display()));
    folder.map_err(Exit::BadInput.mark())
}
