//! Where a controller's phases lie in its cycle.

use crate::notes::{Kind, Notes};
use crate::problem::{Located, Result};

/// Phases that come this near to a stated cycle differ from it only by rounding.
pub const ROUNDING_S: f64 = 1.5;

pub struct Phase {
    pub id: String,
    pub number: Option<u32>,
    pub green_s: f64,
    pub clearance_s: f64,
    /// Its barrier, ring and position.
    pub slot: [Option<u32>; 3],
}

/// In seconds from the beginning of the cycle.
#[derive(Clone, Copy, Default)]
pub struct Timing {
    pub green: f64,
    pub yellow: f64,
    pub end: f64,
}

pub struct Cycle {
    pub length_s: f64,
    /// One for each phase.
    pub timings: Vec<Timing>,
}

impl Cycle {
    /// The rings and barriers are those of the file, those that NEMA's numbers imply, or one ring for all: the first of
    /// these that adds up to the stated cycle. If none does, the greens are stretched until they do.
    pub fn of(phases: &[Phase], stated_s: Option<f64>, at: &impl Located, notes: &mut Notes) -> Result<Self> {
        let by =
            |slot: &dyn Fn(&Phase) -> Option<[u32; 3]>| phases.iter().map(slot).collect::<Option<Vec<_>>>();
        let own = by(&|Phase { slot: [barrier, ring, position], number, .. }| {
            let is_stated = barrier.or(*ring).or(*position).is_some();
            is_stated.then(|| [*barrier, *ring, position.or(*number)].map(|it| it.unwrap_or(1)))
        });
        // Numbers that repeat tell nothing of the order.
        let repeats =
            |phase: &Phase| phases.iter().any(|other| other.id != phase.id && other.number == phase.number);
        let are_unique = !phases.iter().filter(|phase| phase.number.is_some()).any(repeats);
        let nema = by(&|phase| {
            let number = phase.number.filter(|_| are_unique)?.checked_sub(1)?;
            Some(if number < 8 { [number / 2 % 2, number / 4, number] } else { [number, 0, 0] })
        });
        let in_turn = by(&|phase| Some([0, 0, phase.number.filter(|_| are_unique).unwrap_or(0)]));
        let layouts = Vec::from_iter([&own, &nema, &in_turn].into_iter().flatten());
        let Some(stated_s) = stated_s else { return Ok(Self::lay_out(phases, layouts[0], 1.0)) };

        let misfit = |slots: &[[u32; 3]]| (Self::lay_out(phases, slots, 1.0).length_s - stated_s).abs();
        let fitting = layouts.iter().copied().find(|slots| misfit(slots) <= ROUNDING_S);
        let nearest = layouts.iter().copied().min_by(|one, other| misfit(one).total_cmp(&misfit(other)));
        let slots = fitting.or(own.as_ref()).or(nearest).expect("phases can always run in turn");
        if fitting.is_none() {
            notes.tally(Kind::Guess, "signal plans whose greens are scaled to add up to their cycle", at);
        } else if own.as_ref().is_some_and(|own| own != slots) {
            notes.tally(
                Kind::Guess,
                "signal plans that follow their NEMA numbers, since their rings do not fit their cycle",
                at,
            );
        }
        if Self::lay_out(phases, slots, 0.0).length_s >= stated_s {
            return Err(at.error(
                format!("the cycle of {stated_s} s leaves no green"),
                "correct it, or the clearances",
            ));
        }
        let mut bounds = [0.0_f64, 1e4];
        for _ in 0..60 {
            let middle = bounds[0].midpoint(bounds[1]);
            bounds[usize::from(Self::lay_out(phases, slots, middle).length_s > stated_s)] = middle;
        }
        Ok(Self { length_s: stated_s, ..Self::lay_out(phases, slots, bounds[0]) })
    }

    fn lay_out(phases: &[Phase], slots: &[[u32; 3]], stretch: f64) -> Self {
        let mut order = Vec::from_iter(0..phases.len());
        order.sort_by_key(|&phase| slots[phase]);
        let (mut length_s, mut timings) = (0.0, vec![Timing::default(); phases.len()]);
        let split = |phase: usize| phases[phase].green_s * stretch + phases[phase].clearance_s;
        for barrier in order.chunk_by(|&one, &other| slots[one][0] == slots[other][0]) {
            let rings = barrier.chunk_by(|&one, &other| slots[one][1] == slots[other][1]);
            let start = length_s;
            length_s += rings.clone().map(|ring| ring.iter().copied().map(split).sum()).fold(0.0, f64::max);
            for ring in rings {
                let mut green = start;
                for &phase in ring {
                    // A ring's last phase stays green until all rings can cross the barrier.
                    let end = if Some(&phase) == ring.last() { length_s } else { green + split(phase) };
                    timings[phase] = Timing { green, yellow: end - phases[phase].clearance_s, end };
                    green = end;
                }
            }
        }
        Self { length_s, timings }
    }
}
