//! Counts of single lanes. A road's count is the sum of all its lanes, at one station and on one day.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use tidewarp_import::InputError;
use tidewarp_import::reading::lists;

use super::file::Row;
use super::other_columns::has_word;

type Lanes<'a> = BTreeSet<&'a str>;

/// One of the rows' `others`, which says at what station or on what day they were counted.
pub struct Occasion {
    pub other: usize,
    pub is_a_station: bool,
}

fn lane_of(row: &Row) -> &str {
    row.lane.as_deref().unwrap_or_default()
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
pub fn doubt_stations(rows: &[Row], heading: &str) -> Option<String> {
    let mut firsts = HashMap::new();
    let is_a_lane = |row: &&Row| row.lane.as_ref().is_some_and(|lane| !lists("whole road", lane));
    rows.iter().filter(|_| has_word(heading, "stations")).filter(is_a_lane).find_map(|row| {
        let (first, lane) = (*firsts.entry(row.subject()).or_insert(lane_of(row)), lane_of(row));
        (stem(first) != stem(lane))
            .then(|| format!("cannot tell whether `{first}` and `{lane}` are lanes of one station"))
    })
}

/// The positions of the rows that count single lanes, for each road and class.
pub fn roads(rows: &[Row]) -> Vec<Vec<usize>> {
    let mut roads = HashMap::<_, Vec<_>>::new();
    for (at, row) in rows.iter().enumerate().filter(|(_, row)| row.lane.is_some()) {
        roads.entry(Row { period: None, ..row.clone() }.subject()).or_default().push(at);
    }
    Vec::from_iter(BTreeSet::from_iter(roads.into_values()))
}

/// Those of the occasions that tell apart whole counts of this road. Each lane may have a counter of its own, or a day.
/// Lanes of different kinds, such as `GP1` and `HOV1`, lie beside each other whatever stations count them.
pub fn spanning(rows: &[Row], road: &[usize], occasions: &[Occasion]) -> Vec<usize> {
    let cells = |other: usize| road.iter().map(move |&at| (&rows[at].others[other], lane_of(&rows[at])));
    let spans_lanes = |&&Occasion { other, is_a_station }: &&Occasion| {
        let (mut firsts, mut stations) = (HashMap::new(), HashMap::new());
        let has_its_own = |(station, lane): (_, &str)| {
            let kind = lane.trim_end_matches(|c: char| !c.is_alphabetic()).to_owned();
            (lists("bounds", &kind) || lists("kinds of lanes", &kind))
                && *stations.entry(kind).or_insert(station) == station
        };
        cells(other).any(|(own, lane)| *firsts.entry(own).or_insert(lane) != lane)
            && cells(other).all(|(own, _)| !own.is_empty())
            && !(is_a_station && cells(other).all(has_its_own))
    };
    occasions.iter().filter(spans_lanes).map(|occasion| occasion.other).collect()
}

/// Rows that differ only in their lane make one count, unless a lane has none.
pub fn added_up(
    rows: Vec<Row>,
    occasions: &[Occasion],
    warnings: &mut Vec<String>,
) -> Result<Vec<Row>, InputError> {
    let mut sums = HashMap::new();
    for road in roads(&rows) {
        sums.extend(sums_of_road(&rows, &road, &spanning(&rows, &road, occasions))?);
    }
    let partial = sums.values().filter(|sum| sum.is_none()).count();
    warnings.extend(
        (partial > 0).then(|| format!("not used: counts that lack one of their road's lanes: {partial}")),
    );
    let count = |(at, row): (usize, Row)| match sums.get(&at) {
        Some(&vehicles) => Some(Row { vehicles, ..row }),
        None => row.lane.is_none().then_some(row),
    };
    Ok(rows.into_iter().enumerate().filter_map(count).collect())
}

/// Each is given with the position of its first row.
fn sums_of_road(
    rows: &[Row],
    road: &[usize],
    occasions: &[usize],
) -> Result<Vec<(usize, Option<f64>)>, InputError> {
    let mut lanes_at = BTreeMap::<_, Lanes>::new();
    let mut sums = HashMap::<_, Vec<(usize, Option<f64>, Lanes)>>::new();
    for (at, row, lane) in road.iter().map(|&at| (at, &rows[at], lane_of(&rows[at]))) {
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
            let fix = "if they do, state that column as \"ignored\" in counts.toml; otherwise give them the same names";
            return Err(rows[road[0]].place.clone().error(problem, fix));
        }
        wholes.insert(own, Lanes::from_iter(alike.flat_map(|set| set.iter().copied())));
    }
    let counts = sums.iter().flat_map(|((_, occasion), sums)| {
        let whole = &wholes[&lanes_at[occasion]];
        sums.iter().map(move |(at, sum, lanes)| (*at, sum.filter(|_| lanes == whole)))
    });
    Ok(counts.collect())
}
