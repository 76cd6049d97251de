//! What a client sends.

use serde::{Deserialize, Serialize};
use tidewarp_checkpoint::Settings;
use tidewarp_model::Scenario;

/// `PUT /runs/RUN`, as JSON or in the `submission` format.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Submission {
    pub scenario: Scenario,
    #[serde(default)]
    pub settings: Settings,
}

/// `POST /runs/RUN/cancel`.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Cancellation {
    pub reason: Option<String>,
}

/// `POST /runs/RUN/resume`.
#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Resumption {
    /// `None` keeps those of the last checkpoint.
    pub settings: Option<Settings>,
    /// Whether to compute again any pieces that have no copy left.
    pub recompute: bool,
    /// Hosts whose etcd members are gone for good.
    pub dead: Vec<String>,
}

/// `POST /dead`.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Declaration {
    /// See [`Resumption::dead`].
    pub dead: Vec<String>,
}
