//! The delay on links that `link_stats` does not show: turns' penalties, and that of vehicles which are still there at the end.

use std::collections::HashMap;

use tidewarp_model::LpId;
use tidewarp_traffic::LedgerEntry;
use tidewarp_web::report::Run;

use crate::replay::Aside;
use crate::roads::Roads;

/// A few seconds' work.
const MOST_QUICK_EVENTS: u64 = 15_000_000;

#[derive(PartialEq, Eq, Hash)]
enum Place {
    Link(u32),
    Exit(LpId, u16),
}

/// In milliseconds of simulated vehicles, by link. `None` if the run cannot be driven again now.
pub fn unlisted_delays(run: &Run, roads: &Roads, may_take_long: bool) -> Option<Vec<(u32, u64)>> {
    // A large generated city would take many times as long as the rest of its report.
    let may_take_long = may_take_long && roads.is_imported();
    let events = run.folder.summary().ok()?.map_or(0, |summary| summary.events_committed);
    if events > MOST_QUICK_EVENTS && !may_take_long {
        return None;
    }
    let add = |sums: &mut HashMap<Place, u64>, row: &[u64]| {
        let (place, ms) = match LedgerEntry::of_row(&row[2..]) {
            Some(LedgerEntry::Penalty { exit, ms }) => (Place::Exit(row[1] as LpId, exit), ms),
            Some(LedgerEntry::Unfinished { link, delay_ms }) => (Place::Link(link), delay_ms),
            _ => return,
        };
        *sums.entry(place).or_default() += u64::from(ms);
    };
    let sums = Aside::ledger(&HashMap::new, add).replay(run, may_take_long)?;
    let by_link = roads.links().map(|link| {
        let places = [Place::Link(link.id), Place::Exit(link.from, link.exit)];
        (link.id, places.iter().filter_map(|place| sums.get(place)).sum())
    });
    Some(by_link.filter(|&(_, ms)| ms > 0).collect())
}
