//! The settings that a command names.

use std::time::Duration;

use serde::{Deserialize, Deserializer, Serialize};
use tidewarp_model::Time;

use crate::{Metric, Pacing, Placement, Priority, Settings};

macro_rules! patch_of {
    ($($key:ident: $kind:ty,)*) => {
        /// Some keys of [`Settings`]. A run keeps its own values of the others.
        ///
        /// Within postcard it must be encoded by `tidewarp_format::tolerant`, since it leaves those others out.
        #[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
        #[serde(default, deny_unknown_fields)]
        pub struct SettingsPatch {
            $(
                #[serde(deserialize_with = "named", skip_serializing_if = "Option::is_none")]
                pub $key: Option<$kind>,
            )*
        }

        impl SettingsPatch {
            /// Names every key.
            pub fn of(settings: &Settings) -> Self {
                Self { $($key: Some(settings.$key),)* }
            }

            pub fn laid_over(&self, settings: &Settings) -> Settings {
                Settings { $($key: self.$key.unwrap_or(settings.$key),)* }
            }

            /// Names the same keys, but gives them these values.
            #[must_use]
            pub fn with_values_of(&self, settings: &Settings) -> Self {
                Self { $($key: self.$key.map(|_| settings.$key),)* }
            }
        }
    };
}

patch_of! {
    workers: Option<u32>,
    machines: Option<u32>,
    runs_at_once: Option<u32>,
    balancer: Metric,
    placement: Placement,
    cell: Option<u32>,
    memory: u64,
    copies: u32,
    pacing: Pacing,
    step: Option<Time>,
    lead: Option<u32>,
    checkpoint_interval: Option<Duration>,
    worker_timeout: Duration,
    patience: Duration,
    churn: f64,
    churn_interval: Duration,
    trace: bool,
    held: bool,
    priority: Priority,
}

/// A key whose value is null is named all the same.
fn named<'de, T: Deserialize<'de>, D: Deserializer<'de>>(deserializer: D) -> Result<Option<T>, D::Error> {
    T::deserialize(deserializer).map(Some)
}

impl SettingsPatch {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Without the keys that only tune work, which a finished run does not take.
    #[must_use]
    pub fn without_tuning(&self) -> Self {
        Self { copies: self.copies, held: self.held, ..Self::default() }
    }

    /// See [`Settings::check`], each of whose rules is about one key.
    pub fn check(&self) -> Result<(), &'static str> {
        self.laid_over(&Settings::default()).check()
    }
}
