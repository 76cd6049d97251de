//! The columns of the file of links. The first eight are the same everywhere, and only a heading names the rest.

use crate::problem::{Place, Result};

/// Tail, head, capacity, length, time, B, power and speed.
pub const FIXED: usize = 8;
const USUAL_REST: [&str; 2] = ["toll", "link_type"];

/// The names of the columns after the fixed ones.
pub struct Columns(Vec<String>);

impl Columns {
    /// `comments` are the file's, in lower case, and `count` is the number of fields in a row.
    pub fn find(comments: &str, count: usize, place: Place) -> Result<Self> {
        let is_heading = |names: &Vec<String>| {
            names.len() == count
                && names.iter().any(|name| name.starts_with("cap") || name.starts_with("len"))
        };
        // Many files have their source's heading and then a standard one, which knows nothing of lanes.
        let headings = comments.lines().flat_map(readings).filter(is_heading);
        let Some(mut names) = headings.max_by_key(|names| names.iter().any(|name| counts_lanes(name))) else {
            let name = |at: usize| {
                USUAL_REST.get(at - FIXED).map_or_else(|| format!("number {}", at + 1), |&name| name.into())
            };
            return Ok(Self((FIXED..count).map(name).collect()));
        };
        for (start, usual) in [("cap", 2), ("len", 3)] {
            if let Some(at) = names.iter().position(|name| name.starts_with(start)).filter(|&at| at != usual)
            {
                let problem = format!("the heading has `{}` as column {}", names[at], at + 1);
                return Err(
                    place.error(problem, "put tail, head, capacity, length and time first, in that order")
                );
            }
        }
        if let Some(name) = names.iter().take(FIXED).find(|name| counts_lanes(name) || *name == "toll") {
            let fix = "move it after tail, head, capacity, length, time, B, power and speed";
            return Err(place.error(
                format!(
                    "the column of {} is among the first eight, whose meaning is fixed",
                    if name == "toll" { "tolls" } else { "lanes" }
                ),
                fix,
            ));
        }
        Ok(Self(names.split_off(FIXED.min(count))))
    }

    pub fn lanes(&self) -> Option<usize> {
        self.0.iter().position(|name| counts_lanes(name))
    }

    pub fn toll(&self) -> Option<usize> {
        self.0.iter().position(|name| name == "toll")
    }

    /// Each position among the rest that the import does not read, with its name. A link's type only describes it.
    pub fn unused(&self) -> impl Iterator<Item = (usize, &String)> {
        self.0
            .iter()
            .enumerate()
            .filter(|&(at, name)| ![self.lanes(), self.toll()].contains(&Some(at)) && !name.contains("type"))
    }
}

fn counts_lanes(name: &str) -> bool {
    name.contains("lanes") || name == "lane"
}

/// A heading's names, without their units, as tabs divide it and as any space does.
fn readings(line: &str) -> [Vec<String>; 2] {
    let outside_brackets = String::from_iter(line.split(['(', ')']).step_by(2)).replace(';', "");
    let names = |parts: Vec<&str>| {
        parts.into_iter().map(str::trim).filter(|name| !name.is_empty()).map(String::from).collect()
    };
    [names(outside_brackets.split('\t').collect()), names(outside_brackets.split_whitespace().collect())]
}
