//! Counts of single lanes. A road's count is the sum of all its lanes, at one station and on one day.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use tidewarp_import::{Column, InputError, Table};

use super::file::Row;
use super::lane_sums;
use super::other_columns::{LABELS, STATIONS, has_word};

const HEADINGS: [&str; 7] =
    ["lane", "lane_id", "lane_num", "lane_number", "lane_no", "lane_nr", "lane_index"];

/// Lanes that are named by these lie beside each other, whatever stations count them.
const KINDS: &str = "gp ml hov hot bus express aux general main nb sb eb wb";

type Lanes<'a> = BTreeSet<&'a str>;

/// Such as `lane`, `station_lane` or `counter_channel`, but not `lane_width` or `lane_count`.
pub fn column(table: &mut Table) -> Column {
    let names = |heading: &str, part: &str| {
        has_word(heading, part)
            && !heading.ends_with("count")
            && heading.split('_').all(|word| [part, STATIONS, LABELS].iter().any(|it| has_word(word, it)))
    };
    table.column(&HEADINGS).or_else(|| {
        let at = ["lane", "channel"].iter().find_map(|part| table.headings().position(|it| names(it, part)));
        table.take(at?)
    })
}

fn lane_of(row: &Row) -> Option<&str> {
    row.lane.as_deref().filter(|lane| lane_sums::reads_as_a_lane(lane))
}

/// What may name the station in a lane's name: `A` of `A2`, `17-` of `17-left`, or `101` of `1012`.
fn stem(lane: &str) -> &str {
    let before_number = lane.trim_end_matches(|it: char| it.is_ascii_digit());
    match lane.len() - before_number.len() {
        0 => lane.trim_end_matches(char::is_alphabetic),
        1 | 2 => before_number,
        _ => &lane[..lane.len() - 1],
    }
}

/// Under `station_lane`, `A1` and `B1` may be two lanes, or one that was counted twice.
pub fn check_stations(rows: &[Row], heading: &str) -> Result<(), InputError> {
    let mut firsts = HashMap::new();
    for row in rows.iter().filter(|_| has_word(heading, STATIONS)) {
        let Some(lane) = lane_of(row) else { continue };
        let first = *firsts.entry(row.subject()).or_insert(lane);
        if stem(first) != stem(lane) {
            let problem = format!("cannot tell whether `{first}` and `{lane}` are lanes of one station");
            return Err(row.place.clone().error(problem, "give the columns station and lane"));
        }
    }
    Ok(())
}

/// Rows that differ only in their lane make one count, unless a lane has none. One for all lanes stays as it is.
/// `occasions` are those of the rows' `others` that hold stations and days.
pub fn added_up(
    mut rows: Vec<Row>,
    occasions: &[usize],
    unused: &mut Vec<String>,
) -> Result<Vec<Row>, InputError> {
    lane_sums::settle(&mut rows, occasions)?;
    let mut roads = HashMap::<_, Vec<_>>::new();
    for (at, row) in rows.iter().enumerate() {
        if let Some(lane) = lane_of(row) {
            let road = Row { period: None, ..row.clone() }.subject();
            roads.entry(road).or_default().push(LaneRow { at, row, lane });
        }
    }
    let mut roads = Vec::from_iter(roads.into_values());
    roads.sort_by_key(|road| road[0].at);
    let mut sums = HashMap::new();
    for road in roads {
        sums.extend(sums_of_road(&road, occasions)?);
    }
    let partial = sums.values().filter(|sum| sum.is_none()).count();
    unused.extend((partial > 0).then(|| format!("counts that lack one of their road's lanes: {partial}")));
    let count = |(at, row): (usize, Row)| match sums.get(&at) {
        Some(&vehicles) => Some(Row { vehicles, ..row }),
        None => lane_of(&row).is_none().then_some(row),
    };
    Ok(rows.into_iter().enumerate().filter_map(count).collect())
}

struct LaneRow<'a> {
    at: usize,
    row: &'a Row,
    lane: &'a str,
}

