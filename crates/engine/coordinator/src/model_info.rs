//! What the coordinator needs to know of a model. This is the only place where a model's own code is run for an agent.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewarp_checkpoint::{Absent, HistoryId, Manifest, Parcel, PieceId, PieceKind, RunId, StopReason};
use tidewarp_format::{SCENARIO, Unreadable};
use tidewarp_kernel::Catalog;
use tidewarp_model::{ModelSpec, ModelVersion, Scenario, TileGeometry};

use crate::foresight::{ChainDetector, Foresight, Kinship};

/// What a tile costs the coordinator: its geometry, its owner, its load, and its place in the manifest.
const BYTES_FOR_A_TILE: u64 = 256;

/// A reason goes into the log and the record, which must stay small.
const LONGEST_REASON: usize = 1000;

/// Takes a saved scenario into memory.
pub fn open_scenario(piece: Parcel) -> Result<Scenario, Unreadable> {
    SCENARIO.decode_from(piece.into_reader())
}

/// A scenario as the coordinator holds it.
#[derive(Clone)]
pub enum HeldScenario {
    Submitted(Scenario),
    /// It is not opened, since a new coordinator takes up all the runs at once.
    Saved(PieceId, Parcel),
}

impl HeldScenario {
    pub(crate) fn to_piece(&self, history: HistoryId) -> (PieceId, Parcel) {
        match self {
            Self::Submitted(scenario) => {
                let bytes = SCENARIO.encode(scenario);
                (PieceId::of(history, PieceKind::Scenario, &bytes), bytes.into())
            }
            Self::Saved(piece, bytes) => (*piece, bytes.clone()),
        }
    }

    pub fn open(self) -> Result<Scenario, StopReason> {
        match self {
            Self::Submitted(scenario) => Ok(scenario),
            Self::Saved(piece, bytes) => {
                open_scenario(bytes).map_err(|unreadable| StopReason::RepeatedFailures {
                    last: format!("{:.LONGEST_REASON$}", unreadable.named(piece).to_string()),
                    absent: Absent::default(),
                })
            }
        }
    }
}

pub struct ModelOrder {
    pub scenario: HeldScenario,
    pub budget_bytes: u64,
    /// Whether the scenario came from the disks, and not from a client.
    pub is_saved: bool,
    /// What shows best which rules the run has followed, if it has any checkpoint.
    pub precedent: Option<Arc<Manifest>>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct ModelInfo {
    pub spec: ModelSpec,
    pub model_version: ModelVersion,
    pub state_version: Option<u64>,
    pub map: TileGeometry,
    pub least_bytes_of_an_lp: u64,
    /// If the run is in a chain.
    pub(crate) kinship: Option<Kinship>,
    /// The work of each tile in an earlier run like it.
    #[serde(skip)]
    pub(crate) foretold: Option<Vec<f32>>,
}

impl ModelInfo {
    pub fn build(scenario: &Scenario, catalog: &Catalog, budget_bytes: u64) -> Result<Self, StopReason> {
        let build = || {
            let detector = Arc::<ChainDetector>::default();
            let simulation = catalog(&detector.watch(scenario))
                .map_err(|error| StopReason::BadScenario(format!("{:.LONGEST_REASON$}", error.0)))?;
            let spec = simulation.spec();
            let needed = u64::from(spec.tiles()) * BYTES_FOR_A_TILE;
            if needed > budget_bytes {
                return Err(StopReason::NoRoom(format!(
                    "no room: the model has {} LPs in {} tiles, for which the coordinator would need {} MiB, and its \
                     budget is {} MiB. Use a smaller model, or give the agents more with --memory",
                    spec.lps,
                    spec.tiles(),
                    needed >> 20,
                    budget_bytes >> 20
                )));
            }
            let map = simulation.map();
            Ok(Self {
                kinship: detector.is_in_a_chain().then(|| Kinship::of(scenario, &spec, &map)),
                foretold: None,
                spec,
                model_version: scenario.model_version,
                state_version: simulation.state_version(),
                map,
                least_bytes_of_an_lp: simulation.least_bytes_of_an_lp(),
            })
        };
        catch_unwind(AssertUnwindSafe(build)).unwrap_or_else(|panic| {
            let text =
                panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
            // The reason goes into the record, which must stay small.
            let text: String = text.unwrap_or("no message").chars().take(500).collect();
            Err(StopReason::BadScenario(format!("the model panicked as it was built: {text}")))
        })
    }

    pub(crate) fn foretold_by(self, foresight: &mut Foresight, run: RunId) -> Self {
        Self { foretold: foresight.foretell(run, self.kinship.as_ref()), ..self }
    }

    pub(crate) fn bytes(&self) -> u64 {
        u64::from(self.spec.tiles()) * BYTES_FOR_A_TILE
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_model_that_panics_is_a_bad_scenario() {
        let catalog: Catalog = Arc::new(|_| panic!("no {}", std::hint::black_box("roads")));
        let reason = ModelInfo::build(&Scenario::default(), &catalog, 0).err();
        assert_eq!(
            reason,
            Some(StopReason::BadScenario("the model panicked as it was built: no roads".into()))
        );
    }
}
