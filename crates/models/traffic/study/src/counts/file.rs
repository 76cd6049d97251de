//! The rows of a file of counts, in the user's ids.

use std::collections::HashSet;
use std::hash::Hash;
use std::ops::Range;
use std::path::Path;

use tidewarp::Time;
use tidewarp_import::{Column, Errors, InputError, Located, Place, Table, parse_span};

use super::{HOUR_MS, lanes, other_columns};

/// Beside one of the first, a `volume` is some model's.
const COUNTS: [&str; 10] = [
    "count",
    "counts",
    "obs_volume",
    "observed",
    "observed_volume",
    "count_volume",
    "volume",
    "vehicles",
    "flow",
    "vol",
];
const FLAGS: [&str; 11] = ["0", "1", "y", "n", "yes", "no", "t", "f", "true", "false", "x"];
const LINKS: [&str; 2] = ["link_id", "link"];
const ENDS: [&[&str]; 2] = [
    &["from_node_id", "from_node", "start_node_id", "start_node", "a_node", "a", "i_node", "init_node"],
    &["to_node_id", "to_node", "end_node_id", "end_node", "b_node", "b", "j_node", "term_node"],
];
const DIRECTIONS: [&str; 5] = ["direction", "dir", "travel_direction", "travel_dir", "bound"];
/// These are directions under any heading.
const BOUNDS: [&str; 8] = ["nb", "sb", "eb", "wb", "northbound", "southbound", "eastbound", "westbound"];
const CLASSES: [&str; 8] =
    ["class", "vehicle_class", "veh_class", "vehicle_type", "veh_type", "mode", "mode_type", "agent_type"];
pub const EVERY_CLASS: [&str; 5] = ["all", "any", "total", "all vehicles", "vehicles"];
pub const BEGINNINGS: [&str; 3] = ["from", "start", "begin"];
const ENDINGS: [&str; 3] = ["to", "end", "until"];
const DAY: Time = 86_400_000;

#[derive(Clone)]
pub struct Row {
    pub place: Place,
    pub link_id: Option<String>,
    /// The nodes that the counted vehicles drove from and to.
    pub ends: [Option<String>; 2],
    pub direction: Option<String>,
    pub lane: Option<String>,
    pub period: Option<Range<Time>>,
    /// Only a link of a screenline may have none.
    pub vehicles: Option<f64>,
    /// `None` for all vehicles.
    pub class: Option<String>,
    pub screenline: Option<String>,
    pub weight: f64,
    pub is_held_out: Option<bool>,
    /// What the columns hold that were not read.
    pub others: Vec<String>,
}

impl Row {
    /// Where, when and which vehicles were counted, apart from the lane.
    pub fn subject(&self) -> impl Eq + Hash + use<> {
        let Self { link_id, ends, direction, period, class, screenline, .. } = self.clone();
        (link_id, ends, direction, period, class, screenline)
    }

    /// Otherwise it is for a whole screenline.
    pub fn has_site(&self) -> bool {
        self.screenline.is_none() || self.link_id.is_some() || self.ends != [None, None]
    }
}

