//! What a run was asked to do. It is kept with the results, so that `resume` and `verify` need only the folder.

use std::path::PathBuf;

use anyhow::Context;
use serde::{Deserialize, Serialize};
use tidewarp_checkpoint::{RunId, Settings};
use tidewarp_model::Scenario;
use tidewarp_results::{Folder, Writer};

use crate::Models;
use crate::exit::Exit;

/// The files that the scenario names, which are too large and too binary for JSON. Its version is the request's.
const FILES: &str = "scenario-files.bin";

#[derive(Serialize, Deserialize)]
pub struct Request {
    pub engine: Engine,
    pub scenario: Scenario,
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
}

impl Request {
    pub fn load(folder: &Folder) -> anyhow::Result<Self> {
        let read = || {
            let mut request: Self = folder.read_json(Folder::REQUEST)?.with_context(|| {
                format!("{} holds no run: it has no {}", folder.path().display(), Folder::REQUEST)
            })?;
            if let Some(files) = folder.read(FILES)? {
                request.scenario.files = postcard::from_bytes(&files).context(FILES)?;
            }
            anyhow::Ok(request)
        };
        read().map_err(Exit::BadInput.mark())
    }

    pub fn save(&self, folder: &Writer, models: &Models) -> anyhow::Result<()> {
        let mut scenario = self.scenario.clone();
        let files = std::mem::take(&mut scenario.files);
        if !files.is_empty() {
            folder.write(FILES, &postcard::to_stdvec(&files)?)?;
        }
        for (name, table) in models.hooks(&self.scenario).label_files(&self.scenario)? {
            folder.write(name, &table)?;
        }
        Ok(folder.write_json(Folder::REQUEST, &Self { engine: self.engine.clone(), scenario })?)
    }
}
