//! Which column of a file of counts has which role.

use std::collections::{BTreeMap, BTreeSet};

use tidewarp::Time;
use tidewarp_import::reading::{
    Headings, Meaning, Reading, Role, Sense, Title, Vehicles, lists, names, words_of,
};
use tidewarp_import::{Column, InputError, Modes, Table, parse_span};
use tidewarp_model::format_clock;

use super::other_columns::{has_word, is_a_date, names_time, start_of, step_minutes};
use super::source::CountsFile;

pub const KEYS: [&str; 16] = [
    "count",
    "link_id",
    "from_node_id",
    "to_node_id",
    "direction",
    "class",
    "from",
    "to",
    "period",
    "lane",
    "station",
    "date",
    "screenline",
    "group",
    "weight",
    "held_out",
];

pub struct Columns {
    /// Several, if each is for a class or a period.
    pub counts: Vec<usize>,
    pub link: Column,
    pub ends: [Column; 2],
    pub direction: Column,
    pub class: Column,
    pub from: Column,
    pub to: Column,
    pub span: Column,
    pub lane: Column,
    pub screenline: Column,
    pub group: Column,
    pub weight: Column,
    pub held_out: Column,
    /// That of the times whose dates, if they have any, tell the days apart.
    pub dated: Column,
    /// Those that are not read, the stations, dates and groups, and the dated one.
    pub others: Vec<usize>,
}

impl Columns {
    pub fn find(table: &mut Table, reading: &mut Reading, file: &CountsFile) -> Result<Self, InputError> {
        let mut key = |table: &mut Table, key: &str, other: Column| {
            let at = table.column(names(&format!("counts: {key}"))).or_else(|| table.take(other?))?;
            reading.columns[at].role = Role::Key(key.into());
            Some(at)
        };
        let ends = ["from_node_id", "to_node_id"].map(|name| key(table, name, None));
        if ends.contains(&None) {
            table.required_keys([("link_id", names("counts: link_id"))], "counts.toml")?;
        }
        let [from, to] = ["from", "to"].map(|name| {
            let bare = |heading: &str| heading.replace("time", "").replace("period", "").replace('_', "");
            let like = table
                .headings()
                .position(|it| names(&format!("counts: {name}")).contains(&bare(it).as_str()));
            key(table, name, like)
        });
        // Under `time` there may be only their starts, which are asked about.
        let holds_starts = |(at, heading): (usize, &str)| {
            heading == "time" && table.text(Some(at)).is_some_and(|it| parse_span(it).is_none())
        };
        let has_starts = table.headings().enumerate().any(holds_starts)
            && !file.statement.columns.values().any(|it| *it == Role::Key("period".into()));
        let has_others = table.headings().any(|it| it != "time" && names("counts: period").contains(&it));
        let span =
            (from.is_none() && (has_others || !has_starts)).then(|| key(table, "period", None)).flatten();
        // Such as `station_lane` or `counter_channel`, but not `lane_width` or `lane_count`.
        let names_lanes = |heading: &str, part: &str| {
            let is_harmless = |word| word == part || has_word(word, "stations") || has_word(word, "labels");
            heading.split('_').any(|word| word == part)
                && !heading.ends_with("count")
                && heading.split('_').all(is_harmless)
        };
        let like =
            ["lane", "channel"].iter().find_map(|part| table.headings().position(|it| names_lanes(it, part)));
        let lane = key(table, "lane", like);
        let [link, direction, class, screenline, group, weight, held_out] =
            ["link_id", "direction", "class", "screenline", "group", "weight", "held_out"]
                .map(|name| key(table, name, None));
        let counts = counts(table, reading, file)?;
        for &at in counts.iter().filter(|&&at| table.is_in_car_units(at) || table.is_titled_in_car_units(at))
        {
            let entry = &mut reading.columns[at];
            entry.doubt = (!entry.is_stated).then(|| {
                format!(
                    "`{}` counts passenger car units, and the model counts vehicles. State how many make one, on average, as its persons_per_vehicle",
                    entry.name
                )
            });
        }

        let is_other = |&at: &usize| match &reading.columns[at].role {
            Role::Key(key) => ["station", "date", "group"].contains(&key.as_str()),
            Role::Ignored => !reading.columns[at].is_stated && reading.columns[at].doubt.is_none(),
            _ => false,
        };
        let dated = from.or(to);
        let others = (0..reading.columns.len()).filter(is_other).chain(dated).collect();
        Ok(Self {
            counts,
            link,
            ends,
            direction,
            class,
            from,
            to,
            span,
            lane,
            screenline,
            group,
            weight,
            held_out,
            dated,
            others,
        })
    }
}

