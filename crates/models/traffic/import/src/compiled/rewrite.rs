//! A compiled file with other trips on the same roads.

use bytemuck::{bytes_of, cast_slice, pod_read_unaligned};
use rayon::prelude::*;
use tidewarp_model::LpId;
use xxhash_rust::xxh3::xxh3_64;

use super::write::{Streams, labels_section, put_route, rules_section, seal};
use super::{Compiled, Header, IntersectionRecord, Section};
use crate::demand::Period;

/// A trip with the origin, class, zones and person of one that the file has.
pub struct TripCopy<'a> {
    pub of: u32,
    /// The position in [`crate::ImportedTrips::all`] of that trip, or of its clone.
    pub parent: u32,
    pub origin: LpId,
    pub destination: LpId,
    pub period: Period,
    pub exits: &'a [u16],
}

impl Compiled {
    /// The trips are left in the order of their new numbers. Those that are alike keep theirs, which is that of leaving.
    pub fn with_trips(&self, trips: &mut [TripCopy]) -> Result<Vec<u8>, String> {
        let batch = |trip: &TripCopy| (trip.origin, trip.period, self.class_of(trip.of), trip.destination);
        trips.par_sort_by_key(batch);
        let of_origin = |origin: LpId| {
            let before = |lp| trips.partition_point(|trip| trip.origin < lp);
            let own = &trips[before(origin)..before(origin + 1)];
            let batches = own.chunk_by(|one, next| batch(one) == batch(next));
            let batches = batches.map(|alike| (alike[0].period, alike.iter().map(|trip| trip.exits)));
            let put = |bytes: &mut Vec<u8>, exits: &[u16]| {
                let links = self.follow(origin, exits).map(|link| self.link(link));
                put_route(bytes, origin, links, |at| self.leaving(at..at + 1).len() as u32);
            };
            (own.len() as u32, Streams::of_origin(batches, put))
        };
        let origins: Vec<_> = (0..self.intersections()).into_par_iter().map(of_origin).collect();
        let (mut streams, mut records, mut first_trip) = (Streams::default(), Vec::new(), 0);
        for (lp, (own_trips, own)) in (0..).zip(origins.into_iter().chain([Default::default()])) {
            let [departures, routes] = streams.ends();
            records.push(IntersectionRecord { first_trip, departures, routes, ..self.intersection(lp) });
            streams.append(own)?;
            first_trip += own_trips;
        }

        let (mut labels, mut zoning) = self.labels()?;
        zoning.of_trips =
            trips.iter().filter_map(|trip| zoning.of_trips.get(trip.of as usize).copied()).collect();
        labels.legs = trips.iter().filter_map(|trip| labels.legs.get(trip.of as usize).cloned()).collect();
        let copied = |section, bytes: usize| {
            let own = |trip: &TripCopy| self.section(section).get(trip.of as usize * bytes..)?.get(..bytes);
            Vec::from_iter(trips.iter().filter_map(own).flatten().copied())
        };
        let sections = [
            cast_slice(&records),
            self.section(Section::Links),
            self.section(Section::Exits),
            self.section(Section::TileMembers),
            &streams.departures,
            &streams.routes,
            self.section(Section::LinkIds),
            &labels_section(&labels, &zoning),
        ];
        let [classes, departure_links] = [copied(Section::Classes, 1), copied(Section::DepartureLinks, 4)];
        Ok(seal(
            sections,
            [&rules_section(&self.rules()?), &classes, &departure_links, self.section(Section::Unrouted)],
        ))
    }

    /// The file of the whole table that this sample was thinned from, with a last section that says so.
    pub fn named_in(&self, mut whole: Vec<u8>) -> Vec<u8> {
        whole.extend([size_of::<u64>() as u64, self.checksum].map(u64::to_le_bytes).as_flattened());
        let (header, rest) = whole.split_at_mut(size_of::<Header>());
        let sealed = Header { checksum: xxh3_64(rest), ..pod_read_unaligned(header) };
        header.copy_from_slice(bytes_of(&sealed));
        whole
    }

    /// The numbers of the links that these exits lead along.
    pub fn follow(&self, mut at: LpId, exits: &[u16]) -> impl Iterator<Item = u32> + Clone {
        exits.iter().map(move |&exit| {
            let link = self.record(Section::Exits, self.intersection(at).first_exit + u32::from(exit));
            at = self.link(link).to;
            link
        })
    }
}
