//! A table with a row for each pair of zones, or for each trip. GMNS leaves it unspecified, so it goes under many
//! headings.

use std::collections::BTreeSet;

use super::departures::Departures;
use super::other_columns::OtherColumns;
use super::vehicles::Vehicles;
use super::volumes::{self, VOLUMES, Volume};
use super::{DemandFile, overlaps, square};
use crate::formats::modes::Meaning;
use crate::formats::table::Table;
use crate::notes::{Kind, Notes};
use crate::od_table::{Group, OdTable};
use crate::options::Options;
use crate::problem::Result;

#[rustfmt::skip]
pub const ORIGINS: [&str; 27] = [
    "o_zone_id", "orig_taz", "origin", "from_zone_id", "origin_zone_id", "o_node_id", "from_node_id", "o_taz", "o_zone",
    "origin_zone", "origin_taz", "origin_id", "orig_zone", "orig", "from_zone", "from_taz", "zone_o", "taz_o",
    "origin_node_id", "origin_node", "o_node", "from_node", "i_taz", "o", "i", "source", "from",
];
#[rustfmt::skip]
pub const DESTINATIONS: [&str; 27] = [
    "d_zone_id", "dest_taz", "destination", "to_zone_id", "destination_zone_id", "d_node_id", "to_node_id", "d_taz",
    "d_zone", "destination_zone", "destination_taz", "destination_id", "dest_zone", "dest", "to_zone", "to_taz", "zone_d",
    "taz_d", "destination_node_id", "destination_node", "d_node", "to_node", "j_taz", "d", "j", "target", "to",
];

/// What a table's own columns say of each row.
#[derive(Default)]
pub struct Says {
    pub when: bool,
    pub class: bool,
    pub one_trip: bool,
}

pub fn read(file: &DemandFile, options: &Options, trips: &mut OdTable, notes: &mut Notes) -> Result<Says> {
    let mut table = Table::of_import(&file.path, &ORIGINS, notes)?;
    if table.column(&VOLUMES).is_none_or(|at| table.heading(Some(at)) == "total") && square::fits(&table) {
        if file.column.is_some() {
            return Err(table
                .heading_place()
                .error("`column` would have no effect on a matrix", "leave it out"));
        }
        return square::read(table, trips).map(|()| Says::default());
    }
    let ends = table.required_columns([&ORIGINS, &DESTINATIONS])?;
    let mut departures = Departures::find(&mut table, &ends, file, options);
    let mut vehicles = Vehicles::find(&mut table, file, options);
    let (mut volumes, lists_trips) = volumes::find(&mut table, file, departures.are_moments())?;
    // A column that the user names is driven, so its heading only tells the class.
    if let Some(name) = volumes[0].mode.take_if(|_| file.column.is_some())
        && file.class.is_none()
        && file.modes.meaning(&name) != Some(Meaning::NoTraffic)
    {
        let class = file.class_named(&name, trips, &table.heading_place())?;
        trips.set_class(class);
    }
    let mut units = Vec::from_iter(volumes.iter().map(|volume| (volume, table.hours_of_rate(volume.column))));
    units.retain(|(it, _)| {
        it.mode.as_ref().is_none_or(|mode| file.modes.meaning(mode) != Some(Meaning::NoTraffic))
    });
    // A unit that is written only once may be meant for every column.
    let first_rate = units.iter().find_map(|it| it.1);
    let rates = Vec::from_iter(
        units.iter().filter_map(|(volume, rate)| Some((volume.period.as_deref(), rate.or(first_rate)?))),
    );
    if lists_trips {
        departures.expect_single_trips();
    }

    let ends = ends.map(|end| (end, table.heading(end).contains("node")));
    let mut others = OtherColumns::of(&table);
    let mut with_zeros = BTreeSet::new();
    table.each_row(|row| {
        others.look_at(row);
        let [origin, destination] = ends.map(|(end, names_nodes)| {
            let id = row.required_id(end)?;
            Ok(if names_nodes { trips.node(id) } else { trips.zone(id) })
        });
        for Volume { column, mode, period } in &volumes {
            let volume = match row.amount_in(*column)? {
                None if column.is_none() => 1.0,
                None if mode.is_some() || period.is_some() => 0.0,
                None if file.may_have_gaps => {
                    notes.tally(
                        Kind::Guess,
                        "rows with no volume, passed over as the settings' own tool does",
                        row,
                    );
                    0.0
                }
                volume => volume.ok_or_else(|| row.empty(*column))?,
            };
            if volume > 0.0 {
                let (class, each) = vehicles.of(row, mode.as_deref(), trips)?;
                let group = Group { class, profile: departures.of(row, period.as_deref(), volume, trips)? };
                trips.add_to(group, [origin.clone()?, destination.clone()?], volume * each, row)?;
            } else if let Some(name) =
                mode.as_deref().or(vehicles.name_in(row)).filter(|&it| !with_zeros.contains(it))
            {
                with_zeros.insert(name.to_owned());
            }
        }
        Ok(())
    })?;
    let says = Says {
        when: departures.are_given(),
        class: vehicles.are_given() || volumes.iter().any(|volume| volume.mode.is_some()),
        one_trip: lists_trips,
    };
    others.check(&table, &says, !lists_trips && trips.repeated_pairs() > 0, &file.modes)?;
    departures.settle(&rates, trips, notes)?;
    vehicles.finish(&table, notes)?;
    if says.class && !lists_trips {
        overlaps::refuse_years(trips, &table.heading_place())?;
        overlaps::drop_subtotals(trips, &file.modes, &table.heading_place(), notes)?;
        overlaps::drop_sums_of_one_part(trips, &with_zeros, &file.modes, &table.heading_place(), notes);
        overlaps::drop_unnamed_sums(trips, &file.modes, &table.heading_place(), notes);
    }
    if says.when && !lists_trips {
        let (long, name) = (trips.drop_sums_of_periods(), crate::notes::file_name(&file.path));
        for period in long.kept {
            notes.guess(format!(
                "the period {period} of {name} holds shorter ones and is not their sum, so it is taken for further trips \
                 (subtract theirs if it includes them)"
            ));
        }
        for period in long.dropped {
            notes.unused(format!("the period {period} of {name}, which only adds up shorter ones there"));
        }
    }
    Ok(says)
}
