//! Where the load lies, as the run goes from 0 to 1.

use std::f64::consts::TAU;

use tidewarp_model::hash::mix;

#[derive(Clone, Copy, Debug)]
pub enum LoadPattern {
    Even,
    /// The four drifting hot spots of the main job.
    Morning,
    /// One small, fierce hot spot that jumps, and is gone for every third spell.
    Jumpy,
}

/// Hour, x, y and share.
type Waypoint = [f64; 4];

const MORNING: [(f64, &[Waypoint]); 4] = [
    (
        0.035,
        &[[5.75, 0.42, 0.5, 0.0], [7.0, 0.48, 0.5, 0.08], [8.25, 0.56, 0.54, 0.08], [10.5, 0.6, 0.66, 0.08]],
    ),
    (0.028, &[[5.0, 0.85, 0.2, 0.15], [6.5, 0.8, 0.32, 0.07], [7.5, 0.78, 0.38, 0.0]]),
    (0.03, &[[5.5, 0.15, 0.88, 0.05], [8.0, 0.32, 0.68, 0.07], [9.5, 0.42, 0.6, 0.0]]),
    (0.028, &[[8.25, 0.25, 0.25, 0.0], [8.5, 0.25, 0.25, 0.05], [10.5, 0.4, 0.18, 0.12]]),
];

struct Spot {
    x: f64,
    y: f64,
    radius: f64,
    share: f64,
}

impl LoadPattern {
    /// Each tile's part of the load.
    pub fn load(self, side: usize, now: f64) -> Vec<f64> {
        let spots = self.spots(now);
        let mut load = vec![
            (1.0 - spots.iter().map(|spot| spot.share).sum::<f64>()) / (side * side) as f64;
            side * side
        ];
        for Spot { x, y, radius, share } in spots {
            let bell = |centre: f64| -> Vec<f64> {
                let height =
                    |step: usize| (-((step as f64 / side as f64 - centre) / radius).powi(2) / 2.0).exp();
                (0..side).map(|step| height(step) / (radius * side as f64 * TAU.sqrt())).collect()
            };
            let (across, down) = (bell(x), bell(y));
            for (tile, load) in load.iter_mut().enumerate() {
                *load += share * across[tile % side] * down[tile / side];
            }
        }
        load
    }

    fn spots(self, now: f64) -> Vec<Spot> {
        match self {
            Self::Even => Vec::new(),
            Self::Morning => {
                MORNING.iter().filter_map(|&(radius, path)| along(path, radius, 5.0 + 5.5 * now)).collect()
            }
            Self::Jumpy => {
                let spell = (now * 6.0) as u64;
                let [x, y] = [spell, !spell].map(|name| 0.2 + 0.6 * (mix(name) % 1000) as f64 / 1000.0);
                vec![Spot { x, y, radius: 0.015, share: if spell % 3 == 2 { 0.0 } else { 0.25 } }]
            }
        }
    }
}

fn along(path: &[Waypoint], radius: f64, hour: f64) -> Option<Spot> {
    let leg = path.windows(2).find(|leg| (leg[0][0]..leg[1][0]).contains(&hour))?;
    let done = (hour - leg[0][0]) / (leg[1][0] - leg[0][0]);
    let [x, y, share] = [1, 2, 3].map(|field| leg[0][field] + (leg[1][field] - leg[0][field]) * done);
    // Trips carry a spot's load some way beyond the spot itself.
    Some(Spot { x, y, radius: radius.hypot(0.015), share })
}
