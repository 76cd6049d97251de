//! Modelled against counted, for each count and summed.

use std::ops::Range;

use anyhow::Result;
use tidewarp::Time;
use tidewarp_report::Roads;

use super::error;
use crate::counts::{
    Counts, Crossing, Fit, Flow, MOST_HOURS_JUDGED, by_road_and_hour, grouped, once_each, share,
};

/// In vehicles an hour, where the criteria on single flows change.
const LOW_FLOW: f64 = 700.0;
const HIGH_FLOW: f64 = 2700.0;
const BANDS: [&str; 5] = ["under 250", "250 to 699", "700 to 1499", "1500 to 2700", "over 2700"];

impl Flow {
    /// Within 100 vehicles an hour of a low flow, 400 of a high one, and 15% of any other.
    pub fn is_near(&self) -> Option<bool> {
        let [modelled, flow] = self.hourly();
        let most = if flow < LOW_FLOW {
            100.0
        } else if flow > HIGH_FLOW {
            400.0
        } else {
            0.15 * flow
        };
        self.is_hourly().then(|| (modelled - flow).abs() <= most)
    }

    pub fn passes(&self) -> Option<bool> {
        Some(self.has_good_geh()? || self.is_near()?)
    }

    pub fn group(&self) -> &str {
        self.count.group.as_deref().unwrap_or_default()
    }

    pub fn street<'a>(&self, roads: &'a Roads) -> &'a str {
        self.road().map_or("", |link| roads.street(link))
    }

    /// Its first link, unless it is for a whole screenline.
    pub fn road(&self) -> Option<u32> {
        self.count.links.first().copied().filter(|_| !self.count.link_id.is_empty())
    }

    fn band(&self) -> usize {
        let [_, flow] = self.hourly();
        [250.0, LOW_FLOW, 1500.0].partition_point(|&least| flow >= least) + usize::from(flow > HIGH_FLOW)
    }
}

pub struct Sum {
    /// What its counts have in common: `all`, `held_out`, `group`, `volume` or `screenline`.
    pub by: &'static str,
    pub name: String,
    /// Only a screenline's counts share one.
    pub period: Option<Range<Time>>,
    pub counted: f64,
    pub modelled: f64,
    pub fit: Fit,
    pub share_passing: Option<f64>,
}

impl Sum {
    pub fn of(by: &'static str, name: &str, flows: &[&Flow]) -> Self {
        let apart = once_each(flows.iter().copied());
        Self {
            by,
            name: name.into(),
            period: None,
            counted: apart.iter().map(|flow| flow.count.vehicles).sum(),
            modelled: apart.iter().map(|flow| flow.modelled).sum(),
            fit: Fit::of_flows(flows),
            share_passing: share(flows.iter().filter_map(|flow| flow.passes())),
        }
    }

    fn across(Crossing { total, parts }: &Crossing) -> Self {
        let flows = if parts.is_empty() { vec![total] } else { parts.iter().collect() };
        let name = total.count.screenline.as_deref().unwrap_or_default();
        Self { period: total.count.period.clone(), ..Self::of("screenline", name, &flows) }
    }

    pub fn is_a_good_screenline(&self) -> bool {
        error(self.modelled, self.counted).map_or(self.modelled == 0.0, |error| error.abs() < 0.05)
    }
}

#[derive(Default)]
pub struct Flows {
    /// One for each count.
    pub all: Vec<Flow>,
    /// The same, [by road and hour](by_road_and_hour).
    pub judged: Vec<Flow>,
    pub sums: Vec<Sum>,
    pub warnings: Vec<String>,
}

impl Flows {
    pub fn of(counts: &Counts, modelled: &[f64], roads: &Roads) -> Result<Self> {
        let types = roads.labels().map(|labels| labels.facility_types()).transpose();
        let types = types.map_err(anyhow::Error::msg)?.unwrap_or_default();
        let mut all = counts.flows(modelled);
        for flow in all.iter_mut().filter(|flow| flow.count.group.is_none()) {
            flow.count.group = flow.road().and_then(|link| types.get(link as usize)).cloned();
        }
        let (crossings, mut warnings) = counts.crossings(&all, roads);
        all.retain(|flow| !flow.count.is_a_sum);
        let long = all.iter().filter(|flow| flow.road().is_some() && !flow.is_hourly()).count();
        warnings.extend((long > 0).then(|| {
            format!("not judged on flow or on GEH, whose standards are for hours: counts of over {MOST_HOURS_JUDGED} hours: {long}")
        }));
        let flows = Self { judged: by_road_and_hour(&all), all, sums: Vec::new(), warnings };
        Ok(Self {
            sums: flows.add_up().into_iter().chain(crossings.iter().map(Sum::across)).collect(),
            ..flows
        })
    }

    /// The flows on single roads that the model is judged by, and those that are judged apart for being held out.
    pub fn of_links(&self) -> [Vec<&Flow>; 2] {
        let of_links = self.judged.iter().filter(|flow| flow.road().is_some());
        let (held_out, fitted): (Vec<_>, Vec<_>) = of_links.partition(|flow| flow.count.is_held_out);
        if fitted.is_empty() { [held_out, fitted] } else { [fitted, held_out] }
    }

    fn add_up(&self) -> Vec<Sum> {
        let [main, held_out] = self.of_links();
        let mut sums = vec![Sum::of("all", "", &main), Sum::of("held_out", "", &held_out)];
        sums.retain(|sum| sum.fit.counts > 0);
        if main.iter().any(|flow| !flow.group().is_empty()) {
            let groups = grouped(main.iter().copied(), |flow| flow.group().to_lowercase());
            sums.extend(groups.map(|flows| Sum::of("group", flows[0].group(), &flows)));
        }
        let bands = grouped(main.iter().copied(), Flow::band);
        sums.extend(bands.map(|flows| Sum::of("volume", BANDS[flows[0].band()], &flows)));
        sums
    }
}
