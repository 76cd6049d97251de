//! The `[demand]` table's curves, which are linear between their points and absent outside them.

use tidewarp_model::{ScenarioError, Setting, Time, format_clock};

use crate::{Edition, Settings};

pub struct Curve<const N: usize>(Vec<(Time, [f64; N])>);

impl<const N: usize> Curve<N> {
    pub fn times(&self) -> impl Iterator<Item = Time> {
        self.0.iter().map(|(time, _)| *time)
    }

    /// The values at both ends of a span that has no point inside it, or `None` outside the curve.
    pub fn over(&self, span: [Time; 2]) -> Option<[[f64; N]; 2]> {
        let next = self.0.partition_point(|(time, _)| *time <= span[0]);
        let ((from, before), (to, after)) = (self.0.get(next.checked_sub(1)?)?, self.0.get(next)?);
        Some(span.map(|time| {
            let progress = (time - from) as f64 / (to - from) as f64;
            std::array::from_fn(|index| before[index] + (after[index] - before[index]) * progress)
        }))
    }
}

/// The spans between these times.
pub fn spans(times: impl Iterator<Item = Time>) -> Vec<[Time; 2]> {
    let mut times: Vec<Time> = times.collect();
    times.sort_unstable();
    times.dedup();
    times.windows(2).map(|pair| [pair[0], pair[1]]).collect()
}

/// The rate of departures. Two points at the same time make a step.
pub fn read_profile(profile: &Setting, settings: &Settings) -> Result<Curve<1>, ScenarioError> {
    if profile.clone().optional().is_none() {
        return Ok(Curve(vec![(settings.start, [1.0]), (settings.end, [1.0])]));
    }
    let mut points: Vec<(Time, [f64; 1])> = Vec::new();
    for point in profile.list()? {
        let [at, weight] = point.tuple()?;
        let time = at.clock()?;
        if let Some((previous, _)) = points.last().filter(|(previous, _)| time < *previous) {
            return Err(at.error(format!("expected times in order, so {} or later", format_clock(*previous))));
        }
        points.push((time, [weight.number(0.0..=1e12)?]));
    }
    Ok(Curve(points))
}

#[derive(Clone, Copy, PartialEq)]
pub enum Role {
    Origin,
    Destination,
}

pub struct HotSpot {
    pub role: Role,
    pub radius: f64,
    /// Its x, y and share.
    pub path: Curve<3>,
}

impl HotSpot {
    fn read(table: &Setting, settings: &Settings) -> Result<Self, ScenarioError> {
        let role =
            table.get("role").choice(&[("destination", Role::Destination), ("origin", Role::Origin)])?;
        let radius = table.get("radius").number(0.0..=1000.0)?;
        let mut points: Vec<(Time, [f64; 3])> = Vec::new();
        for point in table.get("path").list()? {
            let time = point.get("at").clock()?;
            if let Some((previous, _)) = points.last().filter(|(previous, _)| time <= *previous) {
                return Err(point
                    .get("at")
                    .error(format!("expected a time after {}", format_clock(*previous))));
            }
            let [x, y, share] = ["x", "y", "share"].map(|key| point.get(key).number(0.0..=1.0));
            points.push((time, [x?, y?, share?]));
        }
        if points.is_empty() {
            return Err(table.get("path").error("expected a list of { at, x, y, share } points"));
        }
        if let [(_, only)] = points[..]
            && settings.edition >= Edition::Corrections
        {
            points = vec![(settings.start, only), (settings.end, only)];
        }
        Ok(Self { role, radius, path: Curve(points) })
    }

    pub fn shares(&self, span: [Time; 2]) -> [f64; 2] {
        self.path.over(span).map_or([0.0; 2], |ends| ends.map(|[_, _, share]| share))
    }
}

pub fn read_hot_spots(list: &Setting, settings: &Settings) -> Result<Vec<HotSpot>, ScenarioError> {
    const ROUNDING: f64 = 1e-9;
    let tables = list.list()?;
    let spots: Vec<HotSpot> =
        tables.iter().map(|table| HotSpot::read(table, settings)).collect::<Result<_, _>>()?;
    for span in spans(spots.iter().flat_map(|spot| spot.path.times())) {
        for (end, time) in span.into_iter().enumerate() {
            let mut sum = 0.0;
            for (spot, table) in spots.iter().zip(&tables) {
                sum += spot.shares(span)[end];
                if sum > 1.0 + ROUNDING {
                    let point = spot.path.times().take_while(|&at| at < time).count();
                    let clock = format_clock(time);
                    let problem = format!(
                        "the hot spots' shares come to {sum:.3} at {clock}; expected a sum of at most 1"
                    );
                    let path = table.get("path").list()?;
                    return Err(path[point.min(path.len() - 1)].get("share").error(problem));
                }
            }
        }
    }
    Ok(spots)
}
