//! The links on which most time was lost, and those on which that changed most.

use serde_json::{Value, json};

use crate::link_tally::LinkTotals;
use crate::map::Map;
use crate::tallies::Morning;

const WORST_LISTED: usize = 12;
/// These are listed even if the streets that queue for them all have more delay.
const CAUSES_LISTED: usize = 3;
const CHANGES_LISTED: usize = 8;

/// The few greatest of what it is offered, greatest first.
pub struct Greatest<T> {
    kept: Vec<T>,
    most: usize,
}

impl<T: Ord> Greatest<T> {
    pub fn new(most: usize) -> Self {
        Self { kept: Vec::new(), most }
    }

    #[inline]
    pub fn offer(&mut self, item: T) {
        if self.kept.get(self.most - 1).is_none_or(|least| item > *least) {
            self.kept.insert(self.kept.partition_point(|kept| *kept > item), item);
            self.kept.truncate(self.most);
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.kept.iter()
    }
}

/// A link is charged with the wait for it at its origin too. That can change the order, so without it none is given. Connectors are no roads that anyone
/// could widen, so only the sum of their delay is given.
pub fn worst(morning: &Morning, map: &Map) -> (Vec<Value>, u64) {
    let (mut worst, mut on_connectors_ms) = (Greatest::new(WORST_LISTED), 0);
    let Some(waits) = morning.waits().map(|waits| waits.by_link(&morning.roads)) else {
        return (Vec::new(), 0);
    };
    let (connectors, mut causes) = (morning.roads.connectors(), Greatest::new(CAUSES_LISTED));
    let caused_ms = |link: u32, delay_ms: u64| {
        let net_ms = morning.net_caused_ms.get()?.get(link as usize)?;
        Some((delay_ms as f64 + net_ms * morning.roads.expansion()).round() as u64)
    };
    let mut offer = |link: u32, delay_ms: u64| match connectors.contains(&link) {
        true => on_connectors_ms += delay_ms,
        false => {
            worst.offer((delay_ms, link));
            caused_ms(link, delay_ms).into_iter().for_each(|ms| causes.offer((ms, (delay_ms, link))));
        }
    };
    morning.links.for_each_delayed(|link, totals| {
        if !waits.contains_key(&link) {
            offer(link, totals.delay_ms);
        }
    });
    waits.iter().for_each(|(&link, wait_ms)| offer(link, morning.links.totals(link).delay_ms + wait_ms));
    let with_waits = |&(delay_ms, link): &(u64, u32)| {
        let mut row = describe(morning, link, map)?;
        row["delay_ms"] = delay_ms.into();
        row["caused_ms"] = caused_ms(link, delay_ms).into();
        Some(row)
    };
    let outranked = causes.iter().map(|(_, it)| it).filter(|cause| !worst.iter().any(|it| it == *cause));
    (worst.iter().chain(outranked).filter_map(with_waits).collect(), on_connectors_ms)
}

/// The links with the greatest excess of delay in one run over another. A link that the other lacks had none.
pub fn worse_than(morning: &Morning, other: &Morning, map: &Map) -> Vec<Value> {
    let number_there = morning.roads.numbers_in(&other.roads);
    let there = |link| number_there(link).map(|link| other.links.totals(link)).unwrap_or_default();
    let mut worse = Greatest::new(CHANGES_LISTED);
    morning.links.for_each_delayed(|link, totals| {
        worse.offer((totals.delay_ms.saturating_sub(there(link).delay_ms), link))
    });
    let describe_both = |&(_, link): &(u64, u32)| {
        let (mut row, LinkTotals { delay_ms, vehicles, .. }) = (describe(morning, link, map)?, there(link));
        row["other"] = json!({ "delay_ms": delay_ms, "vehicles": vehicles });
        Some(row)
    };
    worse.iter().filter(|(excess_ms, _)| *excess_ms > 0).filter_map(describe_both).collect()
}

fn describe(Morning { roads, links, .. }: &Morning, number: u32, map: &Map) -> Option<Value> {
    let totals = links.totals(number);
    let link = roads.link(number, totals.to)?;
    Some(json!({
        "link": number,
        "name": roads.link_name(&link),
        "street": roads.street(number),
        "at": map.on_page(roads.middle(&link)),
        "free_flow_ms": link.free_flow_ms,
        "vehicles": totals.vehicles,
        "delay_ms": totals.delay_ms,
        "worst_ms": totals.worst_ms,
        "worst_period": totals.worst_period,
        "longest_queue": totals.longest_queue,
    }))
}
