//! What another way of a fork would really have saved a trip, by the vehicles that drove it. Drivers there choose to within a
//! headway, so means over five minutes show savings that nobody could have had. Nothing here comes from the fork's own clocks.

use std::collections::HashMap;

use tidewarp_model::{EarlierRun, Time};

use crate::router::{ArcId, Graph, Line, Start, read_crossings};
use crate::ways::Ways;

/// It has the ways of the forks with two ways to one node.
pub struct Hindsight(HashMap<ArcId, Line>);

impl Hindsight {
    pub fn read(loading: &EarlierRun, graph: &Graph, ways: &Ways) -> Self {
        let recorded = ways.steps.iter().filter(|step| step.is_recorded != 0);
        let mut lines = HashMap::from_iter(recorded.map(|step| (step.arc, Line::default())));
        if !lines.is_empty() {
            read_crossings(loading, graph, |(arc, _), crossing| {
                lines.entry(arc).and_modify(|line| line.record(crossing));
            });
        }
        Self(lines)
    }

    /// From where the trip's own route and the other part, to where they meet. `None` unless all of that is on record.
    pub fn saving_ms(
        &self,
        graph: &Graph,
        trip: u32,
        start: Start,
        [own, other]: [&[ArcId]; 2],
    ) -> Option<u32> {
        let before = own.iter().zip(other).take_while(|(own, other)| own == other).count();
        let ends = own[before..].iter().rev().zip(other[before..].iter().rev());
        let after = ends.take_while(|(own, other)| own == other).count();
        let entry_ms = |route: &[ArcId], place: usize, time| {
            let Some((rulebook, link)) = route.get(place).and_then(|&arc| graph.rules_for(arc)) else {
                return [0; 2];
            };
            let behind = route[..place].last().map(|&arc| graph.link(arc));
            let entry = rulebook.entry(behind.as_slice(), link, start.class, time, 0);
            [entry.penalty_ms, rulebook.worth_ms(entry.toll, start.class)].map(Time::from)
        };
        let (_, first) = self.0.get(own.get(before)?)?.find(trip, start.depart)?;
        let entered = first.arrived.checked_sub(graph.alone_ms(own[before], first.arrived).into())?;
        let parted = entered.checked_sub(entry_ms(own, before, entered)[0])?;
        let cost_ms = |route: &[ArcId], is_driven: bool| {
            let (mut time, mut tolls_ms, end) = (parted, 0, route.len() - after);
            for place in before..end {
                let (line, [penalty_ms, toll_ms]) =
                    (self.0.get(&route[place])?, entry_ms(route, place, time));
                time += penalty_ms + Time::from(graph.alone_ms(route[place], time + penalty_ms));
                time = match is_driven {
                    true => line.find(trip, time)?.1.left,
                    false => graph.lights(graph.turn(route, place, start)).next_green(line.clears(time)),
                };
                tolls_ms += toll_ms;
            }
            Some(time + tolls_ms + entry_ms(route, end, time).iter().sum::<Time>())
        };
        cost_ms(own, true)?.saturating_sub(cost_ms(other, false)?).try_into().ok()
    }
}
