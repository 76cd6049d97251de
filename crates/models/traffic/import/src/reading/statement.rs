//! What a user states about a table: a role for any of its columns, and for any label in one of them.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Entry, words_of};
use crate::problem::{Place, Result};

pub const ROLES: &str =
    r#"a role may be "vehicles", "not driven", "ignored", { class = "truck" } or { total_of = ["a", "b"] }"#;

#[derive(Clone, Debug, PartialEq)]
pub enum Role {
    /// A column that tells the rows apart, such as `origin` or `lane`.
    Key(String),
    Vehicles(Vehicles),
    /// Trips that are listed as skipped.
    NotDriven,
    Ignored,
}

/// What is left open here comes from the row, or else from the table.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Vehicles {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub class: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub period: Option<String>,
    /// The figures are persons, and so many of them make a vehicle.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub persons_per_vehicle: Option<f64>,
    /// The figures add up those of these names, so they count only where those have none.
    #[serde(default)]
    pub total_of: Vec<String>,
}

impl Role {
    pub const VEHICLES: Self = Self::Vehicles(Vehicles {
        class: None,
        period: None,
        persons_per_vehicle: None,
        total_of: Vec::new(),
    });

    pub fn of_class(class: &str) -> Self {
        Self::Vehicles(Vehicles { class: Some(class.into()), ..Vehicles::default() })
    }

    pub fn vehicles(&self) -> Option<&Vehicles> {
        if let Self::Vehicles(vehicles) = self { Some(vehicles) } else { None }
    }
}

impl Serialize for Role {
    fn serialize<S: Serializer>(&self, output: S) -> std::result::Result<S::Ok, S::Error> {
        match self {
            Self::Key(key) => output.serialize_str(key),
            Self::Vehicles(vehicles) => vehicles.serialize(output),
            Self::NotDriven => output.serialize_str("not driven"),
            Self::Ignored => output.serialize_str("ignored"),
        }
    }
}

impl<'de> Deserialize<'de> for Role {
    fn deserialize<D: Deserializer<'de>>(input: D) -> std::result::Result<Self, D::Error> {
        use serde::de::Error;
        Ok(match toml::Value::deserialize(input)? {
            toml::Value::String(word) => match word.as_str() {
                "vehicles" => Self::VEHICLES,
                "not driven" => Self::NotDriven,
                "ignored" => Self::Ignored,
                _ => Self::Key(word),
            },
            table => {
                let vehicles: Vehicles =
                    table.try_into().map_err(|error| D::Error::custom(error.message()))?;
                if vehicles.persons_per_vehicle.is_some_and(|persons| !(1.0..=1000.0).contains(&persons)) {
                    return Err(D::Error::custom("persons_per_vehicle must be from 1 to 1000"));
                }
                if vehicles.class.as_ref().is_some_and(|class| class.trim().is_empty()) {
                    return Err(D::Error::custom("the class has no name"));
                }
                Self::Vehicles(vehicles)
            }
        })
    }
}

/// A string of TOML, on one line.
pub fn quoted(text: &str) -> String {
    serde_json::Value::from(text).to_string().replace('\u{7f}', "\\u007f")
}

/// As a statement has it.
impl fmt::Display for Role {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Vehicles { class, period, persons_per_vehicle, total_of } = match self {
            Self::Key(key) => return out.write_str(&quoted(key)),
            Self::NotDriven => return out.write_str("\"not driven\""),
            Self::Ignored => return out.write_str("\"ignored\""),
            _ if *self == Self::VEHICLES => return out.write_str("\"vehicles\""),
            Self::Vehicles(vehicles) => vehicles,
        };
        let parts = Vec::from_iter(total_of.iter().map(|name| quoted(name))).join(", ");
        let keys = [
            class.as_ref().map(|class| format!("class = {}", quoted(class))),
            period.as_ref().map(|period| format!("period = {}", quoted(period))),
            persons_per_vehicle.map(|persons| format!("persons_per_vehicle = {persons}")),
            (!parts.is_empty()).then(|| format!("total_of = [{parts}]")),
        ];
        write!(out, "{{ {} }}", Vec::from_iter(keys.into_iter().flatten()).join(", "))
    }
}

pub type Roles = BTreeMap<String, Role>;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Statement {
    pub columns: Roles,
    /// By the heading of their column.
    pub labels: BTreeMap<String, Roles>,
    /// Where it stands, unless there is none.
    #[serde(skip)]
    pub place: Option<Place>,
    /// The table that it is for, if its columns were stated for the one that this takes the place of.
    #[serde(skip)]
    pub inherits_columns: Option<Place>,
    /// The same for its labels, of which that table need not have all.
    #[serde(skip)]
    pub inherits_labels: Option<Place>,
}

/// A name may be spelt in another case, or with other marks between its words, if that leaves no doubt.
pub fn position_of(name: &str, names: &[String]) -> Option<usize> {
    let key = words_of(name).concat();
    let alike = Vec::from_iter((0..names.len()).filter(|&at| words_of(&names[at]).concat() == key));
    names.iter().position(|own| own == name).or(alike.first().copied().filter(|_| alike.len() == 1))
}

impl Statement {
    /// What is stated for each of `names`, which are those of columns or of one column's labels.
    /// Whatever would have no effect is refused.
    pub fn place_among<T: Clone>(
        &self,
        stated: &BTreeMap<String, T>,
        names: &[String],
    ) -> Result<Vec<Option<T>>> {
        let mut placed = vec![None; names.len()];
        for (name, value) in stated {
            if placed[self.find(name, names)?].replace(value.clone()).is_some() {
                return Err(self.error(format!("`{name}` is stated twice"), "delete one of its lines"));
            }
        }
        Ok(placed)
    }

    /// Of the labels' roles, or of their columns, those that the table must have, if it has these names.
    pub fn binding<T: Clone>(&self, stated: &BTreeMap<String, T>, names: &[String]) -> BTreeMap<String, T> {
        let mut binding = stated.clone();
        binding.retain(|name, _| self.inherits_labels.is_none() || position_of(name, names).is_some());
        binding
    }

    /// Gives some of a column's labels these roles, which may be among `keys`.
    pub fn apply(&self, roles: &Roles, labels: &mut [Entry], keys: &[&str]) -> Result<()> {
        let names = Vec::from_iter(labels.iter().map(|label| label.name.clone()));
        for (label, role) in labels.iter_mut().zip(self.place_among(&self.binding(roles, &names), &names)?) {
            if let Some(Role::Key(word)) = &role
                && !keys.contains(&word.as_str())
            {
                return Err(self.error(format!("`{}` has the role `{word}`", label.name), ROLES));
            }
            role.into_iter().for_each(|role| (label.role, label.is_stated) = (role, true));
        }
        Ok(())
    }

    pub fn find(&self, name: &str, names: &[String]) -> Result<usize> {
        position_of(name, names).ok_or_else(|| {
            let some = Vec::from_iter(names.iter().take(40).map(|name| format!("`{name}`"))).join(", ");
            let fix = match self.inherits_columns {
                Some(_) => {
                    "give it the headings of the study's table, or state its own `columns` in a demand.toml"
                        .into()
                }
                None => format!("name one of {some}, or delete the line"),
            };
            self.error(format!("the table has no `{name}`"), fix)
        })
    }

    pub fn error(&self, problem: impl ToString, fix: impl ToString) -> crate::InputError {
        let place = self.place.as_ref().or(self.inherits_columns.as_ref()).or(self.inherits_labels.as_ref());
        place.cloned().expect("what is stated has a place").error(problem, fix)
    }
}
