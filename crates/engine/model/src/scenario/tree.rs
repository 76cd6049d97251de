//! A scenario's values with its overrides applied, each knowing where it was written.

use std::cell::RefCell;
use std::fmt;
use std::rc::Rc;

use indexmap::{IndexMap, IndexSet};
use toml::de::{DeTable, DeValue};

use super::{Scenario, ScenarioError};

/// Bounds the recursion that a hostile override could cause.
const MOST_STEPS_IN_A_KEY: usize = 16;
/// The same for lists and tables within each other.
const DEEPEST: usize = 100;
/// A message quotes no more of a text, a key or an override.
pub const QUOTED: usize = 200;

#[derive(Clone, Copy)]
pub enum Origin {
    /// A position in the text.
    Byte(usize),
    /// A position among the overrides.
    Override(usize),
}

impl Origin {
    pub fn describe(self, scenario: &Scenario) -> String {
        match self {
            Self::Byte(byte) => format!("{}:{}", scenario.file, 1 + lines_before(scenario, byte)),
            Self::Override(index) => {
                format!("{} (--set {:.QUOTED$})", scenario.file, scenario.overrides[index])
            }
        }
    }
}

fn lines_before(scenario: &Scenario, byte: usize) -> usize {
    scenario.text.bytes().take(byte).filter(|&byte| byte == b'\n').count()
}

#[derive(Clone)]
pub struct Node {
    pub origin: Origin,
    pub value: Value,
    /// The keys that the model looked for in this table, which are therefore the ones allowed.
    pub asked: RefCell<IndexSet<String>>,
}

#[derive(Clone)]
pub enum Value {
    Flag(bool),
    /// With its spelling, since `1_2` may be a name.
    Integer(i128, String),
    Float(f64),
    Text(String),
    List(Vec<Rc<Node>>),
    Table(IndexMap<String, Rc<Node>>),
}

impl fmt::Display for Value {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Flag(flag) => write!(formatter, "{flag}"),
            Self::Integer(integer, _) => write!(formatter, "{integer}"),
            Self::Float(float) => write!(formatter, "{float:?}"),
            Self::Text(text) => match text.char_indices().nth(QUOTED) {
                Some((end, _)) => write!(formatter, "{:?}...", &text[..end]),
                None => write!(formatter, "{text:?}"),
            },
            Self::List(items) => write!(formatter, "a list of {}", items.len()),
            Self::Table(_) => write!(formatter, "a table"),
        }
    }
}

pub fn node(origin: Origin, value: Value) -> Rc<Node> {
    Rc::new(Node { origin, value, asked: RefCell::default() })
}

pub fn parse(scenario: &Scenario) -> Result<Rc<Node>, ScenarioError> {
    let table = DeTable::parse(&scenario.text).map_err(|error| {
        let byte = error.span().map_or(0, |span| span.start);
        let line = scenario.text.lines().nth(lines_before(scenario, byte)).unwrap_or_default().trim();
        let place = Origin::Byte(byte).describe(scenario);
        ScenarioError(format!("{place}: `{line:.60}` is not valid TOML: {}", error.message()))
    })?;
    let mut root = convert(&DeValue::Table(table.into_inner()), "", &scenario.text, 0, 0, &Origin::Byte)
        .map_err(|origin| {
            let place = origin.describe(scenario);
            ScenarioError(format!("{place}: lists and tables are nested more than {DEEPEST} deep"))
        })?;
    for (index, setting) in scenario.overrides.iter().enumerate() {
        let origin = Origin::Override(index);
        apply_override(&mut root, setting, origin)
            .map_err(|problem| ScenarioError(format!("{}: {problem}", origin.describe(scenario))))?;
    }
    Ok(root)
}