/// Those that are stated, or else the one that its heading names, or else one for each class or period.
fn counts(table: &mut Table, reading: &mut Reading, file: &CountsFile) -> Result<Vec<usize>, InputError> {
    let counts = |reading: &Reading| {
        let is_counted = |role: &Role| role.vehicles().is_some() || *role == Role::Key("count".into());
        Vec::from_iter((0..reading.columns.len()).filter(|&at| is_counted(&reading.columns[at].role)))
    };
    if !counts(reading).is_empty() {
        return Ok(counts(reading));
    }
    let position = |name: &&str| table.headings().position(|own| tidewarp_import::same_name(own, name));
    let named = Vec::from_iter(names("counts: count").iter().filter_map(position));
    let (named, are_years) = rivals(table, named, file)?;
    if let Some((&first, rivals)) = named.split_first() {
        // Such as `count (PCU)` and `count (veh)`.
        let alike =
            (0..reading.columns.len()).filter(|&at| table.heading(Some(at)) == table.heading(Some(first)));
        let alike = Vec::from_iter(alike.filter(|&at| !reading.columns[at].is_stated));
        let is_of_vehicles =
            |at: &&usize| !words_of(table.label(**at)).iter().any(|word| lists("no vehicles", word));
        let at = *alike.iter().find(is_of_vehicles).unwrap_or(&first);
        let name = reading.columns[at].name.clone();
        for &other in alike.iter().chain(rivals).filter(|&&other| other != at) {
            let entry = &mut reading.columns[other];
            entry.doubt = Some(format!("cannot tell whether `{name}` or `{}` holds the counts", entry.name));
        }
        let entry = &mut reading.columns[table.take(at).unwrap_or(at)];
        entry.role = Role::VEHICLES;
        entry.doubt = are_years
            .then(|| format!("cannot tell whether `observed` holds the counts, or the year of `{name}`"));
        return Ok(vec![at]);
    }

    // Any of them may be the sum of others, or no vehicles, so they are only suggested.
    let headings = Headings { modes: &Modes::default(), periods: &BTreeMap::new() };
    let is_a_time = |heading: &str| {
        names_time(heading) && !heading.split('_').any(|it| names("counts: count").contains(&it))
    };
    let with_figures = table
        .unread_columns()
        .filter(|&at| table.glimpse(at).is_some() && !is_a_time(table.heading(Some(at))));
    let titles =
        Vec::from_iter(Vec::from_iter(with_figures).into_iter().map(|at| (at, headings.title(table, at))));
    let labels = Vec::from_iter(titles.iter().map(|&(at, _)| table.label(at).to_owned()));
    let starts = BTreeSet::from_iter(
        labels.iter().map(String::as_str).filter(|it| it.contains(':') && start_of(it).is_some()),
    );
    let step_ms = step_minutes(&starts).map_or(0, |minutes| Time::from(minutes) * 60_000);
    for ((at, title), label) in titles.clone().into_iter().zip(&labels) {
        let is_within = |(other, part): &(usize, Title)| {
            *other != at
                && part.sense == Sense::Trips
                && title.scope.includes(&part.scope)
                && !part.scope.includes(&title.scope)
        };
        // The first row's figures show it, beside columns such as `EB` and `WB`.
        let others = titles.iter().filter(|it| it.0 != at && it.1.sense != Sense::Measure);
        let sum: f64 = others.filter_map(|it| table.glimpse(it.0)).sum();
        let adds_up = table.glimpse(at).is_some_and(|own| (own - sum).abs() <= 1.0);
        let is_a_total =
            title.scope.is_called_a_total() && (titles.iter().any(is_within) || adds_up && titles.len() > 1);
        let start = start_of(label).filter(|_| starts.contains(label.as_str()));
        let period = start
            .map(|start| [start, start + step_ms].map(format_clock).join("-"))
            .or(title.scope.period.clone());
        let is_traffic = title
            .scope
            .vehicles
            .as_ref()
            .is_none_or(|name| name.likely_meaning() != Some(Meaning::NoTraffic));
        let entry = &mut reading.columns[at];
        entry.doubt =
            Some(format!("there is no column count, and nothing says whether `{}` holds counts", entry.name));
        if title.sense != Sense::Measure && is_traffic && !is_a_total {
            // Beside known classes, an unknown heading is one more.
            let has_classes = titles.iter().any(|(_, it)| it.sense == Sense::Trips && it.mode.is_some());
            let class = title.mode.filter(|_| title.sense == Sense::Trips || has_classes);
            entry.role = Role::Vehicles(Vehicles { class, period, ..Vehicles::default() });
            table.take(at);
        }
    }
    if counts(reading).is_empty() {
        table.required_columns([names("counts: count")])?;
    }
    take_mean_of_days(&counts(reading), reading);
    Ok(counts(reading))
}

