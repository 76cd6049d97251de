//! One demand, written as pairs, as flows with ids and as single trips, with further columns that do and do not matter. Each
//! is read rightly, or is refused for the column that matters, with a draft that works once that column is corrected.

use std::collections::BTreeMap;

use crate::drawn_tables::{Draws, PAIRS};
use crate::gmns::town;
use crate::rig::{Import, at};

const HOURS: [usize; 3] = [7, 8, 16];

/// Its heading, and its cell for each row.
type Column = (&'static str, Vec<String>);

struct Drawn {
    columns: Vec<Column>,
    /// What its author would state, by heading or label. The import may ask about nothing else.
    roles: BTreeMap<&'static str, &'static str>,
    /// The vehicles of each hour.
    expected: BTreeMap<u64, usize>,
}

impl Drawn {
    fn rows(&self) -> usize {
        self.columns[0].1.len()
    }

    fn add(&mut self, heading: &'static str, cell: impl FnMut(usize) -> String) {
        self.columns.push((heading, (0..self.rows()).map(cell).collect()));
    }

    /// Gives every row again, with a further column that says which of the two is to be loaded.
    fn repeat(&mut self, heading: &'static str, [kept, dropped]: [&'static str; 2]) {
        let rows = self.rows();
        self.columns.iter_mut().for_each(|(_, cells)| cells.extend_from_within(..));
        self.add(heading, |row| if row < rows { kept } else { dropped }.into());
        self.roles.extend([(heading, "\"ignored\""), (kept, "\"vehicles\""), (dropped, "\"ignored\"")]);
    }

    fn text(&self) -> String {
        let line = |cells: Vec<&str>| cells.join(",") + "\n";
        let rows = (0..self.rows()).map(|row| line(self.columns.iter().map(|it| &*it.1[row]).collect()));
        line(self.columns.iter().map(|it| it.0).collect()) + &String::from_iter(rows)
    }
}

fn draw(seed: u64) -> Drawn {
    let mut draws = Draws(seed << 20);
    let (is_a_list, has_ids) = (draws.below(2) == 0, draws.below(2) == 0);
    let (mut rows, mut expected) = (Vec::new(), BTreeMap::new());
    for (pair, hour) in PAIRS.into_iter().flat_map(|pair| HOURS.map(|hour| (pair, hour))) {
        let trips = 2 + draws.below(9);
        *expected.entry(hour as u64).or_default() += trips;
        rows.extend(if is_a_list { vec![(pair, hour, 1); trips] } else { vec![(pair, hour, trips)] });
    }
    let end = |heading, end: usize| (heading, rows.iter().map(|row| row.0[end].to_owned()).collect());
    let mut table =
        Drawn { columns: vec![end("origin", 0), end("destination", 1)], roles: BTreeMap::new(), expected };

    let minutes = Vec::from_iter(rows.iter().map(|_| if is_a_list { 1 + draws.below(30) } else { 0 }));
    let clock = |row: usize, later: usize| {
        format!("{:02}:{:02}", rows[row].1 + later / 60, minutes[row] + later % 60)
    };
    match draws.below(4) {
        0 => {
            table.add("start_time", |row| clock(row, 0));
            table.add("end_time", |row| clock(row, if is_a_list { 3 + row % 20 } else { 60 }));
        }
        1 if !is_a_list => {
            let heading = ["Hour Beginning", "dep_hr", "TOD hour"][draws.below(3)];
            table.add(heading, |row| rows[row].1.to_string());
            table.roles.insert(heading, "\"depart\"");
        }
        _ => table.add("depart", |row| clock(row, 0)),
    }
    if !is_a_list {
        let headings =
            ["trips", "volume", "flow", "vehicles", "count", "n", "Anzahl", "Trips (veh)", "Cars", "demand"];
        let is_timed = table.roles.is_empty();
        let heading = headings[draws.below(if is_timed { headings.len() } else { 3 })];
        table.add(heading, |row| rows[row].2.to_string());
        table.roles.insert(heading, "\"vehicles\"");
    } else if draws.below(3) == 0 {
        table.add("volume", |_| "1".into());
    }

    let has_a_plain_volume =
        ["trips", "volume", "flow"].iter().any(|it| table.roles.contains_key(it)) && table.roles.len() == 1;
    match draws.below(7) {
        0 if is_a_list || has_a_plain_volume => {
            let (heading, labels) = [
                ("date", ["2031-05-06", "2031-05-07"]),
                ("day_of_week", ["Tue", "Wed"]),
                ("Datum", ["6.5.2031", "7.5.2031"]),
            ][draws.below(3)];
            table.repeat(heading, labels);
        }
        1 if has_a_plain_volume => {
            let (heading, labels) = [
                ("statistic", ["Estimate", "MOE"]),
                ("Quelle", ["Modell", "Befragung"]),
                ("stat", ["1", "2"]),
            ][draws.below(3)];
            table.repeat(heading, labels);
        }
        2 if is_a_list || has_a_plain_volume => {
            table.add("mode", |_| "car".into());
            let (heading, labels) =
                [("role", ["driver", "passenger"]), ("is_driver", ["yes", "no"])][draws.below(2)];
            table.repeat(heading, labels);
        }
        3 if has_a_plain_volume => {
            let heading = ["visitor_trips", "Airport taxis", "external volume"][draws.below(3)];
            table.add(heading, |row| (row % 3).to_string());
            table.roles.insert(heading, "\"vehicles\"");
            rows.iter()
                .enumerate()
                .for_each(|(row, it)| *table.expected.entry(it.1 as u64).or_default() += row % 3);
        }
        _ => {}
    }
    for (heading, cells) in [
        ("distance", ["3.5", "12", "7"]),
        ("purpose", ["work", "shop", "other"]),
        ("travel_time", ["4", "9", "15"]),
        ("comment", ["", "checked", ""]),
    ] {
        if draws.below(3) == 0 {
            table.add(heading, |row| cells[row % rows.len() % 3].into());
        }
    }
    if has_ids {
        table.add(["trip_id", "agent_id"][draws.below(2)], |row| row.to_string());
    }
    (1..table.columns.len()).for_each(|place| table.columns.swap(place, draws.below(place + 1)));
    table
}

