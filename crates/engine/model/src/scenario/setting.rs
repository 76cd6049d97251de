//! Typed access to a scenario's keys, with errors that say where and what is allowed.

use std::fmt::Display;
use std::ops::RangeInclusive;
use std::rc::Rc;

use bytes::Bytes;
use indexmap::IndexMap;

use super::tree::{self, Node, Origin, QUOTED, Value};
use super::{EarlierRun, Scenario, ScenarioError, parse_clock, parse_duration};
use crate::Time;

type Result<T> = std::result::Result<T, ScenarioError>;

/// A place in a scenario, which may hold a value, a list, a table or nothing.
#[derive(Clone)]
pub struct Setting<'a> {
    scenario: &'a Scenario,
    /// The whole key, such as `demand.hotspot[0].radius`.
    key: String,
    node: Option<Rc<Node>>,
    parent: Option<Rc<Setting<'a>>>,
}

impl<'a> Setting<'a> {
    pub(super) fn root(scenario: &'a Scenario, node: Rc<Node>) -> Self {
        Self { scenario, key: String::new(), node: Some(node), parent: None }
    }

    /// That of the scenario which it is in.
    pub fn model_version(&self) -> super::ModelVersion {
        self.scenario.model_version
    }

    /// A key of this table. Asking for a key is what allows it, and an absent table acts as an empty one.
    pub fn get(&self, name: &str) -> Self {
        if let Some(node) = &self.node {
            node.asked.borrow_mut().insert(name.into());
        }
        self.entry(name, self.table().and_then(|table| table.get(name)))
    }

    /// Supplies a default, written as it would be after `--set`: `1.0`, `"15m"` or `"[trips, events]"`.
    pub fn or(mut self, default: impl Display) -> Self {
        let origin = self.origin();
        self.node.get_or_insert_with(|| tree::parse_loosely(&default.to_string(), origin));
        self
    }

    /// This setting, unless it is absent.
    pub fn optional(self) -> Option<Self> {
        self.node.is_some().then_some(self)
    }

    /// A whole number within this range.
    pub fn integer<T: TryFrom<i128> + PartialOrd + Display>(&self, range: RangeInclusive<T>) -> Result<T> {
        self.expect(format_args!("a whole number from {} to {}", range.start(), range.end()), |value| {
            let Value::Integer(integer, _) = *value else { return None };
            T::try_from(integer).ok().filter(|integer| range.contains(integer))
        })
    }

    /// A finite number, written with or without a fraction.
    pub fn number(&self, range: RangeInclusive<f64>) -> Result<f64> {
        self.expect(format_args!("a number from {:?} to {:?}", range.start(), range.end()), |value| {
            let number = match *value {
                Value::Integer(integer, _) => integer as f64,
                Value::Float(float) => float,
                _ => return None,
            };
            (number.is_finite() && range.contains(&number)).then_some(number)
        })
    }

    /// `true` or `false`.
    pub fn flag(&self) -> Result<bool> {
        self.expect("true or false", |value| if let Value::Flag(flag) = *value { Some(flag) } else { None })
    }

    /// Any text.
    pub fn text(&self) -> Result<String> {
        self.expect_text("text in quotes", |text| Some(text.into()))
    }

    /// The name of something in the user's own data, which may be written as text or as a whole number.
    /// A number keeps its spelling, so `1_2` is not `12`.
    pub fn identifier(&self) -> Result<String> {
        self.expect("text in quotes or a whole number", |value| match value {
            Value::Text(text) | Value::Integer(_, text) => Some(text.clone()),
            _ => None,
        })
    }

