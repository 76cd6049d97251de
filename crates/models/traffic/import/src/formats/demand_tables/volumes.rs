//! The roles of the columns that may count trips.

use super::labels::{doubt_years, is_listed_as, settle_riders};
use super::{DemandFile, hour_series};
use crate::formats::table::Table;
use crate::options::Options;
use crate::problem::Result;
use crate::reading::{
    Entry, Headings, Meaning, Name, Role, Sense, Title, Vehicles, lists, names, position_of, words_of,
};

/// A column with figures.
pub struct Volume {
    pub at: usize,
    pub title: Title,
    /// Nothing says yet that it counts trips, so its cells may hold anything.
    pub is_tentative: bool,
}

/// Gives these columns their entries' roles. Those that are in doubt count only if they turn out to hold figures.
pub fn find(
    table: &mut Table,
    entries: &mut [Entry],
    file: &DemandFile,
    options: &Options,
    lists_trips: bool,
) -> Result<Vec<Volume>> {
    let headings = Headings { modes: &file.modes, periods: &file.periods };
    let counts = |entry: &Entry| entry.is_stated && matches!(entry.role, Role::Vehicles(_) | Role::NotDriven);
    let mut stated = Vec::from_iter((0..entries.len()).filter(|&at| counts(&entries[at])));
    if let Some(name) = &file.column {
        let at = match position_of(name, &table.unique_labels()) {
            Some(at) => at,
            None => {
                table.required_columns([&[&name.to_lowercase().replace([' ', '-'], "_")]])?[0].unwrap_or(0)
            }
        };
        if !entries[at].is_stated {
            entries[at].role = named_role(headings.title(table, at), file);
            stated.push(at);
        }
    }
    let unstated =
        Vec::from_iter(table.unread_columns().filter(|at| file.column.is_none() && !stated.contains(at)));
    let mut volume = |at| Volume { at, title: headings.title(table, at), is_tentative: false };
    let (stated, mut others) = (
        Vec::from_iter(stated.into_iter().map(&mut volume)),
        Vec::from_iter(unstated.into_iter().map(volume)),
    );
    if lists_trips {
        // With no plain volume, a row is taken for one trip, and any column that may say otherwise is asked about.
        let has_a_volume = stated.is_empty()
            && others.iter().any(|it| lists("volume beside an id", table.heading(Some(it.at))));
        others.retain(|it| has_a_volume && !lists("of a tour", table.heading(Some(it.at))));
    }

    let is_listed = |it: &Volume| {
        let spellings = [Some(&entries[it.at].name), it.title.mode.as_ref()];
        options
            .modes
            .iter()
            .any(|name| spellings.iter().flatten().any(|own| is_listed_as(name, own, &file.modes)))
    };
    let listed = Vec::from_iter(others.iter().filter(|it| is_listed(it)).map(|it| it.at));
    let is_bare = |it: &Volume| {
        it.title.sense == Sense::Trips && it.title.mode.is_none() && it.title.scope.period.is_none()
    };
    let is_plain = |it: &Volume| is_bare(it) && !it.title.counts_persons && !it.title.is_daily;
    let states_the_volume = stated.iter().any(|it| entries[it.at].role == Role::VEHICLES);
    let holds_text = |at| table.text(Some(at)).is_some_and(|text| text != "-") && table.glimpse(at).is_none();
    let has_a_volume = states_the_volume || others.iter().any(|it| is_plain(it) && !holds_text(it.at));
    let is_of_vehicles =
        states_the_volume || others.iter().any(|it| lists("volume of vehicles", table.heading(Some(it.at))));
    let is_sure = |it: &Volume| match it.title.sense {
        _ if listed.contains(&it.at) => true,
        Sense::Trips if is_bare(it) && states_the_volume => false,
        Sense::Trips if has_a_volume && (holds_text(it.at) || is_bare(it) && !is_plain(it)) => false,
        sense => sense == Sense::Trips,
    };
    let (mut sure, mut rest): (Vec<_>, Vec<_>) = others.into_iter().partition(is_sure);
    for Volume { at, title, .. } in &sure {
        let is_driven = match &title.mode {
            Some(_) if !listed.is_empty() => listed.contains(at),
            Some(mode) => !matches!(file.modes.meaning(mode), Some(Meaning::NoTraffic | Meaning::Buses)),
            None => true,
        };
        entries[*at].role = if is_driven { role(title, file) } else { Role::NotDriven };
    }
    // Beside vehicles, the same trips in persons add nothing, and nor do those that are not driven.
    let counted = Vec::from_iter(
        sure.iter().chain(&stated).filter(|it| !it.title.counts_persons).map(|it| it.title.clone()),
    );
    let has_driven_modes = sure.iter().any(|it| !is_bare(it) && entries[it.at].role != Role::NotDriven);
    rest.extend(sure.extract_if(.., |Volume { at, title, .. }| {
        let is_a_twin = |other: &Title| {
            (title.mode.is_none() || other.mode == title.mode) && other.scope.period == title.scope.period
        };
        (title.counts_persons && !listed.contains(at) && counted.iter().any(is_a_twin))
            || (is_of_vehicles && !has_driven_modes && entries[*at].role == Role::NotDriven)
    }));
    if listed.is_empty() {
        doubt_modes(&sure, &stated, entries, table, file);
    }

    // Beside one volume, other columns are listed as not used, unless their headings speak of trips.
    let has_a_volume = has_a_volume || sure.iter().any(is_bare);
    let is_wide = file.column.is_none()
        && (!has_a_volume
            || adds_up_unknown_columns(&sure, &rest, table)
            || sure.iter().chain(&stated).any(|it| !is_bare(it)) && !states_the_volume);
    for Volume { at, title, is_tentative } in &mut rest {
        let (entry, name) = (&mut entries[*at], table.label(*at));
        entry.doubt = match title.sense {
            _ if !listed.is_empty() || file.column.is_some() => None,
            _ if !is_wide && !speaks_of_trips(name) => None,
            Sense::Unclear(what) => Some(format!("cannot tell whether `{name}` {what}")),
            Sense::Unknown if sure.is_empty() && stated.is_empty() => {
                Some(format!("there is no column volume, and nothing says whether `{name}` counts trips"))
            }
            Sense::Unknown => Some(format!("cannot tell whether `{name}` counts trips")),
            Sense::Trips | Sense::Measure => None,
        };
        entry.role = match title.mode.as_ref().and_then(|mode| file.modes.meaning(mode)) {
            _ if entry.doubt.is_none() || !is_wide => Role::Ignored,
            Some(Meaning::NoTraffic) => Role::NotDriven,
            _ => role(title, file),
        };
        *is_tentative = true;
    }
    let open =
        Vec::from_iter(rest.iter().map(|it| it.at).filter(|&at| entries[at].role.vehicles().is_some()));
    let series = hour_series::in_headings(&Vec::from_iter(open.iter().map(|&at| table.label(at))));
    for (&at, (stem, period)) in open.iter().zip(series.into_iter().flatten()) {
        let mut title = headings.of_words(stem, false);
        title.scope.period = Some(period);
        entries[at].role = role(&title, file);
    }
    for Volume { at, .. } in sure.iter().chain(&stated) {
        table.take(*at);
        if table.is_a_measure(*at) && (entries[*at].is_stated || listed.contains(at)) {
            table.take_unit_for_a_remark(*at);
        }
    }
    rest.retain(|it| is_wide || entries[it.at].doubt.is_some());
    let mut all = Vec::from_iter(stated.into_iter().chain(sure).chain(rest));
    all.sort_by_key(|volume| volume.at);
    Ok(all)
}

