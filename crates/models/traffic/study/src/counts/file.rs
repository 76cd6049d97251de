//! The rows of a file of counts, in the user's ids.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::hash::Hash;
use std::ops::Range;

use tidewarp::Time;
use tidewarp_import::reading::{Entry, Meaning, Name, Reading, Role, Vehicles, lists, names};
use tidewarp_import::{Column, Errors, InputError, Located, Place, Table, parse_span};
use tidewarp_report::Roads;

use super::columns::{Columns, KEYS};
use super::source::{CountsFile, Times};
use super::titles::{self, Title};
use super::{DAY, HOUR_MS, hours_of, lane_sums, lanes, other_columns, stamps};

#[derive(Clone)]
pub struct Row {
    pub place: Place,
    pub link_id: Option<String>,
    /// The nodes that the counted vehicles drove from and to.
    pub ends: [Option<String>; 2],
    pub direction: Option<String>,
    /// `None` for the whole road.
    pub lane: Option<String>,
    pub period: Option<Range<Time>>,
    /// Only a link of a screenline may have none.
    pub vehicles: Option<f64>,
    /// `None` for all vehicles.
    pub class: Option<String>,
    pub screenline: Option<String>,
    pub group: Option<String>,
    pub weight: f64,
    pub is_held_out: Option<bool>,
    /// What the columns hold that were not read.
    pub others: Vec<String>,
}

impl Row {
    /// One that only says where it is.
    pub fn at(place: Place, link_id: Option<String>, ends: [Option<String>; 2]) -> Self {
        let (direction, lane, period, vehicles, class, screenline, group, is_held_out, others) =
            Default::default();
        Self {
            place,
            link_id,
            ends,
            direction,
            lane,
            period,
            vehicles,
            class,
            screenline,
            group,
            weight: 1.0,
            is_held_out,
            others,
        }
    }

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

/// What the counts will be set against.
pub struct Model<'a> {
    pub has_classes: bool,
    /// Whether any trips are of the class that a count names.
    pub knows_class: &'a dyn Fn(&str) -> bool,
    /// Those of the names that are links'.
    pub links_among: &'a dyn Fn(Vec<String>) -> HashSet<String>,
    pub lasts_a_day: bool,
    /// The times in which its trips leave.
    pub departures: &'a dyn Fn() -> Range<Time>,
}

impl Model<'_> {
    /// A run goes on long after its last trip has left, while the real traffic then is of trips that it lacks.
    pub fn hours(&self, roads: &Roads) -> Range<Time> {
        let (Range { start, end }, leaving) = (roads.span.clone(), (self.departures)());
        leaving.start.max(start)..leaving.end.min(end)
    }
}

pub struct Read {
    pub rows: Vec<Row>,
    pub reading: Reading,
    pub warnings: Vec<String>,
}

