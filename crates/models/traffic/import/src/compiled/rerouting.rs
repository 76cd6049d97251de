//! The routes that an import would give other trips on a compiled file's roads.

use rayon::prelude::*;

use super::{Compiled, TripCopy};
use crate::demand::{Demand, Journey, Period, Target, Trip};
use crate::notes::Notes;
use crate::progress::Progress;
use crate::roads::{Curve, Link, Node, Roads};
use crate::routing::{USUAL_ROUNDS, assign};

/// No trip needs a barred link, so none takes one that is this slow.
const BARRED_S: f64 = 1e6;

impl Compiled {
    /// For each trip, the part of its period that the route suits, and the route's exits. `None` for trips that came from
    /// plans, whose routes are the user's own, or if a ban now leaves one without a way.
    /// A trip keeps the route that `known` has for its parent, if that is not empty and breaks no ban.
    pub fn routes_for(
        &self,
        trips: &[TripCopy],
        known: &[Box<[u16]>],
        flow_factor: f64,
    ) -> Option<Vec<(Period, Box<[u16]>)>> {
        if self.departure_link(trips.first()?.of).is_some() {
            return None;
        }
        let trip = |&TripCopy { of, origin, destination, period, .. }: &TripCopy| {
            let (class, target) = (self.class_of(of), Target::Node(destination as usize));
            Trip {
                period,
                journey: Journey { origin: origin as usize, class, target },
                route: None,
                leg: None,
                zones: None,
            }
        };
        let (roads, mut demand) =
            (self.roads().ok()?, Demand { trips: trips.iter().map(trip).collect(), ..Demand::default() });
        for (number, copy) in trips.iter().enumerate() {
            let exits = known.get(copy.parent as usize).filter(|exits| !exits.is_empty());
            let links =
                exits.map(|exits| self.follow(copy.origin, exits).map(|link| link as usize).collect());
            demand.trips[number].route = links.map(|links| demand.add_route(links));
        }
        Progress::during(|progress| {
            assign(&roads, &mut demand, USUAL_ROUNDS, flow_factor, progress, &mut Notes::new(&[]))
        });
        let exits =
            |route: usize| demand.routes[route].iter().map(|&link| self.link(link as u32).exit).collect();
        let routed = demand.trips.par_iter().map(|trip| Some((trip.period, exits(trip.route?))));
        routed.collect::<Option<Vec<_>>>().filter(|routed| routed.len() == trips.len())
    }

    /// All that routing needs of them, under the file's own numbers.
    pub fn roads(&self) -> Result<Roads, &'static str> {
        let node =
            |lp| Node { id: String::new(), position: None, centroid: self.is_centroid(lp), zone: None };
        let link = |(number, id)| {
            let link = self.link(number);
            Link {
                id,
                street: String::new(),
                facility_type: String::new(),
                from: link.from as usize,
                to: link.to as usize,
                length_m: link.length_m.into(),
                free_flow_s: if link.barred == 0 { f64::from(link.free_flow_ms) / 1000.0 } else { BARRED_S },
                capacity: link.capacity.into(),
                lanes: link.lanes.into(),
                curve: Curve::USUAL,
                shape: Vec::new(),
                signal: link.signal(),
            }
        };
        let mut roads = Roads::default();
        roads.nodes = (0..self.intersections()).map(node).collect();
        roads.links = (0..).zip(self.link_ids()?).map(link).collect();
        roads.rules = self.rules()?;
        Ok(roads)
    }
}
