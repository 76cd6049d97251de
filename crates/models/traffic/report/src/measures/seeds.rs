//! What a comparison kept of one case's last loading under each seed, by which a change can be told from chance.

use anyhow::{Context, Result};
use arrow_array::cast::AsArray;
use arrow_array::types::Int64Type;
use arrow_array::{Array, RecordBatch};
use tidewarp_import::TripZones;
use tidewarp_results::Folder;

use crate::parts::{batches, numbers};

pub const TRIP_SUMS: &str = "trip_sums.parquet";
pub const SPEED_SUMS: &str = "speed_sums.parquet";
pub const LINK_VOLUMES: &str = "link_volumes.parquet";

/// All that the measures need to know of whose a trip is.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Start {
    pub origin: u32,
    /// A position among the network's.
    pub zone: Option<u32>,
    pub class: u32,
}

/// Sums over simulated trips that have one start.
#[derive(Clone, Copy)]
pub struct Group<const N: usize> {
    pub start: Start,
    pub sums: [u64; N],
}

/// Of whole trips.
pub type TripGroup = Group<5>;
/// Of the links that they drove at about one speed.
pub type SpeedGroup = Group<2>;

/// All by seed.
pub struct Seeds {
    pub trips: Vec<Vec<TripGroup>>,
    /// Empty if the comparison kept none.
    pub speeds: Vec<Vec<SpeedGroup>>,
    /// Real vehicles, by the link's number.
    pub volumes: Vec<Vec<f64>>,
}

impl TripGroup {
    pub const SUMS: [&str; 5] = ["trips", "unfinished", "distance_m", "travel_ms", "delay_ms"];

    /// That of one row of `trips`, with its departure.
    pub fn of_trip(row: &[u64], zones: &TripZones) -> (Self, u64) {
        let &[time, _, trip, origin, destination, depart, _, metres, delay_ms, finished, ref class @ ..] =
            row
        else {
            unreachable!()
        };
        let sums = [1, 1 - finished, metres, time - depart, delay_ms];
        let [zone, _] = zones.of(trip as u32, [origin as u32, destination as u32]);
        let class = class.first().map_or(0, |&class| class as u32);
        (Self { start: Start { origin: origin as u32, zone, class }, sums }, depart)
    }
}

impl SpeedGroup {
    pub const SUMS: [&str; 2] = ["distance_dm", "travel_ms"];

    /// The band that such sums belong to.
    pub fn whole_kph([distance_dm, travel_ms]: [u64; 2]) -> u64 {
        360 * distance_dm / travel_ms.max(1)
    }
}

impl Seeds {
    /// `None` if the comparison kept no sums of its trips.
    pub fn read(comparison: &Folder, case: &str) -> Result<Option<Self>> {
        let trips = groups(comparison, TRIP_SUMS, case, TripGroup::SUMS)?;
        if trips.is_empty() {
            return Ok(None);
        }
        let (speeds, mut volumes) =
            (groups(comparison, SPEED_SUMS, case, SpeedGroup::SUMS)?, Vec::<Vec<_>>::new());
        for batch in batches(comparison, LINK_VOLUMES)? {
            let [seed, link, vehicles] = columns(&batch, ["seed", "link", case])?;
            for row in 0..batch.num_rows() {
                *place(place(&mut volumes, seed[row] - 1), link[row]) = vehicles[row] as f64;
            }
        }
        Ok((volumes.len() == trips.len()).then_some(Self { trips, speeds, volumes }))
    }
}

/// By seed. There are none if the file is not there.
fn groups<const N: usize>(
    comparison: &Folder,
    file: &str,
    case: &str,
    names: [&str; N],
) -> Result<Vec<Vec<Group<N>>>> {
    let mut groups = Vec::<Vec<_>>::new();
    if !comparison.has(file)? {
        return Ok(groups);
    }
    for batch in batches(comparison, file)? {
        let cases = batch.column_by_name("case").and_then(|array| array.as_string_opt::<i32>());
        let [seed, origin, class] = columns(&batch, ["seed", "origin", "class"])?;
        let zones = batch.column_by_name("zone").and_then(|array| array.as_primitive_opt::<Int64Type>());
        let sums = columns(&batch, names)?;
        for (row, _) in (0..).zip(cases.context("the trips have no cases")?).filter(|it| it.1 == Some(case)) {
            let zone = zones.filter(|zones| zones.is_valid(row)).map(|zones| zones.value(row) as u32);
            let start = Start { origin: origin[row] as u32, zone, class: class[row] as u32 };
            let sums = sums.each_ref().map(|column| column[row] as u64);
            place(&mut groups, seed[row] - 1).push(Group { start, sums });
        }
    }
    Ok(groups)
}

fn columns<const N: usize>(batch: &RecordBatch, names: [&str; N]) -> Result<[Vec<i64>; N]> {
    let mut columns = names.map(|_| Vec::new());
    for (column, name) in columns.iter_mut().zip(names) {
        *column = numbers(batch, name)?;
    }
    Ok(columns)
}

fn place<T: Default>(list: &mut Vec<T>, index: i64) -> &mut T {
    list.resize_with(list.len().max(index as usize + 1), T::default);
    &mut list[index as usize]
}