/// Each is given with the position of its first row.
fn sums_of_road(road: &[LaneRow], occasions: &[usize]) -> Result<Vec<(usize, Option<f64>)>, InputError> {
    let names = Lanes::from_iter(road.iter().map(|it| it.lane));
    let joins_others = |lane: &str| {
        let is_counted =
            |part: &str| !part.is_empty() && names.iter().any(|it| *it != lane && it.ends_with(part));
        lane.split(['+', '&']).all(|part| part != lane && is_counted(part.trim()))
    };
    if let Some(sum) = road.iter().find(|it| joins_others(it.lane)) {
        let problem = format!("the lane or channel `{}` includes another that is counted too", sum.lane);
        return Err(sum
            .row
            .place
            .clone()
            .error(problem, "delete its rows, or call it total if it is the whole road"));
    }
    if let Some(it) = road.iter().find(|it| names.len() > 1 && it.lane.eq_ignore_ascii_case("all traffic")) {
        let problem = format!("cannot tell whether `{}` is a lane, or the sum of the lanes", it.lane);
        return Err(it.row.place.clone().error(problem, "call it general, or total"));
    }
    // Each lane may have a counter of its own, or a day.
    let spans_lanes = |&other: &usize| {
        let (mut firsts, mut places) = (HashMap::new(), HashMap::new());
        road.iter().any(|it| *firsts.entry(&it.row.others[other]).or_insert(it.lane) != it.lane)
            && road.iter().all(|it| !it.row.others[other].is_empty())
            && !road.iter().all(|it| {
                let (kind, own) =
                    (it.lane.trim_end_matches(|c: char| !c.is_alphabetic()), &it.row.others[other]);
                KINDS.split(' ').any(|it| it.eq_ignore_ascii_case(kind))
                    && *places.entry(kind).or_insert(own) == own
            })
    };
    let occasions = Vec::from_iter(occasions.iter().copied().filter(spans_lanes));
    let mut lanes_at = BTreeMap::<_, Lanes>::new();
    let mut sums = HashMap::<_, Vec<(usize, Option<f64>, Lanes)>>::new();
    for &LaneRow { at, row, lane } in road {
        let occasion = Vec::from_iter(occasions.iter().map(|&other| &row.others[other]));
        lanes_at.entry(occasion.clone()).or_default().insert(lane);
        let sums = sums.entry((row.period.clone(), occasion)).or_default();
        // A lane that comes again was counted on another day.
        match sums.iter_mut().find_map(|(_, sum, lanes)| lanes.insert(lane).then_some(sum)) {
            Some(sum) => *sum = sum.zip(row.vehicles).map(|(sum, more)| sum + more),
            None => sums.push((at, row.vehicles, Lanes::from([lane]))),
        }
    }
    let sets = BTreeSet::from_iter(lanes_at.values());
    let names_its_station = |(occasion, lanes): &(&Vec<&String>, &Lanes)| {
        occasion.iter().any(|station| lanes.iter().all(|lane| stem(lane).contains(station.as_str())))
    };
    let named = BTreeSet::from_iter(lanes_at.iter().filter(names_its_station).map(|it| it.1));
    let mut wholes = HashMap::new();
    for &own in &sets {
        let alike =
            sets.iter().filter(|set| set.iter().any(|it| own.iter().any(|lane| stem(lane) == stem(it))));
        if let Some(other) = sets.iter().find(|set| set.is_disjoint(own) && !named.contains(own))
            && !sets.iter().any(|set| set.is_superset(own) && set.is_superset(other))
        {
            let problem = format!(
                "cannot tell whether this road's lanes {own:?} lie beside {other:?}, which have another station or day"
            );
            let fix = "give them one station and day if they do, and otherwise the same names";
            return Err(road[0].row.place.clone().error(problem, fix));
        }
        wholes.insert(own, Lanes::from_iter(alike.flat_map(|set| set.iter().copied())));
    }
    let counts = sums.iter().flat_map(|((_, occasion), sums)| {
        let whole = &wholes[&lanes_at[occasion]];
        sums.iter().map(move |(at, sum, lanes)| (*at, sum.filter(|_| lanes == whole)))
    });
    Ok(counts.collect())
}
