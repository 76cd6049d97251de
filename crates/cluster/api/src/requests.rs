//! What a client sends.

use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};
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
    pub settings: Option<SettingsPatch>,
    /// Whether to compute again any pieces that have no copy left.
    pub recompute: bool,
    /// Hosts whose etcd members are gone for good.
    pub dead: Vec<String>,
}

/// Some keys of [`Settings`]. A run keeps its own values of the others.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SettingsPatch(Map<String, Value>);

impl SettingsPatch {
    pub fn of(settings: &Settings) -> Self {
        let mut patch = Self::as_saved(settings);
        patch.0.insert("priority".into(), settings.priority.to_string().into());
        patch
    }

    /// Without the keys that are left out at their defaults.
    fn as_saved(settings: &Settings) -> Self {
        serde_json::to_value(settings).and_then(serde_json::from_value).expect("settings are a JSON object")
    }

    /// Sets only [`Settings::held`].
    pub fn held(is_held: bool) -> Self {
        Self(Map::from_iter([("held".into(), is_held.into())]))
    }

    /// Whether it has every key that tunes the work.
    pub fn is_whole(&self) -> bool {
        Self::as_saved(&Settings::default()).0.keys().all(|key| self.0.contains_key(key))
    }

    /// The same, but it may leave out `copies`.
    pub fn is_whole_but_for_copies(&self) -> bool {
        Self::as_saved(&Settings::default()).without_copies().0.keys().all(|key| self.0.contains_key(key))
    }

    /// Leaves the run as many copies as it has.
    #[must_use]
    pub fn without_copies(mut self) -> Self {
        self.0.remove("copies");
        self
    }

    pub fn laid_over(&self, settings: &Settings) -> serde_json::Result<Settings> {
        let Self(mut all) = Self::of(settings);
        all.extend(self.0.clone());
        serde_json::from_value(all.into())
    }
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