/// Such as `visitor_trips`, `airport taxis` or `n`, but not `vehicle_age`, `stop_count` or `is_truck`.
pub fn speaks_of_trips(label: &str) -> bool {
    let words = words_of(label);
    let is_driven = |meaning| !matches!(meaning, Meaning::NoTraffic | Meaning::Buses);
    let ends_with_vehicles = words.last().and_then(|word| Name::new(word).meaning()).is_some_and(is_driven);
    let is_a_flag = words.first().is_some_and(|word| ["is", "has"].contains(&word.as_str()));
    let is_of_persons = words.iter().any(|word| lists("persons", word));
    (ends_with_vehicles || names_trips(label)) && !is_a_flag && !is_of_persons
}

pub fn names_trips(label: &str) -> bool {
    lists("may count", label)
        || words_of(label).iter().any(|word| names("speaks of trips").contains(&word.as_str()))
}

/// A lone `Total` is not the volume if, in the first row, it is the sum of columns that may not all be driven.
fn adds_up_unknown_columns(sure: &[Volume], rest: &[Volume], table: &Table) -> bool {
    let is_open = |it: &&Volume| matches!(it.title.sense, Sense::Unknown | Sense::Unclear(_));
    let parts = Vec::from_iter(rest.iter().filter(is_open).filter_map(|it| table.glimpse(it.at)).take(12));
    let sum = |bits: u32| (0..parts.len()).filter(|at| bits >> at & 1 == 1).map(|at| parts[at]).sum::<f64>();
    let adds_up = |total: f64| {
        (0..1_u32 << parts.len()).any(|bits| bits.count_ones() > 1 && (sum(bits) - total).abs() <= 1.0)
    };
    // Purposes such as `HBW` and `HBO` are known, and leave it the volume.
    let has_unknown_words =
        rest.iter().filter(is_open).any(|it| Name::new(table.label(it.at)).has_unknown_words());
    has_unknown_words
        && sure
            .iter()
            .any(|it| Name::new(table.label(it.at)).is_a_total() && table.glimpse(it.at).is_some_and(adds_up))
}

