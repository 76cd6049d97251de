//! What a client sends.

use serde::{Deserialize, Serialize};
use tidewarp_checkpoint::{Settings, SettingsPatch};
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
    /// The run keeps its own values of those that are not named.
    pub settings: Option<SettingsPatch>,
    /// Whether to compute again any pieces that have no copy left.
    pub recompute: bool,
    /// Hosts whose etcd members are gone for good.
    pub dead: Vec<String>,
}

/// `POST /dead` and `POST /retire`.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Declaration {
    /// See [`Resumption::dead`].
    pub dead: Vec<String>,
}

impl Declaration {
    /// It may name so many machines beyond the listed hosts.
    pub const MOST_GUESTS: usize = 1000;

    /// For the hosts that it names, to show that they are alive.
    pub const TIME_TO_ANSWER: std::time::Duration = std::time::Duration::from_secs(1);

    pub fn refusal(host: &str) -> String {
        format!(
            "{host} still answers, and to declare it dead could split the cluster; switch it off, or do not name it"
        )
    }
}

/// For which an agent holds `POST /drain` before it answers that its machine is still draining.
pub const LONGEST_DRAIN_REQUEST: std::time::Duration = std::time::Duration::from_secs(2);