    /// A time of day, in milliseconds since midnight.
    pub fn clock(&self) -> Result<Time> {
        self.expect_text(r#"a time such as "07:30" or "07:30:15""#, parse_clock)
    }

    /// A span such as `"15m"`, in milliseconds.
    pub fn duration(&self, range_ms: RangeInclusive<Time>) -> Result<Time> {
        let (least, most) = (range_ms.start(), range_ms.end());
        self.expect_text(
            format_args!(r#"a duration such as "30s", "15m" or "1h", from {least} to {most} ms"#),
            |text| parse_duration(text).filter(|duration| range_ms.contains(duration)),
        )
    }

    /// The value that goes with the word found here.
    pub fn choice<T: Clone>(&self, choices: &[(&str, T)]) -> Result<T> {
        let words: Vec<String> = choices.iter().map(|(word, _)| format!("{word:?}")).collect();
        self.expect_text(format_args!("one of {}", words.join(", ")), |text| {
            choices.iter().find(|(word, _)| *word == text).map(|(_, value)| value.clone())
        })
    }

    /// The items of a list or of an array of tables; none if it is absent.
    pub fn list(&self) -> Result<Vec<Self>> {
        let list = self.clone().or("[]");
        list.expect("a list", |value| matches!(value, Value::List(_)).then(|| list.items()))
    }

    /// A list of exactly `N` items.
    pub fn tuple<const N: usize>(&self) -> Result<[Self; N]> {
        self.expect(format_args!("a list of {N}"), |_| self.items().try_into().ok())
    }

    /// Every key of a table whose keys the user chooses; none if it is absent.
    pub fn entries(&self) -> Result<Vec<(String, Self)>> {
        self.check_table()?;
        Ok(self.own_entries().map(|(name, _)| (name.clone(), self.get(name))).collect())
    }

    /// The contents of the file that `[files]` names under this key.
    pub fn file(&self, key: &str) -> Result<Bytes> {
        match &self.parent {
            Some(parent) => parent.file(key),
            None => {
                let setting = self.get("files").get(key);
                setting.expect_text("a path, relative to the scenario", |_| Some(()))?;
                let contents = self.scenario.files.get(key).cloned();
                contents.ok_or_else(|| setting.error("the file's contents did not come with the scenario"))
            }
        }
    }

    /// The finished run whose name is found here, to read its tables.
    pub fn earlier_run(&self) -> Result<EarlierRun> {
        let is_plain =
            |name: &str| name.chars().all(|letter| letter.is_ascii_alphanumeric() || letter == '-');
        self.expect_text("the name of a run", |name| {
            let is_admitted = self.scenario.earlier_runs.0.as_ref().is_none_or(|source| source.admits(name));
            (is_plain(name) && is_admitted).then(|| self.scenario.earlier_runs.named(name))
        })
    }

    /// The shelf of this scenario, and of every other that differs from it only by overrides of these keys at the top.
    pub fn shelf(&self, ignored: &[&str]) -> super::Shelf {
        super::Shelf::new(self.scenario, ignored)
    }

    /// The scenario as it was before the override that gave this key, or all of it if none did.
    pub fn scenario_before(&self) -> Scenario {
        let mut scenario = self.scenario.clone();
        if let Origin::Override(position) = self.origin() {
            scenario.overrides.truncate(position);
        }
        scenario
    }

    /// An error at this key, for rules of the model's own. The problem should say what is allowed.
    pub fn error(&self, problem: impl Display) -> ScenarioError {
        let separator = if self.key.is_empty() { "" } else { ": " };
        ScenarioError(format!(
            "{}: {:.QUOTED$}{separator}{problem}",
            self.origin().describe(self.scenario),
            self.key
        ))
    }

    /// Fails at the first key that nobody has asked for. [`Scenario::read`] does this itself.
    pub fn refuse_unknown_keys(&self) -> Result<()> {
        let Some(node) = &self.node else { return Ok(()) };
        if !node.asked.borrow().is_empty() {
            self.check_table()?;
        }
        for (name, child) in self.own_entries() {
            let (asked, entry) = (node.asked.borrow(), self.entry(name, Some(child)));
            if !asked.contains(name) {
                let allowed = Vec::from_iter(asked.iter().map(String::as_str)).join(", ");
                return Err(entry.error(format!("unknown key; allowed here: {allowed}")));
            }
            entry.refuse_unknown_keys()?;
        }
        self.items().iter().try_for_each(Self::refuse_unknown_keys)
    }

    fn expect<T>(&self, allowed: impl Display, convert: impl FnOnce(&Value) -> Option<T>) -> Result<T> {
        let Some(node) = &self.node else {
            return Err(self
                .reason_for_absence()
                .unwrap_or_else(|| self.error(format!("missing; expected {allowed}"))));
        };
        convert(&node.value).ok_or_else(|| self.error(format!("found {}; expected {allowed}", node.value)))
    }

    fn expect_text<T>(&self, allowed: impl Display, convert: impl FnOnce(&str) -> Option<T>) -> Result<T> {
        self.expect(allowed, |value| if let Value::Text(text) = value { convert(text) } else { None })
    }

    fn check_table(&self) -> Result<()> {
        let is_table = |value: &Value| matches!(value, Value::Table(_)).then_some(());
        self.node.as_ref().map_or(Ok(()), |_| self.expect("a table", is_table))
    }

    /// A key is mostly missing because it, or its table, is misspelt, and that is the line to point at.
    fn reason_for_absence(&self) -> Option<ScenarioError> {
        let parent = self.parent.as_ref()?;
        let Some(table) = &parent.node else { return parent.reason_for_absence() };
        let wanted = self.key.rsplit('.').next()?;
        let is_misspelling = |name: &String| {
            !table.asked.borrow().contains(name) && strsim::normalized_damerau_levenshtein(name, wanted) > 0.7
        };
        let Some((name, node)) = parent.own_entries().find(|(name, _)| is_misspelling(name)) else {
            return parent.check_table().err();
        };
        Some(
            parent
                .entry(name, Some(node))
                .error(format!("unknown key; expected `{wanted}`, which is missing")),
        )
    }

    fn origin(&self) -> Origin {
        let inherited = || self.parent.as_ref().map_or(Origin::Byte(0), |parent| parent.origin());
        self.node.as_ref().map_or_else(inherited, |node| node.origin)
    }

    fn table(&self) -> Option<&IndexMap<String, Rc<Node>>> {
        if let Value::Table(entries) = &self.node.as_ref()?.value { Some(entries) } else { None }
    }

    fn own_entries(&self) -> impl Iterator<Item = (&String, &Rc<Node>)> {
        self.table().into_iter().flatten()
    }

    fn items(&self) -> Vec<Self> {
        let Some(Node { value: Value::List(items), .. }) = self.node.as_deref() else { return Vec::new() };
        let item = |(index, node)| self.child(format!("{}[{index}]", self.key), Some(node));
        items.iter().enumerate().map(item).collect()
    }

    fn entry(&self, name: &str, node: Option<&Rc<Node>>) -> Self {
        self.child(if self.key.is_empty() { name.into() } else { format!("{}.{name}", self.key) }, node)
    }

    fn child(&self, key: String, node: Option<&Rc<Node>>) -> Self {
        Self { scenario: self.scenario, key, node: node.cloned(), parent: Some(Rc::new(self.clone())) }
    }
}
