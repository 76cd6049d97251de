//! What the map draws: a line for each link of a town, or a grid of cells over a larger city.
//! Either is a *mark*, and marks are numbered from 0.

use std::collections::HashMap;

use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::{Value, json};
use tidewarp_traffic::Link;

use crate::roads::{LinkName, Point, Roads};
use crate::scale::Scale;

/// With more, lines are too thin to see, and the page too large.
const MOST_LINES: usize = 100_000;
const CELLS_ON_A_SIDE: f64 = 256.0;
/// The page's coordinates run from 0 to this along the map's longer side, from the south-west.
const RESOLUTION: f64 = 1_000_000.0;

pub struct Map {
    corner: Point,
    /// The page's units for one of the network's.
    scale: f64,
    unit: Scale,
    size: Point,
    marks: Marks,
}

enum Marks {
    Lines(Lines),
    Cells { columns: u32, rows: u32 },
}

#[derive(Default)]
struct Lines {
    numbers: HashMap<LinkName, u32>,
    ids: Vec<String>,
    streets: Vec<String>,
    /// For each line, how many points it has, and then their coordinates.
    points: Vec<u32>,
}

impl Map {
    /// A map on which the links of all these networks fit.
    pub fn of(networks: &[&Roads]) -> Self {
        let (mut low, mut high) = ([f64::MAX; 2], [f64::MIN; 2]);
        for at in networks.iter().flat_map(|roads| (0..roads.intersections).map(|lp| roads.location(lp))) {
            (low, high) =
                ([0, 1].map(|axis| low[axis].min(at[axis])), [0, 1].map(|axis| high[axis].max(at[axis])));
        }
        let scale = RESOLUTION / (high[0] - low[0]).max(high[1] - low[1]).max(1e-9);
        let size = [0, 1].map(|axis| (high[axis] - low[axis]) * scale);
        let is_small = networks.iter().all(|roads| roads.links().nth(MOST_LINES).is_none());
        let [columns, rows] =
            size.map(|side| (side / RESOLUTION * CELLS_ON_A_SIDE).ceil().clamp(1.0, CELLS_ON_A_SIDE) as u32);
        let marks = if is_small { Marks::Lines(Lines::default()) } else { Marks::Cells { columns, rows } };
        let mut map = Self { corner: low, scale, unit: Scale::of(networks[0]), size, marks };
        if is_small {
            map.marks = Marks::Lines(map.lines(networks));
        }
        map
    }

    pub fn has_lines(&self) -> bool {
        matches!(self.marks, Marks::Lines(_))
    }

    pub fn marks(&self) -> usize {
        match &self.marks {
            Marks::Lines(lines) => lines.ids.len(),
            Marks::Cells { columns, rows } => (columns * rows) as usize,
        }
    }

    pub fn mark(&self, roads: &Roads, link: &Link) -> u32 {
        match self.marks {
            Marks::Lines(ref lines) => lines.numbers[&roads.link_name(link)],
            Marks::Cells { columns, rows } => {
                let cell = |along: u32| (f64::from(along) / RESOLUTION * CELLS_ON_A_SIDE) as u32;
                let [column, row] = self.on_page(roads.location(link.to)).map(cell);
                row.min(rows - 1) * columns + column.min(columns - 1)
            }
        }
    }

    pub fn on_page(&self, location: Point) -> [u32; 2] {
        [0, 1].map(|axis| ((location[axis] - self.corner[axis]) * self.scale) as u32)
    }

    pub fn to_json(&self) -> Value {
        let mut json = match &self.marks {
            Marks::Lines(lines) => {
                json!({ "size": self.size, "ids": lines.ids, "streets": lines.streets, "points": packed(&lines.points) })
            }
            Marks::Cells { columns, rows } => {
                json!({ "size": self.size, "columns": columns, "rows": rows, "side": RESOLUTION / CELLS_ON_A_SIDE })
            }
        };
        json["unit"] = json!(self.unit);
        json["steps_in_a_unit"] = self.scale.into();
        json
    }

    fn lines(&self, networks: &[&Roads]) -> Lines {
        let mut lines = Lines::default();
        for roads in networks {
            let flatten = flattening(roads);
            for link in roads.links() {
                lines.numbers.entry(roads.link_name(&link)).or_insert_with_key(|name| {
                    let shape = roads.shape(&link);
                    let course: Vec<Point> = match &flatten {
                        Some(flatten) if shape.len() > 2 => shape.into_iter().map(flatten).collect(),
                        _ => vec![roads.location(link.from), roads.location(link.to)],
                    };
                    lines.points.push(course.len() as u32);
                    lines.points.extend(course.into_iter().flat_map(|point| self.on_page(point)));
                    lines.ids.push(name.id.clone());
                    lines.streets.push(roads.street(link.id).into());
                    lines.ids.len() as u32 - 1
                });
            }
        }
        lines
    }
}

/// Takes the user's coordinates, which may be degrees, to the flat map. The outermost intersections are known
/// in both, and show how each axis was stretched.
fn flattening(roads: &Roads) -> Option<impl Fn(Point) -> Point> {
    let fit = |axis: usize| {
        let known = || {
            (0..roads.intersections)
                .filter_map(|lp| Some((roads.position(lp)?[axis], roads.location(lp)[axis])))
        };
        let low = known().min_by(|one, other| one.0.total_cmp(&other.0))?;
        let high = known().max_by(|one, other| one.0.total_cmp(&other.0)).filter(|high| high.0 > low.0)?;
        Some(move |along: f64| low.1 + (along - low.0) * (high.1 - low.1) / (high.0 - low.0))
    };
    let (east, north) = (fit(0)?, fit(1)?);
    Some(move |[x, y]: Point| [east(x), north(y)])
}

/// Their count and then the numbers, seven bits to a byte, in base64. Most are small.
pub fn packed(numbers: &[u32]) -> String {
    BASE64_STANDARD.encode(postcard::to_stdvec(numbers).expect("numbers always encode"))
}
