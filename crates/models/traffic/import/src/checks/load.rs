//! Demand against capacity.

use rayon::prelude::*;

use super::{Check, Sample};
use crate::demand::{Demand, Reason};
use crate::problem::{Notes, Place, Result};
use crate::roads::Roads;
use crate::routing::volumes;

/// If most trips meet a link with this many times its capacity, the table is not for the period that it was
/// given. The most congested of the published static models come to a little over 2.
const HOPELESS_LOAD: f64 = 3.0;
/// Fewer trips without a route are not worth stopping for, whatever their share.
const FEW_TRIPS: u64 = 100;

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
        let (traversals, links) = (volumes.iter().sum(), roads.links.iter().zip(volumes));
        Self {
            traversals,
            ratios: links.map(|(link, volume)| volume as f64 * hourly_share / link.throughput()).collect(),
        }
    }

    pub fn worst_link(&self) -> usize {
        (0..self.ratios.len()).max_by(|&a, &b| self.ratios[a].total_cmp(&self.ratios[b])).unwrap_or(0)
    }

    pub fn check(&self, roads: &Roads, demand: &Demand, place: &Place, notes: &mut Notes) -> Result<()> {
        let unrouted = demand.skipped.iter().filter(|row| row.reason == Reason::NoRoute).map(|row| row.trips);
        let (unrouted, routed) = (unrouted.sum::<u64>(), demand.trips.len() as u64);
        if unrouted >= FEW_TRIPS && 4 * unrouted > routed {
            let problem = format!("{unrouted} of the {} trips have no route", unrouted + routed);
            let fix = "check that links run both ways and are open to cars, or give --centroids none";
            notes.doubt(Check::Routes, place.clone().error(problem, fix))?;
        }

        let worst_of = |links: &Vec<usize>| links.iter().map(|&link| self.ratios[link]).fold(0.0, f64::max);
        let worst_by_route: Vec<f64> = demand.routes.par_iter().map(worst_of).collect();
        // Plans say when each trip leaves, so there is no period to be mistaken about.
        let from_tables = demand.trips.iter().filter(|trip| trip.leg.is_none());
        let met = Sample::of(from_tables.filter_map(|trip| Some(worst_by_route[trip.route?])));
        if let Some(load) = met.map(|met| met.median()).filter(|&load| load > HOPELESS_LOAD) {
            let problem = format!("half of the trips meet a link with {load:.1} times its capacity, or more");
            let fix = "give the --period that the table covers, such as 06:00-22:00 for a day's trips; or the \
                       share of it that leaves in this one, such as --demand-scale 0.1";
            notes.doubt(Check::Demand, place.clone().error(problem, fix))?;
        }

        let overloaded = self.ratios.iter().filter(|&&ratio| ratio > 1.0).count();
        if overloaded > 0 {
            let (worst, id) = (self.ratios[self.worst_link()], &roads.links[self.worst_link()].id);
            notes.remark(format!(
                "in the peak hour {overloaded} links get more than their capacity, up to {worst:.1} times on \
                 `{id}`, so expect queues (--period, --demand-scale, --sample)"
            ));
        }
        Ok(())
    }
}
