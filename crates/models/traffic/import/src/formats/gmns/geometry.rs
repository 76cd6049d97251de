//! The shapes of links, in `geometry.csv` or in a column of their own.

use std::collections::HashMap;
use std::path::Path;

use crate::formats::table::Table;
use crate::notes::{Kind, Notes};
use crate::problem::{Located, Result};
use crate::roads::Point;

pub fn read_geometry(path: &Path, notes: &mut Notes) -> Result<HashMap<String, Vec<Point>>> {
    let (mut table, mut shapes) = (Table::of_import(path, &["geometry_id"], notes)?, HashMap::new());
    let [id, geometry] = table.required_columns([&["geometry_id"], &["geometry"]])?;
    table.each_row(|table| {
        if let Some(text) = table.text(geometry)
            && shapes.insert(table.required_id(id)?.into(), line_string(text, table)?).is_some()
        {
            notes.tally(Kind::Remark, "shapes that replace an earlier one with the same geometry_id", table);
        }
        Ok(())
    })?;
    Ok(shapes)
}

/// The points of a well-known-text line. Heights are dropped, and the parts of a multi-line are joined.
pub fn line_string(text: &str, at: &impl Located) -> Result<Vec<Point>> {
    if text.ends_with("EMPTY") {
        return Ok(Vec::new());
    }
    let point = |text: &str| {
        let words = text.split([' ', '(', ')']).filter(|word| !word.is_empty());
        let mut numbers = words.map(|word| word.parse().ok().filter(|number: &f64| number.is_finite()));
        Some([numbers.next()??, numbers.next()??])
    };
    let points = text.split_once('(').and_then(|(_, list)| list.split(',').map(point).collect());
    points.ok_or_else(|| at.error("cannot read the geometry", "write LINESTRING (x y, x y, ...), or nothing"))
}
