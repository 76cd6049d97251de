//! The turns that drivers took at forks in a loading, which make their plans into the routes that they drove.

use std::borrow::Cow;
use std::collections::HashMap;
use std::ops::Range;

use tidewarp_model::{EarlierRun, LpId, Time};
use tidewarp_traffic::choice_tables;

use crate::route::Detour;
use crate::router::{ArcId, Graph};

/// By trip, in the order in which they were taken.
#[derive(Default)]
pub struct Turns(HashMap<u32, Vec<Taken>>);

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Taken {
    /// The position in the route of the first link that was skipped.
    first: usize,
    skipped: usize,
    detour: u64,
}

impl Turns {
    /// Those of the trips from these origins, in a loading with this end.
    pub fn read(loading: &EarlierRun, end: Time, origins: Range<LpId>) -> Self {
        let ([_, _, table, _], Self(mut turns)) = (choice_tables(), Self::default());
        loading.read(&table, (end, origins.start)..(end, origins.end), |row| {
            let &[_, _, trip, links, skipped, detour] = row else { unreachable!() };
            let taken = Taken { first: links as usize + 1, skipped: skipped as usize, detour };
            turns.entry(trip as u32).or_default().push(taken);
        });
        turns.values_mut().for_each(|taken| taken.sort_unstable());
        Self(turns)
    }

    pub fn bytes(&self) -> usize {
        self.0
            .values()
            .map(|taken| size_of::<(u32, Vec<Taken>)>() + taken.capacity() * size_of::<Taken>())
            .sum()
    }

    pub fn has(&self, trip: u32) -> bool {
        self.0.contains_key(&trip)
    }

    /// It leaves the route borrowed if the trip took none.
    pub fn apply(&self, graph: &Graph, trip: u32, route: &mut Cow<[ArcId]>) {
        for &Taken { first, skipped, detour } in self.0.get(&trip).into_iter().flatten() {
            let route = route.to_mut();
            let (fork, mut detour) = (graph.arc(route[first - 1]).to, Detour::new(detour));
            route.splice(first..first + skipped, graph.walk(fork, |_, straight| detour.next_exit(straight)));
        }
    }
}