/// The rows that can be read. The others add to `errors`, and one whose count is missing is passed over.
pub fn read(file: &CountsFile, model: &Model, errors: &mut Errors) -> Result<Read, InputError> {
    let mut table = Table::of_bytes(&file.path, &file.table, names("counts: count"))?;
    table.refuse_a_multiple_in_title(
        "put that in the counts' heading, as in `count (thousands)`, or delete the title if they are single vehicles",
    )?;
    let mut reading = Reading::of_columns(&mut table, &file.statement, &KEYS, "counts: ")?;
    let columns = Columns::find(&mut table, &mut reading, file)?;
    let mut labels = labels(file, &columns, &reading)?;
    let (mut times, mut warnings) = (file.times.clone(), Vec::new());
    let rates = Vec::from_iter(columns.counts.iter().map(|&at| table.hours_of_rate(Some(at))));
    let suggested = |minutes: u16, says_so: fn(&str) -> bool| {
        let has_one = |at: &usize| reading.columns[*at].doubt.is_some() && says_so(table.heading(Some(*at)));
        columns.counts.iter().any(has_one).then_some(minutes)
    };
    let hourly = suggested(60, |heading| ["vph", "hourly", "per_h"].iter().any(|it| heading.contains(it)));
    let daily =
        suggested(1440, |heading| heading.split('_').any(|it| ["adt", "aadt", "daily"].contains(&it)));
    times.per_minutes = times.per_minutes.or(hourly).or(daily);
    let rate =
        times.per_minutes.map(|minutes| f64::from(minutes) / 60.0).or(rates.iter().find_map(|&rate| rate));

    let places = |entries: &[Entry]| {
        HashMap::<_, _>::from_iter(entries.iter().map(|it| it.name.clone()).zip(0_usize..))
    };
    let places = Vec::from_iter(labels.iter().map(|(&at, entries)| (at, places(entries))));

    // Each with the names that its figures have in the file.
    let (mut rows, mut bounds, mut titles) = (Vec::new(), HashSet::new(), Vec::new());
    // A screenline is spelt as it first was.
    let mut screenlines = HashMap::new();
    let read = table.each_row(|row| {
        let own = Vec::from_iter(
            places.iter().filter_map(|(at, places)| Some((*at, *places.get(row.id(Some(*at))?)?))),
        );
        if row.text(columns.span).is_some_and(|text| lists("whole road", text)) {
            // It adds up the periods above it.
            return Ok(());
        }
        titles.extend(Title::of(row, reading.columns.len(), rows.len()));
        let is_bound = |&at: &usize| row.text(Some(at)).is_some_and(|text| lists("bounds", text));
        let direction = columns.direction.or(columns.others.iter().copied().find(is_bound));
        bounds.extend(direction);
        for (&at, own_rate) in columns.counts.iter().zip(&rates) {
            let is_missing = |text: &str| ["-", "n/a", "nan"].contains(&text.to_lowercase().as_str());
            let vehicles =
                row.amount_in(Some(at).filter(|&at| !row.text(Some(at)).is_some_and(is_missing)))?;
            for &(column, label) in &own {
                *labels.get_mut(&column).expect("it has labels")[label].total.get_or_insert(0.0) +=
                    vehicles.unwrap_or(0.0);
            }
            *reading.columns[at].total.get_or_insert(0.0) += vehicles.unwrap_or(0.0);
            let roles = own.iter().map(|&(column, label)| &labels[&column][label].role);
            if roles.clone().any(|role| matches!(role, Role::Ignored | Role::NotDriven)) {
                continue;
            }
            let roles = Vec::from_iter(roles.chain([&reading.columns[at].role]).filter_map(Role::vehicles));
            let class = roles.iter().find_map(|role| role.class.clone());
            // A class is counted apart even where its figure is missing.
            let apart = class.as_deref().filter(|_| model.has_classes);
            if vehicles.is_none()
                && row.id(columns.screenline).or(row.id(columns.lane)).or(apart).is_none()
                && columns.counts.len() == 1
            {
                continue;
            }
            let period = period(row, &columns, &roles, &file.times, vehicles.is_some())?;
            let times = period.as_ref().zip(own_rate.or(rate));
            if times.is_some_and(|(period, hours)| hours >= 24.0 && period.end.abs_diff(period.start) < DAY) {
                let problem =
                    "the count is for whole days by its heading, and for only a part of one by its period";
                return Err(row.error(problem, "give the period's own count, with no unit in the heading"));
            }
            let times =
                times.map(|(period, hours)| period.end.abs_diff(period.start) as f64 / HOUR_MS / hours);
            let persons = roles.iter().find_map(|role| role.persons_per_vehicle).unwrap_or(1.0);
            let id = |column| row.id(column).map(String::from);
            let other = |at| {
                if Some(at) == columns.dated { stamps::date_in(row, Some(at)) } else { row.id(Some(at)) }
            };
            let counted = Row {
                place: row.place(),
                link_id: id(columns.link),
                ends: columns.ends.map(id),
                direction: id(direction),
                lane: id(columns.lane),
                period,
                vehicles: vehicles.map(|vehicles| vehicles * times.unwrap_or(1.0) / persons),
                class,
                screenline: id(columns.screenline)
                    .map(|name| screenlines.entry(name.to_lowercase()).or_insert(name).clone()),
                group: id(columns.group),
                weight: row.amount_in(columns.weight)?.unwrap_or(1.0),
                is_held_out: row.flag_in(columns.held_out)?,
                others: columns.others.iter().map(|&at| other(at).unwrap_or_default().into()).collect(),
            };
            let name = |&&(column, _): &&(usize, usize)| Some(column) == columns.class;
            rows.push((counted, (at, own.iter().find(name).map(|it| it.1))));
        }
        Ok(())
    });
    errors.keep(read.and_then(|()| table.check_total_rows(&columns.counts)));
    errors.keep(titles::check(titles, rows.iter().map(|(row, _)| row), model));
    let mut rows = added_by_class(rows);

    bounds
        .into_iter()
        .for_each(|at| reading.columns[table.take(at).unwrap_or(at)].role = Role::Key("direction".into()));
    warnings.extend(table.remainder().iter().map(|what| format!("not used: {what}")));
    for entries in labels.values_mut().chain([&mut reading.columns]) {
        doubt_classes(entries, model);
    }
    warnings.extend(other_columns::leave_out_totals(&table, &columns, &mut rows));
    let is_no_hour = |row: &Row| row.period.as_ref().is_some_and(|period| hours_of(period) != 1.0);
    let entry = &mut reading.columns[columns.counts[0]];
    if table.is_titled_hourly() && rate.is_none() && !entry.is_stated && rows.iter().any(is_no_hour) {
        entry.doubt =
            Some("by the title the counts are vehicles an hour, and their periods are not hours".into());
        times.per_minutes = Some(60);
    }
    other_columns::doubt(&table, &columns, &rows, &mut reading, &mut times);
    let is_undoubted = reading.columns.iter().all(|entry| entry.doubt.is_none());
    let counted = || rows.iter().filter(|row| row.vehicles.is_some());
    let timeless = counted().find(|row| row.period.is_none()).filter(|_| is_undoubted);
    let is_unstated = timeless.is_some() && !file.times.are_whole_run();
    if let Some(row) = timeless.filter(|_| is_unstated && counted().any(|row| row.period.is_some())) {
        let fix = r#"fill in its times, or state those of such rows as `period` in counts.toml, where "run" is the whole run"#;
        errors.push(row.place.clone().error("this count has no times, though others have", fix));
    }
    match rate.filter(|_| timeless.is_some()) {
        Some(hours) if hours < 24.0 || !model.lasts_a_day => {
            let Range { start, end } = (model.departures)();
            if hours == 1.0 && (end - start) as f64 <= HOUR_MS {
                warnings.push("not used: the unit of the hourly counts that have no from and to, which are set against the whole run".into());
            } else {
                let period = [start, end].map(tidewarp_model::format_clock).join("-");
                let doubt = match hours < 24.0 {
                    true => format!(
                        "the counts are for {hours} h, and nothing says when. The trips leave in {period}"
                    ),
                    false => format!(
                        "the counts are for {hours} h, and the trips leave only in {period}. Give counts of those hours"
                    ),
                };
                (reading.columns[columns.counts[0]].doubt, times.period) =
                    (Some(doubt), Some(period).filter(|_| hours < 24.0));
            }
        }
        _ if is_unstated && hours_of(&(model.departures)()) > 1.0 => {
            let Range { start, end } = (model.departures)();
            let period = [start, end].map(tidewarp_model::format_clock).join("-");
            let doubt = format!(
                "nothing says which hours the counts are for. The trips leave in {period}, and the period \"run\" is all of them"
            );
            (reading.columns[columns.counts[0]].doubt, times.period) = (Some(doubt), Some(period));
        }
        _ => {}
    }
    let occasions = other_columns::occasions(&table, &columns, &rows);
    if let Some(at) = columns.lane {
        let entries = labels.get_mut(&at).expect("lanes have labels");
        if !reading.columns[at].is_stated {
            reading.columns[at].doubt = lanes::doubt_stations(&rows, table.heading(Some(at)));
        }
        let guesses = lane_sums::settle(&mut rows, entries, &occasions, &file.statement)?;
        warnings.extend(guesses.iter().map(|guess| format!("guess: among the lanes, {guess}")));
    }
    reading
        .labels
        .extend(labels.into_iter().map(|(at, entries)| (reading.columns[at].name.clone(), entries)));
    if errors.keep(reading.settle(|roles| file.draft(&times, &roles))).is_none() {
        // Their links and times can still be checked.
        let rows = rows.into_iter().map(|row| Row { class: None, ..row }).collect();
        return Ok(Read { rows, reading, warnings });
    }
    Ok(Read { rows: lanes::added_up(rows, &occasions, &mut warnings)?, reading, warnings })
}