fn by_hour(import: &Import) -> BTreeMap<u64, usize> {
    let mut hours = BTreeMap::new();
    import.run("").iter().for_each(|trip| *hours.entry(trip.depart / at("01:00")).or_default() += 1);
    hours
}

#[test]
fn every_shape_gives_the_same_trips_or_a_draft_that_does() {
    let first = std::env::var("TIDEWARP_FIRST_SEED").map_or(0, |seed| seed.parse().unwrap());
    let (mut read, mut refused) = (0, 0);
    for seed in first..first + 300 {
        let table = draw(seed);
        let (text, mut files) = (table.text(), town().with("demand.csv", table.text()));
        let start = Vec::from_iter(text.lines().take(4)).join("\n");
        let import = files.try_import(&["--rounds", "1"]).inspect(|_| read += 1).unwrap_or_else(|error| {
            refused += 1;
            let said = error.to_string();
            let (_, draft) = said.split_once("\n\n").unwrap_or_else(|| panic!("{seed}: {start}\n{said}"));
            let mut is_in_labels = false;
            let correct = |line: &str| {
                is_in_labels |= line.starts_with("[table.labels");
                let (name, is_marked) =
                    (line.split('"').nth(1).unwrap_or_default(), line.ends_with("CHECK THIS"));
                match table.roles.get(name).filter(|_| line.starts_with('"') && (is_marked || is_in_labels)) {
                    Some(role) => format!("\"{name}\" = {role}\n"),
                    None if is_marked => {
                        panic!("{seed}: it asks about `{name}`, which does not matter: {start}\n{said}")
                    }
                    None => format!("{line}\n"),
                }
            };
            files = town()
                .with("demand.csv", &text)
                .with("demand.toml", String::from_iter(draft.lines().map(correct)));
            files
                .try_import(&["--rounds", "1"])
                .unwrap_or_else(|error| panic!("{seed}: {start}\n{said}\n{error}"))
        });
        assert_eq!(by_hour(&import), table.expected, "{seed}: {start}\n{}", import.summary);
        let again = files.with("demand.toml", import.text("reading.toml")).import(&["--rounds", "1"]);
        assert!(again.compiled() == import.compiled(), "{seed}: {}", import.text("reading.toml"));
    }
    assert!(read > 100 && refused > 60, "{read} were read, and {refused} refused");
}
