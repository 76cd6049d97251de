//! Which of a model's rules a scenario asks for.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use super::ScenarioError;

/// See [`crate::Model::version`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Option<u32>", into = "Option<u32>")]
pub enum ModelVersion {
    /// The scenario has not been run yet.
    #[default]
    Latest,
    /// The run was begun with this one.
    Noted(u32),
    /// The run was saved before runs noted a version.
    Unnoted,
}

impl ModelVersion {
    /// Its number, for a model that has the `known` versions, and had `unnoted` when runs began to note theirs.
    pub fn among(self, known: RangeInclusive<u32>, unnoted: u32) -> Result<u32, ScenarioError> {
        match self {
            Self::Latest => Ok(*known.end()),
            Self::Unnoted => Ok(unnoted),
            Self::Noted(version) if known.contains(&version) => Ok(version),
            Self::Noted(version) => Err(ScenarioError(format!(
                "the run follows version {version} of its model, and this build has {} to {}; use the build that began it",
                known.start(),
                known.end()
            ))),
        }
    }

    /// For `#[serde(default)]`.
    pub fn unnoted() -> Self {
        Self::Unnoted
    }
}

impl From<Option<u32>> for ModelVersion {
    fn from(number: Option<u32>) -> Self {
        match number {
            Some(u32::MAX) => Self::Latest,
            Some(version) => Self::Noted(version),
            None => Self::Unnoted,
        }
    }
}

impl From<ModelVersion> for Option<u32> {
    fn from(version: ModelVersion) -> Self {
        match version {
            ModelVersion::Latest => Some(u32::MAX),
            ModelVersion::Noted(version) => Some(version),
            ModelVersion::Unnoted => None,
        }
    }
}