/// The rows that can be read, and what was not used. The others add to `errors`, and one whose count is missing is
/// passed over.
pub fn read(
    file: &Path,
    text: &[u8],
    has_classes: bool,
    lasts_a_day: bool,
    errors: &mut Errors,
) -> Result<(Vec<Row>, Vec<String>), InputError> {
    let mut table = Table::of_bytes(file, text, &COUNTS)?;
    let names = names_of_counts(file, text)?;
    let ends = ENDS.map(|names| table.column(names));
    let [link, count] = match ends {
        [Some(_), Some(_)] => [table.column(&LINKS), table.required_columns([&names])?[0]],
        _ => table.required_columns([&LINKS, &names])?,
    };
    let [direction, class] = [table.column(&DIRECTIONS), table.column(&CLASSES)];
    let [from, to] = [BEGINNINGS, ENDINGS].map(|words| {
        let bare = |heading: &str| heading.replace("time", "").replace("period", "").replace('_', "");
        let column = table.headings().position(|heading| words.contains(&bare(heading).as_str()));
        table.take(column?)
    });
    let span = table.column(&["time_period", "period", "interval", "time"]).filter(|_| from.is_none());
    let lane = lanes::column(&mut table);
    let [screenline, weight] = ["screenline", "weight"].map(|name| table.column(&[name]));
    let held_out = table.column(&["held_out", "holdout"]);
    let known =
        [screenline, weight, held_out, lane, link, count, ends[0], ends[1], direction, class, from, to, span];
    let others = Vec::from_iter((0..table.headings().count()).filter(|&at| !known.contains(&Some(at))));

    let (mut rows, rate, mut bounds) = (Vec::new(), table.hours_of_rate(count), HashSet::new());
    errors.keep(table.each_row(|row| {
        let is_missing = |text: &str| ["-", "n/a", "nan"].contains(&text.to_lowercase().as_str());
        let count = count.filter(|_| !row.text(count).is_some_and(is_missing));
        let vehicles = row.amount_in(count)?;
        // A class is counted apart even where its figure is missing.
        let apart = row.text(class).filter(|_| has_classes);
        if vehicles.is_none() && row.id(screenline).or(row.id(lane)).or(apart).is_none() {
            return Ok(());
        }
        let own_class = row.text(class).filter(|class| !EVERY_CLASS.contains(&class.to_lowercase().as_str()));
        if own_class.is_some() && !has_classes {
            let fix = "here a count is set against all vehicles, so add up the classes; `calibrate` takes them singly";
            return Err(row.wrong(class, fix));
        }
        let id = |column| row.id(column).map(String::from);
        let period = period(row, [from, to], span)?;
        let times = period.as_ref().zip(rate);
        if times.is_some_and(|(period, hours)| hours >= 24.0 && period.end.abs_diff(period.start) < DAY) {
            let problem = "the count is for whole days by its heading, and for only a part of one by its period";
            return Err(row.error(problem, "give the period's own count, with no unit in the heading"));
        }
        let times = times.map(|(period, hours)| period.end.abs_diff(period.start) as f64 / HOUR_MS / hours);
        let is_bound = |&at: &usize| {
            row.text(Some(at)).is_some_and(|text| BOUNDS.contains(&text.to_lowercase().as_str()))
        };
        let direction = direction.or(others.iter().copied().find(is_bound));
        bounds.extend(direction);
        rows.push(Row {
            place: row.place(),
            link_id: id(link),
            ends: ends.map(id),
            direction: id(direction),
            lane: id(lane),
            period,
            vehicles: vehicles.map(|vehicles| vehicles * times.unwrap_or(1.0)),
            class: own_class.map(String::from),
            screenline: id(screenline),
            weight: row.amount_in(weight)?.unwrap_or(1.0),
            is_held_out: row.flag_in(held_out)?,
            others: others.iter().map(|&at| id(Some(at)).unwrap_or_default()).collect(),
        });
        Ok(())
    }));

    let has_no_period = |row: &Row| row.period.is_none() && row.vehicles.is_some();
    bounds.into_iter().for_each(|at| _ = table.take(at));
    let mut unused = table.remainder();
    match rate.filter(|_| rows.iter().any(has_no_period)) {
        Some(1.0) => unused.push(
            "the unit of the hourly counts that have no from and to, which are set against the whole run"
                .into(),
        ),
        Some(hours) if hours < 24.0 || !lasts_a_day => {
            let problem = format!("the counts are for {hours} h, and nothing says when");
            return Err(table.heading_place().error(problem, "give that as the columns from and to"));
        }
        _ => {}
    }
    other_columns::check(&table, &others, &rows)?;
    lane.map_or(Ok(()), |_| lanes::check_stations(&rows, table.heading(lane)))?;
    let occasions = other_columns::occasions(&table, &others, &rows);
    Ok((lanes::added_up(rows, &occasions, &mut unused)?, unused))
}

/// Beside a volume, `observed` may say whether or when that was counted.
fn names_of_counts(file: &Path, text: &[u8]) -> Result<Vec<&'static str>, InputError> {
    let mut table = Table::of_bytes(file, text, &COUNTS)?;
    let others = Vec::from_iter(COUNTS.into_iter().filter(|&name| name != "observed"));
    let (first, second, mut cells) = (table.column(&COUNTS), table.column(&others), Vec::new());
    if second.is_some() && first != second {
        // Faulty rows are reported when the counts are read.
        _ = table.each_row(|row| {
            cells.extend(row.id(first).map(str::to_lowercase));
            Ok(())
        });
    }
    let all_are = |test: fn(&str) -> bool| !cells.is_empty() && cells.iter().all(|cell| test(cell));
    if all_are(|cell| cell.parse::<u16>().is_ok_and(|year| (1980..=2060).contains(&year))) {
        let problem = format!(
            "cannot tell whether `observed` holds the counts, or the year of `{}`",
            table.heading(second)
        );
        return Err(table.heading_place().error(problem, "head it count or year"));
    }
    let holds_no_counts = all_are(|cell| FLAGS.contains(&cell) || other_columns::is_a_date(cell));
    Ok(if holds_no_counts { others } else { COUNTS.to_vec() })
}

fn period(row: &Table, [from, to]: [Column; 2], span: Column) -> Result<Option<Range<Time>>, InputError> {
    if let Some(text) = row.text(span) {
        let fix = "write a period such as 07:00-08:00, or give the columns from and to";
        return parse_span(text).map(Some).ok_or_else(|| row.wrong(span, fix));
    }
    match (row.time_in(from)?, row.time_in(to)?) {
        (Some(start), Some(0)) => Ok(Some(start..DAY)),
        (Some(start), Some(end)) => Ok(Some(start..end)),
        (None, None) => Ok(None),
        _ => Err(row.error("only one of from and to is given", "give both, or neither")),
    }
}