/// `total_auto` is of the class `auto`.
pub fn role(title: &Title, file: &DemandFile) -> Role {
    let class = title.mode.as_ref().map(|mode| {
        let short = Vec::from_iter(mode.split('_').filter(|word| *word != "total")).join("_");
        file.class_for_mode(if short.is_empty() { mode } else { &short })
    });
    Role::Vehicles(Vehicles { class, period: title.scope.period.clone(), ..Vehicles::default() })
}

/// A column that the user names is driven, so its heading only tells the class and the period.
fn named_role(title: Title, file: &DemandFile) -> Role {
    let is_known = matches!(title.sense, Sense::Trips | Sense::Unclear(_));
    let is_a_class = |mode: &String| {
        is_known && file.class.is_none() && file.modes.meaning(mode) != Some(Meaning::NoTraffic)
    };
    // A table that says nothing of its time leaves in the morning anyway.
    let is_needed = |name: &String| {
        is_known && file.period.is_none() && (name != "am" || file.periods.contains_key("am"))
    };
    let (class, period) = (title.mode.filter(is_a_class), title.scope.period.filter(is_needed));
    Role::Vehicles(Vehicles { class, period, ..Vehicles::default() })
}

/// Known names that still leave open how many vehicles there are.
fn doubt_modes(sure: &[Volume], stated: &[Volume], entries: &mut [Entry], table: &Table, file: &DemandFile) {
    let beside = Vec::from_iter(sure.iter().chain(stated).filter_map(|it| it.title.scope.vehicles.clone()));
    for Volume { at, title, .. } in sure {
        let (entry, name) = (&mut entries[*at], table.label(*at));
        let own = &title.scope.vehicles;
        if let Some(own) =
            own.as_ref().filter(|_| !title.mode.as_ref().is_some_and(|it| file.modes.defines(it)))
        {
            settle_riders(entry, own, &beside);
        }
        let counts_buses = ["buses", "coaches", "veh"].iter().any(|word| name.to_lowercase().contains(word));
        if let Role::Vehicles(vehicles) = &mut entry.role
            && title.counts_persons
        {
            let class = title.mode.as_ref().and_then(|mode| file.modes.class(mode).ok());
            vehicles.persons_per_vehicle = Some(class.map_or(1.0, |class| class.occupancy.max(1.0)));
            entry.doubt = Some(format!("`{name}` counts persons, and nothing says how many make a vehicle"));
        } else if counts_buses && own.as_ref().is_some_and(|it| it.meaning() == Some(Meaning::Buses)) {
            entry.role = role(title, file);
            entry.doubt = Some(format!("cannot tell whether `{name}` counts buses, or their riders"));
        }
    }
    doubt_years(entries);
}

/// Whether a heading that nothing explains may yet be the volume.
pub fn may_count(table: &Table) -> bool {
    table
        .headings()
        .flat_map(|it| it.split('_'))
        .any(|word| names("volume").contains(&word) || word == "amount")
}