/// `spelling` is the part of `source` that the value was read from. Fails with the place of a value that lies too deep.
fn convert(
    value: &DeValue,
    spelling: &str,
    source: &str,
    byte: usize,
    depth: usize,
    origin: &dyn Fn(usize) -> Origin,
) -> Result<Rc<Node>, Origin> {
    if depth > DEEPEST {
        return Err(origin(byte));
    }
    let value = match value {
        DeValue::Boolean(flag) => Value::Flag(*flag),
        DeValue::Integer(integer) => i128::from_str_radix(integer.as_str(), integer.radix()).map_or_else(
            |_| Value::Text(integer.to_string()),
            |number| Value::Integer(number, spelling.into()),
        ),
        DeValue::Float(float) => Value::Float(float.as_str().parse().unwrap_or(f64::NAN)),
        DeValue::String(text) => Value::Text(text.to_string()),
        DeValue::Datetime(time) => Value::Text(time.to_string()),
        DeValue::Array(items) => {
            let items = items.iter().map(|item| {
                convert(item.get_ref(), &source[item.span()], source, item.span().start, depth + 1, origin)
            });
            Value::List(items.collect::<Result<_, _>>()?)
        }
        DeValue::Table(table) => {
            let entry = |(key, value): (&toml::Spanned<toml::de::DeString>, &toml::Spanned<DeValue>)| {
                Ok((
                    key.get_ref().to_string(),
                    convert(
                        value.get_ref(),
                        &source[value.span()],
                        source,
                        key.span().start,
                        depth + 1,
                        origin,
                    )?,
                ))
            };
            Value::Table(table.iter().map(entry).collect::<Result<_, _>>()?)
        }
    };
    Ok(node(origin(byte), value))
}

/// Reads one value. Shells strip quotes, so what is not TOML is taken as text, or as a list of such values.
pub fn parse_loosely(text: &str, origin: Origin) -> Rc<Node> {
    let text = text.trim();
    if let Ok(value) = DeValue::parse(text)
        && let Ok(node) = convert(value.get_ref(), &text[value.span()], text, 0, 0, &|_| origin)
    {
        return node;
    }
    match text.strip_prefix('[').and_then(|rest| rest.strip_suffix(']')) {
        Some(items) if !items.contains('[') => {
            node(origin, Value::List(items.split(',').map(|item| parse_loosely(item, origin)).collect()))
        }
        _ => node(origin, Value::Text(text.into())),
    }
}

/// A key's steps are names or positions in lists: `a.b.0.c` and `a.b[0].c` are the same.
fn apply_override(root: &mut Rc<Node>, setting: &str, origin: Origin) -> Result<(), String> {
    const FORM: &str = "expected KEY=VALUE, such as city.intersections=20000";
    let (key, value) = setting.split_once('=').ok_or(FORM)?;
    let steps: Vec<&str> = key.trim().split(['.', '[']).map(|step| step.trim_end_matches(']')).collect();
    if steps.len() > MOST_STEPS_IN_A_KEY || steps.contains(&"") {
        return Err(FORM.into());
    }
    let empty_table = || node(origin, Value::Table(IndexMap::new()));
    let mut place = root;
    for (depth, &step) in steps.iter().enumerate() {
        let parent = steps[..depth].join(".");
        let value = &mut Rc::make_mut(place).value;
        if step == "0" && matches!(value, Value::Table(entries) if entries.is_empty()) {
            *value = Value::List(Vec::new());
        }
        place = match value {
            Value::Table(entries) => entries.entry(step.into()).or_insert_with(empty_table),
            Value::List(items) => {
                let length = items.len();
                let index = step.parse().ok().filter(|&index: &usize| index <= length).ok_or_else(|| {
                    format!(
                        "{parent}: is a list of {length}; expected a position from 0, or {length} to add one"
                    )
                })?;
                items.resize_with(length.max(index + 1), empty_table);
                &mut items[index]
            }
            other => return Err(format!("{parent}: is {other}, so it has no key `{step}`")),
        };
    }
    *place = parse_loosely(value, origin);
    Ok(())
}
