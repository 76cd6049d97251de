//! Modelled against counted, for each count and summed.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::Result;
use tidewarp::Time;
use tidewarp_report::Roads;

use super::{error, screenlines, share};
use crate::counts::{Count, Counts, Fit, GOOD_GEH};

/// In vehicles an hour, where the criteria on single flows change.
const LOW_FLOW: f64 = 700.0;
const HIGH_FLOW: f64 = 2700.0;
const BANDS: [&str; 5] = ["under 250", "250 to 699", "700 to 1499", "1500 to 2700", "over 2700"];

#[derive(Clone)]
pub struct Flow {
    pub count: Count,
    pub modelled: f64,
    pub street: String,
    /// The count's own, or else its road's type.
    pub group: String,
}

impl Flow {
    pub fn geh(&self) -> f64 {
        self.count.geh(self.modelled)
    }

    pub fn has_good_geh(&self) -> bool {
        self.geh() < GOOD_GEH
    }

    /// Within 100 vehicles an hour of a low flow, 400 of a high one, and 15% of any other.
    pub fn is_near(&self) -> bool {
        let flow = self.counted_an_hour();
        let most = if flow < LOW_FLOW {
            100.0
        } else if flow > HIGH_FLOW {
            400.0
        } else {
            0.15 * flow
        };
        (self.modelled / self.count.hours() - flow).abs() <= most
    }

    pub fn passes(&self) -> bool {
        self.has_good_geh() || self.is_near()
    }

    fn counted_an_hour(&self) -> f64 {
        self.count.vehicles / self.count.hours()
    }

    fn band(&self) -> usize {
        let flow = self.counted_an_hour();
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
        Self {
            by,
            name: name.into(),
            period: None,
            counted: flows.iter().map(|flow| flow.count.vehicles).sum(),
            modelled: flows.iter().map(|flow| flow.modelled).sum(),
            fit: Fit::of_pairs(&Vec::from_iter(flows.iter().map(|flow| (&flow.count, flow.modelled)))),
            share_passing: share(flows.iter().map(|flow| flow.passes())),
        }
    }

    pub fn is_a_good_screenline(&self) -> bool {
        error(self.modelled, self.counted).map_or(self.modelled == 0.0, |error| error.abs() < 0.05)
    }
}

#[derive(Default)]
pub struct Flows {
    pub all: Vec<Flow>,
    pub sums: Vec<Sum>,
    pub warnings: Vec<String>,
}

impl Flows {
    pub fn of(counts: &Counts, modelled: &[f64], roads: &Roads) -> Result<Self> {
        let types = roads.labels().map(|labels| labels.facility_types()).transpose();
        let types = types.map_err(anyhow::Error::msg)?.unwrap_or_default();
        let flow = |(count, &modelled): (&Count, &f64)| {
            let link = count.links.first().filter(|_| !count.link_id.is_empty());
            let group = count.group.as_ref().or_else(|| types.get(*link? as usize));
            let street = link.map_or("", |&link| roads.street(link)).into();
            Flow { count: count.clone(), modelled, street, group: group.cloned().unwrap_or_default() }
        };
        let flows = Self { all: counts.all.iter().zip(modelled).map(flow).collect(), ..Self::default() };
        let (lines, warnings) = screenlines::add_up(&flows.all, &counts.screenlines, roads);
        Ok(Self { sums: flows.add_up().into_iter().chain(lines).collect(), warnings, ..flows })
    }

    /// The counts of single roads that the model is judged by, and those that are judged apart for being held out.
    pub fn of_links(&self) -> [Vec<&Flow>; 2] {
        let of_links = self.all.iter().filter(|flow| !flow.count.link_id.is_empty());
        let (held_out, fitted): (Vec<_>, Vec<_>) = of_links.partition(|flow| flow.count.is_held_out);
        if fitted.is_empty() { [held_out, fitted] } else { [fitted, held_out] }
    }

    fn add_up(&self) -> Vec<Sum> {
        let [main, held_out] = self.of_links();
        let mut sums = vec![Sum::of("all", "", &main), Sum::of("held_out", "", &held_out)];
        sums.retain(|sum| sum.fit.counts > 0);
        if main.iter().any(|flow| !flow.group.is_empty()) {
            let groups = grouped(main.iter().copied(), |flow| flow.group.to_lowercase());
            sums.extend(groups.map(|flows| Sum::of("group", &flows[0].group, &flows)));
        }
        let bands = grouped(main.iter().copied(), Flow::band);
        sums.extend(bands.map(|flows| Sum::of("volume", BANDS[flows[0].band()], &flows)));
        sums
    }
}

/// In the order of their keys.
pub fn grouped<'a, Key: Ord>(
    flows: impl Iterator<Item = &'a Flow>,
    key: impl Fn(&Flow) -> Key,
) -> impl Iterator<Item = Vec<&'a Flow>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    flows.for_each(|flow| groups.entry(key(flow)).or_default().push(flow));
    groups.into_values()
}