/// Those of the classes and lanes, and of any other column that the user states some for.
fn labels(
    file: &CountsFile,
    columns: &Columns,
    reading: &Reading,
) -> Result<BTreeMap<usize, Vec<Entry>>, InputError> {
    let headings = Vec::from_iter(reading.columns.iter().map(|entry| entry.name.clone()));
    let stated = file.statement.place_among(&file.statement.labels, &headings)?;
    let has_labels = |&at: &usize| stated[at].is_some() || [columns.class, columns.lane].contains(&Some(at));
    let mut labels = BTreeMap::from_iter((0..headings.len()).filter(has_labels).map(|at| (at, Vec::new())));
    let mut seen = HashSet::new();
    // Faulty rows are reported when the counts are read.
    _ = Table::of_bytes(&file.path, &file.table, names("counts: count"))?.each_row(|row| {
        for (&at, entries) in &mut labels {
            let Some(label) = row.id(Some(at)).filter(|&label| seen.insert((at, label.to_owned()))) else {
                continue;
            };
            let is_a_class = Some(at) == columns.class && !stands_for_all(label);
            entries.push(Entry::new(
                label,
                if is_a_class { Role::of_class(label) } else { Role::VEHICLES },
                row.place(),
            ));
        }
        Ok(())
    });
    for (&at, entries) in &mut labels {
        let keys: &[_] = if Some(at) == columns.lane { &[lane_sums::ROAD] } else { &[] };
        stated[at].iter().try_for_each(|roles| file.statement.apply(roles, entries, keys))?;
        let is_a_total = |entry: &&Entry| entry.role.vehicles().is_some_and(|it| !it.total_of.is_empty());
        if let Some(total) =
            entries.iter().filter(|_| keys.is_empty()).chain(&reading.columns).find(is_a_total)
        {
            let fix = r#"state it as "vehicles" or as "ignored""#;
            return Err(file
                .statement
                .error(format!("`{}` is no lane, so it cannot be a total of others", total.name), fix));
        }
    }
    Ok(labels)
}