/// Columns for days or years count the same traffic again. The draft takes the mean of the days, or the last year.
fn take_mean_of_days(counts: &[usize], reading: &mut Reading) {
    let name = |at: usize| reading.columns[at].name.clone();
    let year = |&at: &usize| {
        words_of(&name(at)).iter().find_map(|it| it.parse().ok().filter(|it| (1950..2200).contains(it)))
    };
    let are_days = counts.iter().all(|&at| lists("names of days", &name(at)) || is_a_date(&name(at)));
    let years = counts.iter().map(year).collect::<Option<Vec<u32>>>().unwrap_or_default();
    for (place, &at) in counts.iter().enumerate().filter(|_| counts.len() > 1) {
        let entry = &mut reading.columns[at];
        if are_days {
            let days = counts.len() as f64;
            entry.role = Role::Vehicles(Vehicles { persons_per_vehicle: Some(days), ..Vehicles::default() });
            entry.doubt = Some(format!(
                "`{}` seems to be one of {days} days, so the draft divides their sum by that",
                entry.name
            ));
        } else if years.get(place) < years.iter().max() {
            entry.role = Role::Ignored;
        }
    }
}

/// Of the columns whose headings may mean counts, those that may hold different ones. Says too whether a column
/// `observed` was left out for holding years.
fn rivals(table: &Table, named: Vec<usize>, file: &CountsFile) -> Result<(Vec<usize>, bool), InputError> {
    if named.len() < 2 {
        return Ok((named, false));
    }
    let mut columns = Vec::from_iter(named.iter().map(|&at| (at, Vec::new())));
    // Faulty rows are reported when the counts are read.
    _ = Table::of_bytes(&file.path, &file.table, names("counts: count"))?.each_row(|row| {
        for (at, cells) in &mut columns {
            cells.extend(row.id(Some(*at)).map(|text| (text.to_lowercase(), row.glimpse(*at))));
        }
        Ok(())
    });
    // Beside a volume, `observed` may say whether or when that was counted.
    let mut are_years = false;
    columns.retain(|(at, cells)| {
        let all_are = |test: &dyn Fn(&str) -> bool| {
            table.heading(Some(*at)) == "observed" && cells.iter().all(|cell| test(&cell.0))
        };
        let has_figures = cells.iter().any(|cell| cell.1.is_some());
        let has_years = has_figures
            && all_are(&|cell| cell.parse::<u16>().is_ok_and(|year| (1980..=2060).contains(&year)));
        are_years |= has_years;
        has_figures && !has_years && !all_are(&|cell| names("flags").contains(&cell) || is_a_date(cell))
    });
    let is_observed = |at: usize| lists("counts: observed", table.heading(Some(at)));
    if columns.iter().any(|it| is_observed(it.0)) {
        columns.retain(|it| is_observed(it.0) || lists("counts: plain", table.heading(Some(it.0))));
    }
    columns.dedup_by(|one, other| one.1 == other.1);
    let rivals = Vec::from_iter(columns.into_iter().map(|it| it.0));
    Ok((if rivals.is_empty() { named[..1].into() } else { rivals }, are_years))
}
