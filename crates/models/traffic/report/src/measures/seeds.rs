//! What a comparison kept of one case's last loading under each seed, by which a change can be told from chance.

use anyhow::{Context, Result};
use arrow_array::cast::AsArray;
use arrow_array::types::Int64Type;
use arrow_array::{Array, RecordBatch};
use tidewarp_import::TripZones;
use tidewarp_results::Folder;

use crate::parts::{batches, numbers};

pub const TRIP_SUMS: &str = "trip_sums.parquet";
pub const LINK_VOLUMES: &str = "link_volumes.parquet";

/// Simulated trips of one class from one intersection and zone, at about one speed.
#[derive(Clone, Copy)]
pub struct TripGroup {
    pub origin: u32,
    /// A position among the network's.
    pub zone: Option<u32>,
    pub class: u32,
    /// As in [`Self::SUMS`].
    pub sums: [u64; 5],
}

/// Both by seed.
pub struct Seeds {
    pub trips: Vec<Vec<TripGroup>>,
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
        (
            Self { origin: origin as u32, zone, class: class.first().map_or(0, |&class| class as u32), sums },
            depart,
        )
    }

    /// The same for trips that can be summed without changing what they emit.
    pub fn key(&self) -> (u32, Option<u32>, u32, u64) {
        let [_, _, metres, travel_ms, _] = self.sums;
        (self.origin, self.zone, self.class, 3600 * metres / travel_ms.max(1))
    }
}

impl Seeds {
    /// `None` if the comparison kept no sums of its trips.
    pub fn read(comparison: &Folder, case: &str) -> Result<Option<Self>> {
        if !comparison.has(TRIP_SUMS)? {
            return Ok(None);
        }
        let (mut trips, mut volumes) = (Vec::<Vec<_>>::new(), Vec::<Vec<_>>::new());
        for batch in batches(comparison, TRIP_SUMS)? {
            let cases = batch.column_by_name("case").and_then(|array| array.as_string_opt::<i32>());
            let [seed, origin, class] = columns(&batch, ["seed", "origin", "class"])?;
            let zones = batch.column_by_name("zone").and_then(|array| array.as_primitive_opt::<Int64Type>());
            let sums = columns(&batch, TripGroup::SUMS)?;
            for (row, _) in
                (0..).zip(cases.context("the trips have no cases")?).filter(|it| it.1 == Some(case))
            {
                let (origin, class) = (origin[row] as u32, class[row] as u32);
                let sums = sums.each_ref().map(|column| column[row] as u64);
                let zone = zones.filter(|zones| zones.is_valid(row)).map(|zones| zones.value(row) as u32);
                place(&mut trips, seed[row] - 1).push(TripGroup { origin, zone, class, sums });
            }
        }
        for batch in batches(comparison, LINK_VOLUMES)? {
            let [seed, link, vehicles] = columns(&batch, ["seed", "link", case])?;
            for row in 0..batch.num_rows() {
                *place(place(&mut volumes, seed[row] - 1), link[row]) = vehicles[row] as f64;
            }
        }
        Ok((!trips.is_empty() && volumes.len() == trips.len()).then_some(Self { trips, volumes }))
    }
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