fn stands_for_all(class: &str) -> bool {
    let name = Name::new(class);
    name.meaning() == Some(Meaning::MotorTraffic) && name.narrowing().next().is_none()
}

/// A study's report sets each count against all vehicles, and a calibration against classes that its trips have.
fn doubt_classes(entries: &mut [Entry], model: &Model) {
    let names = Vec::from_iter(entries.iter().map(|entry| {
        Name::new(entry.role.vehicles().and_then(|it| it.class.as_deref()).unwrap_or_default())
    }));
    let has_all = entries.iter().any(|entry| entry.role == Role::VEHICLES && entry.total.is_some());
    for (entry, name) in entries.iter_mut().zip(&names).filter(|(entry, _)| entry.total > Some(0.0)) {
        let Role::Vehicles(vehicles @ Vehicles { class: Some(_), .. }) = entry.role.clone() else { continue };
        let class = vehicles.class.clone().unwrap_or_default();
        if model.has_classes && (model.knows_class)(&class) {
            continue;
        }
        let is_a_part =
            names.iter().any(|other| other.is_a_total() && other.includes(name) && !name.includes(other));
        let kind = match name.likely_meaning() {
            Some(Meaning::Cars) => "car",
            Some(Meaning::Trucks) => "truck",
            _ => "",
        };
        entry.role = match () {
            () if name.likely_meaning() == Some(Meaning::NoTraffic) || is_a_part => Role::Ignored,
            () if !model.has_classes && !has_all => Role::Vehicles(Vehicles { class: None, ..vehicles }),
            () if model.has_classes && (model.knows_class)(kind) => {
                Role::Vehicles(Vehicles { class: Some(kind.into()), ..vehicles })
            }
            () => Role::Ignored,
        };
        entry.doubt = Some(match model.has_classes {
            true => format!("no trips are of the class `{class}`"),
            false => format!(
                "class is `{}`, and only `calibrate` takes classes singly. Here they must be added up, if they are all the traffic",
                entry.name
            ),
        });
    }
}

