//! What an import guessed, and what it was given and did not use. The scenario keeps both under `[import]`, so
//! that every result can repeat them.

use clap::ValueEnum;
use tidewarp_model::{ScenarioError, Setting};

use crate::units::{LengthUnit, SpeedUnit, TimeUnit};

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Caveats {
    pub guesses: Vec<Guess>,
    pub unused: Vec<String>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Guess {
    pub text: String,
    /// If it is a guess of a unit: which, and the name that was chosen.
    pub unit: Option<(Unit, String)>,
}

/// A unit that an import may have to guess. An option of the same name states it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unit {
    Length,
    Speed,
    Time,
    CapacityPer,
    CapacityScale,
}

impl Unit {
    pub const ALL: [Self; 5] =
        [Self::Length, Self::Speed, Self::Time, Self::CapacityPer, Self::CapacityScale];

    /// Its name in a scenario or a project.
    pub fn key(self) -> &'static str {
        match self {
            Self::Length => "length_unit",
            Self::Speed => "speed_unit",
            Self::Time => "time_unit",
            Self::CapacityPer => "capacity_per",
            Self::CapacityScale => "capacity_scale",
        }
    }

    pub fn option(self) -> String {
        format!("--{}", self.key().replace('_', "-"))
    }

    /// The name that an import writes for what a user may call `km` or `min`.
    pub fn standard_name(self, name: &str) -> String {
        let known = match self {
            Self::Length => LengthUnit::from_str(name, true).ok().map(LengthUnit::name),
            Self::Speed => SpeedUnit::from_str(name, true).ok().map(SpeedUnit::name),
            Self::Time => TimeUnit::named(name).map(TimeUnit::name),
            Self::CapacityPer | Self::CapacityScale => None,
        };
        known.unwrap_or_else(|| name.into())
    }
}

impl Caveats {
    pub(crate) fn read(root: &Setting) -> Result<Self, ScenarioError> {
        let import = root.get("import");
        let guess = |table: &Setting| {
            let stated = Unit::ALL.map(|unit| Some((unit, table.get(unit.key()).optional()?)));
            let unit = stated.into_iter().flatten().next().map(|(unit, name)| Ok((unit, name.identifier()?)));
            Ok(Guess { text: table.get("text").text()?, unit: unit.transpose()? })
        };
        Ok(Self {
            guesses: import.get("guesses").list()?.iter().map(guess).collect::<Result<_, _>>()?,
            unused: import.get("unused").list()?.iter().map(Setting::text).collect::<Result<_, _>>()?,
        })
    }

    /// The table `[import]` of a scenario.
    pub(crate) fn settings(&self) -> String {
        let quoted = |text: &str| toml::Value::from(text.replace(char::is_control, " ")).to_string();
        let guess = |Guess { text, unit }: &Guess| {
            let unit = unit.as_ref().map(|(unit, name)| format!("{} = {}, ", unit.key(), quoted(name)));
            format!("    {{ {}text = {} }},\n", unit.unwrap_or_default(), quoted(text))
        };
        let guesses = String::from_iter(self.guesses.iter().map(guess));
        let unused = String::from_iter(self.unused.iter().map(|text| format!("    {},\n", quoted(text))));
        format!("[import]  # every result repeats these\nguesses = [\n{guesses}]\nunused = [\n{unused}]\n")
    }

    /// One for the guesses and one for what is not used, each with a line for every item.
    pub fn warnings(&self) -> Vec<String> {
        let guesses = Vec::from_iter(self.guesses.iter().map(|guess| guess.text.clone()));
        let lists = [
            ("These results rest on guesses that the import made:", &guesses),
            ("These results leave out what the import was given and does not use:", &self.unused),
        ];
        let listed = |(heading, items): (&str, &Vec<String>)| {
            (!items.is_empty()).then(|| format!("{heading}\n  - {}", items.join("\n  - ")))
        };
        lists.into_iter().filter_map(listed).collect()
    }
}
