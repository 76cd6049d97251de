//! A scenario as data: it travels to agents whole, and they read no path that it names.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Scenario {
    /// The value of the `model` key.
    pub model: String,
    /// The file's name, for messages.
    pub file: String,
    pub text: String,
    /// `KEY=VALUE` settings that replace the text's.
    pub overrides: Vec<String>,
    /// The contents of the files that the `[files]` table names, by key.
    pub files: BTreeMap<String, Bytes>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct ScenarioError(pub String);
