//! The import's trips, changed by the difference between two tables. Fractions that both have then cancel before anything is rounded.

use rayon::prelude::*;
use tidewarp_model::LpId;
use tidewarp_model::hash::mix;
use tidewarp_traffic::rules::Classes;

use super::matching::{Known, MOST_OVERLAPS, Wanted, holds};
use crate::demand::Period;
use crate::od_table::{Volume, Zone};

struct Cell {
    of: Volume,
    /// Without the project, and with it.
    volumes: [f64; 2],
    known: Vec<[LpId; 2]>,
}

/// A cell gains as many trips as its volume does, at the scale of its class's known trips. One that loses gives up that share of its own, since it may have none.
pub fn pivoted(known: &[Known], tables: [Vec<Volume>; 2], zones: &[Zone]) -> Vec<Wanted> {
    let key = |it: &Volume| (it.class, it.zones, it.period);
    let mut all = Vec::from_iter(
        tables.into_iter().zip(0..).flat_map(|(table, case)| table.into_iter().map(move |it| (it, case))),
    );
    all.par_sort_by_key(|(it, _)| key(it));
    let mut cells = Vec::from_iter(all.chunk_by(|one, next| key(&one.0) == key(&next.0)).map(|own| {
        let volumes = [0, 1].map(|case| own.iter().filter(|it| it.1 == case).map(|it| it.0.trips).sum());
        Cell { of: own[0].0, volumes, known: Vec::new() }
    }));

    let mut totals = [[0.0; 2]; Classes::MOST];
    known.iter().for_each(|it| totals[usize::from(it.class)][0] += 1.0);
    cells.iter().for_each(|it| totals[usize::from(it.of.class)][1] += it.volumes[0]);
    let scales =
        totals.map(|[known, listed]: [f64; 2]| if known * listed > 0.0 { known / listed } else { 1.0 });

    let mut wanted = Vec::new();
    for &Known { class, zones, period, depart, trip, destination } in known {
        let begun = cells.partition_point(|cell| {
            key(&cell.of) <= (class, zones, Period { start: depart, length: u32::MAX })
        });
        let of_pair = cells[..begun]
            .iter_mut()
            .rev()
            .take_while(|cell| (cell.of.class, cell.of.zones) == (class, zones));
        let is_own = |cell: &&mut Cell| {
            cell.volumes[0] > 0.0 && holds(cell.of.period, Period { start: depart, length: 0 })
        };
        let ends = [trip.origin, destination];
        match of_pair.take(MOST_OVERLAPS).find(is_own) {
            Some(cell) => cell.known.push(ends),
            None => wanted.push(Wanted { class, zones, period, ends }),
        }
    }

    // Fractions are carried from cell to cell, those of gains apart from those of losses.
    let mut carried = [0.5; 2];
    for (Cell { of: Volume { class, zones: pair, period, .. }, volumes: [before, after], known }, draw) in
        cells.into_iter().zip(0..)
    {
        let losing = if after < before { known.len() as f64 * (before - after) / before } else { 0.0 };
        let [gained, lost] = [(0, scales[usize::from(class)] * (after - before).max(0.0)), (1, losing)].map(
            |(kind, trips): (usize, f64)| {
                let due = carried[kind] + trips;
                carried[kind] = due.fract();
                due as usize
            },
        );
        wanted.extend((0..(known.len() + gained).saturating_sub(lost)).map(|place| {
            let node = |end: usize| {
                let nodes = &zones[pair[end] as usize].nodes;
                nodes[(mix(mix(2 * draw + end as u64) ^ place as u64) % nodes.len() as u64) as usize] as LpId
            };
            let ends = place.checked_rem(known.len()).map_or_else(|| [node(0), node(1)], |like| known[like]);
            Wanted { class, zones: pair, period, ends }
        }));
    }
    wanted
}
