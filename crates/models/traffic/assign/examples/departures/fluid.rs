//! Parallel bottlenecks as a fluid with logit departures, marched forward in time. All figures are in seconds.

use crate::Case;

const STEP: f64 = 0.25;

/// The logsum, the mean cost, the mean wait, and the travellers on the first road.
pub fn solve(case: &Case) -> [f64; 4] {
    let march = |logsum: f64| {
        let (mut waits, mut sums) = (vec![0.0; case.roads.len()], [0.0; 4]);
        for tick in 0..(10_800.0 / STEP) as usize {
            let depart = STEP * (tick as f64 + 0.5) - 7200.0;
            let time = |road: usize| case.roads[road].0 + waits[road];
            let road = (0..waits.len()).min_by(|&one, &other| time(one).total_cmp(&time(other))).unwrap();
            let late = depart + time(road);
            let cost = time(road) + case.toll(depart) + (case.late * late).max(-case.early * late);
            let leaving = case.travellers * STEP / 3600.0 * ((logsum - cost) / case.scale).min(8.0).exp();
            let more =
                [leaving, leaving * cost, leaving * waits[road], if road == 0 { leaving } else { 0.0 }];
            sums.iter_mut().zip(more).for_each(|(sum, more)| *sum += more);
            waits[road] += leaving * 3600.0 / case.roads[road].1;
            waits.iter_mut().for_each(|wait| *wait = (*wait - STEP).max(0.0));
        }
        sums
    };
    let (mut low, mut high) = (-3000.0, 6000.0);
    for _ in 0..30 {
        let middle = f64::midpoint(low, high);
        *(if march(middle)[0] < case.travellers { &mut low } else { &mut high }) = middle;
    }
    let [_, cost, wait, first] = march(low);
    [low, cost / case.travellers, wait / case.travellers, first]
}
