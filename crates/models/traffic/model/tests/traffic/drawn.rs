//! Junctions and their rules, drawn from a seed.

use std::cell::Cell;

use tidewarp_model::hash::mix;
use tidewarp_traffic::Sample;
use tidewarp_traffic::rules::{
    Class, Classes, Green, Hours, Movement, Penalty, Rules, SignalPlan, Variation,
};

use crate::output::Output;
use crate::roads::Roads;

pub const MINUTE: u32 = 60_000;

/// Links 0 and 1 enter the junction, and so does 6, which nobody drives. Links 2, 3 and 4 leave it, and 5 follows 2.
pub const TURNS: [[u32; 2]; 5] = [[0, 2], [0, 3], [0, 4], [1, 2], [1, 3]];

pub struct Dice(Cell<u64>);

impl Dice {
    pub fn new(seed: u64) -> Self {
        Self(Cell::new(seed << 32))
    }

    pub fn below(&self, bound: u32) -> u32 {
        self.0.set(self.0.get() + 1);
        (mix(self.0.get()) % u64::from(bound)) as u32
    }

    pub fn pick<T: Copy>(&self, choices: &[T]) -> T {
        choices[self.below(choices.len() as u32) as usize]
    }

    /// Busy for ten minutes, often with more than it can take.
    pub fn junction(&self) -> (Roads, Rules) {
        let mut roads = Roads::default();
        for [from, to] in [[0, 2], [1, 2], [2, 3], [2, 4], [2, 5], [3, 6], [7, 2]] {
            roads.add_link(from, to, self.pick(&[480, 960, 1920]));
        }
        for link in &mut roads.links {
            (link.lanes, link.storage) = (self.pick(&[2.0, 4.0]), self.pick(&[4, 24, 80]));
        }
        for route in [&[0, 2, 5][..], &[0, 3], &[0, 4], &[1, 2, 5], &[1, 3], &[2, 5], &[0]] {
            let interval_ms = 2501 + self.below(9000);
            roads.add_stream((10 * MINUTE / interval_ms).into(), interval_ms.into(), route.iter().copied());
        }
        roads.sample = Sample::of(self.pick(&[1.0, 1.0, 0.25]));
        let truck = Class { size: self.pick(&[1.0, 2.0, 3.0]), ..Class::named("truck") };
        (roads, Rules { classes: vec![Class::named("car"), truck], ..Rules::default() })
    }

    pub fn variation(&self, link: u32, hours: Hours) -> Variation {
        let [capacity, lanes] = [(); 2].map(|()| self.pick(&[0.5, 1.0, 2.0]));
        Variation { link, hours, capacity, speed: self.pick(&[0.25, 0.5, 1.0]), lanes }
    }

    pub fn penalty(&self, links: [u32; 2], hours: Hours) -> Penalty {
        Penalty { links, classes: Classes::ALL, hours, ms: self.pick(&[5000, 30_000, 120_000]) }
    }

    /// Each turn has one of three greens in a minute.
    pub fn plan(&self, hours: Hours) -> SignalPlan {
        let greens = [0, 1, 2].map(|it| Green {
            start_ms: 1000 * self.below(60),
            length_ms: 1000 * (12 + it + 3 * self.below(9)),
        });
        let movements = TURNS.map(|links| Movement::new(links, None, vec![self.pick(&greens)]));
        SignalPlan { hours, cycle_ms: MINUTE, offset_ms: 0, movements: movements.into() }
    }

    /// Some of each kind.
    pub fn rules(&self, hours: Hours) -> Rules {
        Rules {
            variations: (0..6)
                .filter(|_| self.below(2) == 0)
                .map(|link| self.variation(link, hours))
                .collect(),
            penalties: TURNS
                .into_iter()
                .filter(|_| self.below(4) == 0)
                .map(|it| self.penalty(it, hours))
                .collect(),
            signal_plans: Vec::from_iter((self.below(3) > 0).then(|| self.plan(hours))),
            ..Rules::default()
        }
    }
}

/// Two days, in the first of which every trip ends.
pub fn run(roads: &Roads, rules: &Rules) -> Output {
    let mut roads = roads.clone();
    roads.set_rules(rules.clone());
    let output = roads.run(&["end=48:00"]);
    assert!(output.trips.iter().all(|trip| trip.finished && trip.time < u64::from(1440 * MINUTE)));
    output
}
