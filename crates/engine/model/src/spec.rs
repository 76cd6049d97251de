//! What the engine knows of a model without knowing its types.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{ScenarioError, Time};

/// A run's size, span and output.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ModelSpec {
    pub lps: u32,
    /// A tile holds `2^tile_bits` consecutive LPs, unless the model has tiles of its own.
    pub tile_bits: u32,
    /// How many tiles the model's [`crate::Tiling`] has, if it has one.
    #[serde(default)]
    pub own_tiles: Option<u32>,
    pub start: Time,
    /// Events run for `start <= time < end`. At most `Time::MAX / 2`.
    pub end: Time,
    /// The least delay between two LPs. Only lock-step pacing uses it, and results never depend on it.
    pub lookahead: Time,
    /// A typical delay between two LPs: where the search for the best pace begins.
    pub typical_delay: Time,
    /// Whether ticks are milliseconds since midnight, and are shown as a time of day.
    pub time_of_day: bool,
    /// The tables to write. [`crate::Context::emit`] takes a position in this list.
    pub tables: Vec<Table>,
    /// The sums for the summary. [`crate::Context::add_to_total`] takes a position in this list.
    pub totals: Vec<Total>,
}

impl ModelSpec {
    /// A spec with tiles of at most 64 LPs and no output.
    pub fn new(lps: u32, span: Range<Time>, typical_delay: Time) -> Self {
        Self {
            lps,
            tile_bits: Self::usual_tile_bits(lps),
            own_tiles: None,
            start: span.start,
            end: span.end,
            lookahead: 1,
            typical_delay,
            time_of_day: false,
            tables: Vec::new(),
            totals: Vec::new(),
        }
    }

    /// Tiles of 64 LPs, or of fewer if that would make under 256 tiles.
    pub fn usual_tile_bits(lps: u32) -> u32 {
        (lps / 256).max(1).ilog2().min(6)
    }

    /// Whether the two can describe one run. Its tiles and its pace are each build's own choice.
    pub fn has_output_of(&self, other: &Self) -> bool {
        (self.start, self.end, &self.tables) == (other.start, other.end, &other.tables)
    }

    /// Says what is wrong, if no engine could run it.
    pub fn check(&self) -> Result<(), ScenarioError> {
        let Self { start, end, tile_bits, lps, own_tiles, .. } = *self;
        let is_repeated =
            |(index, table): &(usize, &Table)| self.tables[..*index].iter().any(|it| it.name == table.name);
        let problem = if end > Time::MAX / 2 {
            format!("it ends at tick {end}, and the latest end is {}", Time::MAX / 2)
        } else if start > end {
            let shown = |time| Self { end: Time::MAX, ..self.clone() }.format_time(time);
            format!("it ends at {}, before its start at {}", shown(end), shown(start))
        } else if tile_bits >= u32::BITS {
            format!("its `tile_bits` is {tile_bits}, and must be under {}", u32::BITS)
        } else if lps == 0 {
            "it has no LPs".into()
        } else if let Some(tiles) = own_tiles.filter(|tiles| !(1..=lps).contains(tiles)) {
            format!("it has {tiles} tiles for {lps} LPs")
        } else if let Some((_, table)) = self.tables.iter().enumerate().find(is_repeated) {
            format!("it has two tables named `{}`", table.name)
        } else {
            return Ok(());
        };
        Err(ScenarioError(format!("the model cannot be run: {problem}")))
    }

    /// Refuses columns or totals that readers could not tell apart. Results that have them already must still open.
    pub fn check_names(&self) -> Result<(), ScenarioError> {
        fn repeated<'a>(names: impl IntoIterator<Item = &'a str>) -> Option<&'a str> {
            let mut seen = std::collections::BTreeSet::new();
            names.into_iter().find(|&name| !seen.insert(name))
        }
        let in_table = |table: &Table| {
            let name = repeated(["time", "lp"].into_iter().chain(table.columns.iter().map(|it| &*it.name)))?;
            Some(format!(
                "its table `{}` has two columns named `{name}`, counting `time` and `lp`",
                table.name
            ))
        };
        let in_totals = repeated(self.totals.iter().map(|it| &*it.name));
        let problem = self
            .tables
            .iter()
            .find_map(in_table)
            .or(in_totals.map(|name| format!("it has two totals named `{name}`")));
        problem.map_or(Ok(()), |problem| Err(ScenarioError(format!("the model cannot be run: {problem}"))))
    }

    /// A time as a user would read it. The closing rows' `end + 1` is shown as the end.
    pub fn format_time(&self, time: Time) -> String {
        let time = time.min(self.end);
        if self.time_of_day { crate::format_clock(time) } else { format!("tick {time}") }
    }
}

/// An output table. Its rows begin with `time` and `lp`, which are not among the `columns`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Table {
    pub name: String,
    pub columns: Vec<Column>,
}

impl Table {
    pub fn new(name: &str, columns: &[(&str, ColumnKind)]) -> Self {
        let columns = columns.iter().map(|&(name, kind)| Column { name: name.into(), kind }).collect();
        Self { name: name.into(), columns }
    }

    /// Whether a run's `digest` leaves it out, so that a model can gain it and keep its digests.
    pub fn is_aside(&self) -> bool {
        self.name.starts_with("aside_")
    }

    /// The words in a row, `time` and `lp` included.
    pub fn width(&self) -> usize {
        2 + self.columns.len()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Column {
    pub name: String,
    pub kind: ColumnKind,
}

/// How to read a value, which a model always emits as 64 bits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ColumnKind {
    Bool,
    U32,
    U64,
    /// Emitted `as u64`.
    I64,
    /// Emitted with `to_bits`.
    F64,
}

impl ColumnKind {
    /// The largest word that a column of this kind can hold.
    pub fn largest(self) -> u64 {
        match self {
            Self::Bool => 1,
            Self::U32 => u32::MAX.into(),
            Self::U64 | Self::I64 | Self::F64 => u64::MAX,
        }
    }
}

/// A wrapping sum over all LPs, shown under `model` in the summary.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Total {
    pub name: String,
    pub format: TotalFormat,
}

impl Total {
    pub fn new(name: &str, format: TotalFormat) -> Self {
        Self { name: name.into(), format }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TotalFormat {
    Count,
    /// Sixteen hexadecimal digits.
    Hex,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn columns_and_totals_need_names_of_their_own() {
        let check = |columns: [&str; 2], totals: [&str; 2]| {
            let tables = vec![Table::new("trips", &columns.map(|name| (name, ColumnKind::U32)))];
            let totals = totals.map(|name| Total::new(name, TotalFormat::Count)).into();
            ModelSpec { tables, totals, ..ModelSpec::new(1, 0..9, 1) }.check_names().is_ok()
        };
        assert!(check(["a", "b"], ["a", "time"]));
        assert!(![["time", "b"], ["a", "lp"], ["a", "a"]].into_iter().any(|it| check(it, ["a", "b"])));
        assert!(!check(["a", "b"], ["a", "a"]));
    }
}
