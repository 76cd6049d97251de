//! Demand against capacity.

use rayon::prelude::*;

use super::{Check, Sample};
use crate::demand::Demand;
use crate::notes::Notes;
use crate::problem::{Place, Result};
use crate::roads::Roads;
use crate::routing::{throughputs, volumes};

/// If most trips meet a link with this many times its capacity, the table is not for the period that it was
/// given. The most congested of the published static models come to a little over 2.
const HOPELESS_LOAD: f64 = 3.0;
const HOURS_IN_A_DAY: f64 = 24.0;

/// What the routed trips ask of the roads.
pub struct Load {
    /// For each link, its volume in the peak hour over its capacity.
    ratios: Vec<f64>,
    pub traversals: u64,
}

impl Load {
    /// Each simulated vehicle stands for `1 / sample`.
    pub fn of(roads: &Roads, demand: &Demand, sample: f64) -> Self {
        let hourly_share = demand.peak_hour_share() / sample;
        let volumes = volumes(roads, demand);
        let (traversals, links) = (volumes.iter().sum(), throughputs(roads, demand).into_iter().zip(volumes));
        Self {
            traversals,
            ratios: links.map(|(capacity, volume)| volume as f64 * hourly_share / capacity).collect(),
        }
    }

    pub fn worst_link(&self) -> usize {
        (0..self.ratios.len()).max_by(|&a, &b| self.ratios[a].total_cmp(&self.ratios[b])).unwrap_or(0)
    }

    pub fn check(&self, roads: &Roads, demand: &Demand, place: &Place, notes: &mut Notes) -> Result<()> {
        let worst_of = |links: &Vec<usize>| links.iter().map(|&link| self.ratios[link]).fold(0.0, f64::max);
        let worst_by_route: Vec<f64> = demand.routes.par_iter().map(worst_of).collect();
        // Plans say when each trip leaves, so there is no period to be mistaken about.
        let from_tables = demand.trips.iter().filter(|trip| trip.leg.is_none());
        let met = Sample::of(from_tables.filter_map(|trip| Some(worst_by_route[trip.route?])));
        if let Some(load) = met.map(|met| met.median()).filter(|&load| load > HOPELESS_LOAD) {
            let problem = format!("half of the trips meet a link with {load:.1} times its capacity, or more");
            let fix = overload_fix(load / demand.peak_hour_share());
            notes.doubt(Check::Demand, place.clone().error(problem, fix))?;
        }

        let overloaded = self.ratios.iter().filter(|&&ratio| ratio > 1.0).count();
        if overloaded > 0 {
            let (worst, id) = (self.ratios[self.worst_link()], roads.unique_name(self.worst_link()));
            notes.remark(format!(
                "in the peak hour {overloaded} links get more than their capacity, up to {worst:.1} times on \
                 `{id}`, so expect queues"
            ));
        }
        Ok(())
    }
}

/// `hours` is how long the median trip's worst link would take to pass all that the table sends it.
fn overload_fix(hours: f64) -> String {
    let needs = format!("those links would need {hours:.0} hours to pass these trips");
    if hours > HOURS_IN_A_DAY {
        format!(
            "{needs}, so no period within a day can cure this. Check the unit of the capacities (--capacity-scale, \
             --capacity-per), and whether the table counts the vehicles of one day"
        )
    } else {
        format!(
            "{needs}. Find out what time the table covers, and give that as --period; or check the unit of the \
             capacities (--capacity-scale, --capacity-per)"
        )
    }
}