/// Several columns or labels may be stated as one class. A name that comes again was counted on another day.
fn added_by_class(rows: Vec<(Row, (usize, Option<usize>))>) -> Vec<Row> {
    let (mut sums, mut places, mut repeats) = (Vec::<Row>::new(), HashMap::new(), HashMap::new());
    for (row, name) in rows {
        let key = || (row.subject(), row.lane.clone(), row.others.clone());
        let repeat = *repeats.entry((key(), name)).and_modify(|repeat| *repeat += 1).or_insert(0);
        let place = *places.entry((key(), repeat)).or_insert(sums.len());
        match sums.get_mut(place) {
            Some(sum) => sum.vehicles = sum.vehicles.zip(row.vehicles).map(|(sum, more)| sum + more),
            None => sums.push(row),
        }
    }
    sums
}

fn period(
    row: &Table,
    columns: &Columns,
    roles: &[&Vehicles],
    times: &Times,
    is_counted: bool,
) -> Result<Option<Range<Time>>, InputError> {
    let span = |text: &str| {
        let fix = "write a period such as 07:00-08:00, or give the columns from and to, or state the label's period in counts.toml";
        parse_span(text).ok_or_else(|| row.error(format!("the period is `{text}`"), fix))
    };
    let time = |column: Column| match row.id(column).and_then(other_columns::start_of) {
        Some(start) if times.minutes.is_some() => Ok(Some(start)),
        _ => stamps::time_in(row, column),
    };
    let read = || {
        if let Some(text) = roles.iter().find_map(|role| role.period.as_deref()).or(row.text(columns.span)) {
            return span(text).map(Some);
        }
        match (time(columns.from)?, time(columns.to)?, times.minutes) {
            (Some(start), Some(end), _) => {
                Ok(Some(start..stamps::end_of(row, [columns.from, columns.to], [start, end])?))
            }
            (Some(start), None, Some(minutes)) => Ok(Some(start..start + Time::from(minutes) * 60_000)),
            (None, Some(end), Some(minutes)) => {
                let (end, length) = (if end == 0 { DAY } else { end }, Time::from(minutes) * 60_000);
                Ok(Some(end.saturating_sub(length)..end))
            }
            (None, None, _) => {
                times.period.as_deref().filter(|_| !times.are_whole_run()).map(span).transpose()
            }
            _ => Err(row.error(
                "only one of from and to is given",
                "give both, or state their `minutes` in counts.toml",
            )),
        }
    };
    // A row whose count is missing may lack its time too.
    read().or_else(|error| if is_counted { Err(error) } else { Ok(None) })
}
