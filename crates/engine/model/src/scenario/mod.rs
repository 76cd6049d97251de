//! A scenario as data: it travels to agents whole, and they read no path that it names.

mod bounded;
mod clock;
mod earlier_run;
mod setting;
mod shelf;
mod text;
mod tree;
mod version;

use std::collections::BTreeMap;
use std::fmt;
use std::path::Path;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use clock::{format_clock, parse_clock, parse_duration};
pub use earlier_run::{EarlierRun, EarlierRuns, RowKeys, RowSource, Selection};
pub use setting::Setting;
pub use shelf::{Array, Arrays, Label, Shelf};
use text::Text;
pub use version::ModelVersion;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Scenario {
    /// The value of the `model` key.
    pub model: String,
    /// Which of that model's rules it is run by.
    #[serde(default = "ModelVersion::unnoted")]
    pub model_version: ModelVersion,
    /// The file's name, for messages.
    pub file: String,
    pub text: Text,
    /// `KEY=VALUE` settings that replace the text's.
    #[serde(deserialize_with = "bounded::overrides")]
    pub overrides: Vec<String>,
    /// The contents of the files that the `[files]` table names, by key.
    #[serde(deserialize_with = "bounded::files")]
    pub files: BTreeMap<String, Bytes>,
    /// Where [`Setting::earlier_run`] finds rows. Each process that runs the model supplies its own.
    #[serde(skip)]
    pub earlier_runs: EarlierRuns,
}

impl Scenario {
    /// A scenario from its text, without the files that it names. Only the syntax is checked.
    pub fn new(file: &str, text: &str, overrides: &[impl AsRef<str>]) -> Result<Self, ScenarioError> {
        let overrides = overrides.iter().map(|setting| setting.as_ref().into()).collect();
        let mut scenario = Self { file: file.into(), text: text.into(), overrides, ..Self::default() };
        scenario.model = scenario.root()?.get("model").text()?;
        Ok(scenario)
    }

    /// Reads a scenario, and the files that it names relative to its own folder. This is for the user's
    /// side only: an agent never calls it.
    pub fn load(path: &Path, overrides: &[impl AsRef<str>]) -> Result<Self, ScenarioError> {
        let name = path.display().to_string();
        let text = std::fs::read_to_string(path)
            .map_err(|error| ScenarioError(format!("{name}: cannot read the scenario: {error}")))?;
        let mut scenario = Self::new(&name, &text, overrides)?;
        let mut files = BTreeMap::new();
        for (key, setting) in scenario.root()?.get("files").entries()? {
            let file = path.with_file_name("").join(setting.text()?);
            let contents = std::fs::read(&file)
                .map_err(|error| setting.error(format!("cannot read {}: {error}", file.display())))?;
            files.insert(key, contents.into());
        }
        scenario.files = files;
        Ok(scenario)
    }

    /// Hands the settings to `read`, and then refuses any key that it did not ask for.
    ///
    /// ```
    /// # use tidewarp_model::Scenario;
    /// let scenario = Scenario::new("town.toml", "model = 'town'\n[town]\nhouses = 12", &["town.step=5m"])?;
    /// let (houses, step) = scenario.read(|root| {
    ///     let town = root.get("town");
    ///     Ok((town.get("houses").integer(1..=1000_u32)?, town.get("step").or("1s").duration(1..=3_600_000)?))
    /// })?;
    /// assert_eq!((houses, step), (12, 300_000));
    /// # Ok::<(), tidewarp_model::ScenarioError>(())
    /// ```
    pub fn read<'a, T>(
        &'a self,
        read: impl FnOnce(&Setting<'a>) -> Result<T, ScenarioError>,
    ) -> Result<T, ScenarioError> {
        let root = self.root()?;
        root.get("model").text()?;
        let value = read(&root)?;
        root.refuse_unknown_keys()?;
        Ok(value)
    }

    /// Roughly the memory that it takes.
    pub fn bytes(&self) -> usize {
        const BYTES_FOR_AN_ITEM: usize = 128;
        let shared = self.text.len() + self.files.values().map(Bytes::len).sum::<usize>();
        shared + self.unshared_bytes() + BYTES_FOR_AN_ITEM * (self.overrides.len() + self.files.len())
    }

    /// Of its names and overrides, which every clone copies.
    pub fn unshared_bytes(&self) -> usize {
        let names = [&self.model, &self.file].into_iter().chain(self.files.keys());
        names.chain(&self.overrides).map(String::len).sum()
    }

    /// The settings, with no check for unknown keys: for a look at one of them.
    pub fn root(&self) -> Result<Setting<'_>, ScenarioError> {
        Ok(Setting::root(self, tree::parse(self)?))
    }
}

/// Says where a scenario is wrong and what is allowed there.
#[derive(Clone, Debug, PartialEq)]
pub struct ScenarioError(pub String);

impl fmt::Display for ScenarioError {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&self.0)
    }
}

impl std::error::Error for ScenarioError {}
