//! Reading the compiled form, which is not to be trusted.

use std::ops::Range;

use bytemuck::{Pod, pod_read_unaligned};
use bytes::{Buf, Bytes};
use tidewarp_model::LpId;
use tidewarp_model::hash::mix;
use tidewarp_traffic::rules::{ClassId, Green, Hours, Movement, Rules, SignalPlan, Toll};
use tidewarp_traffic::{Departure, MAX_DEGREE};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    EARLIEST_VERSION, Header, IntersectionRecord, LinkRecord, MAGIC, Route, Section, VERSION, step_bits,
    take_varint,
};
use crate::demand::Period;
use crate::labels::StoredLabels;
use crate::zoning::Zoning;

/// LZ4 cannot shrink anything by more, so a larger claimed size is a lie.
const BEST_COMPRESSION: usize = 255;
const DAMAGED: &str = "the file is damaged";

#[derive(Clone)]
pub struct Compiled {
    version: u8,
    pub(crate) checksum: u64,
    sections: [Bytes; Section::Sample as usize + 1],
}

impl Compiled {
    pub fn open(file: Bytes) -> Result<Self, String> {
        let file = tidewarp_legacy::network::upgrade(file).ok_or(DAMAGED)?;
        match file.strip_prefix(&MAGIC) {
            Some([EARLIEST_VERSION..=b'9' | VERSION, ..]) => Self::check(file).ok_or_else(|| DAMAGED.into()),
            Some([other, ..]) => Err(format!(
                "this network was compiled as version {}, and this build reads version 10",
                other.escape_ascii()
            )),
            _ => Err("this is not a network compiled by Tidewarp".into()),
        }
    }

    fn check(mut file: Bytes) -> Option<Self> {
        if file.len() < size_of::<Header>() {
            return None;
        }
        let header: Header = pod_read_unaligned(&file.split_to(size_of::<Header>()));
        let declared = header.section_bytes.iter().try_fold(0_u64, |sum, &bytes| sum.checked_add(bytes));
        if declared? > file.len() as u64 || header.checksum != xxh3_64(&file) {
            return None;
        }
        let mut sections = Vec::from(header.section_bytes.map(|bytes| file.split_to(bytes as usize)));
        for section in Section::Rules as usize..=Section::Sample as usize {
            let is_optional = header.version < b'9' || section >= Section::Unrouted as usize;
            let bytes = if is_optional && file.is_empty() { 0 } else { file.try_get_u64_le().ok()? };
            sections.push((bytes <= file.len() as u64).then(|| file.split_to(bytes as usize))?);
        }
        let compiled =
            Self { version: header.version, checksum: header.checksum, sections: sections.try_into().ok()? };
        (file.is_empty() && compiled.is_whole()).then_some(compiled)
    }

    /// Whether the offsets rise through their sections, and both ends of each link agree on it.
    fn is_whole(&self) -> bool {
        let records = self.count::<IntersectionRecord>(Section::Intersections);
        if !(2..=u32::MAX as usize).contains(&records) {
            return false;
        }
        let offsets = |lp: LpId| {
            let record = self.intersection(lp);
            [record.first_link, record.first_exit, record.departures, record.first_trip].map(|at| at as usize)
        };
        let (lps, links) = (self.intersections(), self.count::<LinkRecord>(Section::Links));
        let [last_link, last_exit, last_departure, _] = offsets(lps);
        let in_order =
            |lp: LpId| offsets(lp).into_iter().zip(offsets(lp + 1)).all(|(start, end)| start <= end);
        let is_sound = |lp: LpId| {
            let (entering, leaving) = (self.entering(lp..lp + 1), self.leaving(lp..lp + 1));
            let enters = |(link, place)| (self.link(link).to, self.link(link).approach) == (lp, place);
            let leaves = |(link, place)| {
                (link as usize) < links && (self.link(link).from, self.link(link).exit) == (lp, place)
            };
            entering.len().max(leaving.len()) <= MAX_DEGREE
                && entering.zip(0..).all(enters)
                && leaving.zip(0..).all(leaves)
                && self.location(lp).iter().all(|along| along.is_finite())
        };
        offsets(0) == [0; 4]
            && [last_link, last_exit, self.count::<u32>(Section::Exits)] == [links; 3]
            && last_departure == self.section(Section::Departures).len()
            && (0..lps).all(in_order)
            && (0..lps).all(is_sound)
            && self.has_whole_tiles()
    }

    #[inline]
    pub(super) fn section(&self, section: Section) -> &[u8] {
        &self.sections[section as usize]
    }

    pub(super) fn count<Record>(&self, section: Section) -> usize {
        self.section(section).len() / size_of::<Record>()
    }

    #[inline]
    pub(super) fn record<Record: Pod>(&self, section: Section, index: u32) -> Record {
        pod_read_unaligned(
            &self.section(section)[index as usize * size_of::<Record>()..][..size_of::<Record>()],
        )
    }

    #[inline]
    pub(super) fn intersection(&self, lp: LpId) -> IntersectionRecord {
        self.record(Section::Intersections, lp)
    }

    /// Whether that sample was thinned from this whole table. `None` if both are from before version 10, which does not say.
    pub fn names(&self, sample: &Self) -> Option<bool> {
        (self.version.max(sample.version) >= VERSION)
            .then(|| self.section(Section::Sample) == sample.checksum.to_le_bytes())
    }

    pub fn intersections(&self) -> u32 {
        self.count::<IntersectionRecord>(Section::Intersections) as u32 - 1
    }

    pub fn links(&self) -> u32 {
        self.intersection(self.intersections()).first_link
    }

    pub fn trips(&self) -> u32 {
        self.intersection(self.intersections()).first_trip
    }

    pub fn location(&self, lp: LpId) -> [f64; 2] {
        self.intersection(lp).location.map(f64::from)
    }

    pub fn is_centroid(&self, lp: LpId) -> bool {
        self.intersection(lp).centroid != 0
    }

    pub fn link(&self, link: u32) -> LinkRecord {
        self.record(Section::Links, link)
    }

    /// The numbers of the links that enter these intersections.
    pub fn entering(&self, lps: Range<LpId>) -> Range<u32> {
        self.intersection(lps.start).first_link..self.intersection(lps.end).first_link
    }

    /// The numbers of the links that leave these intersections.
    pub fn leaving(&self, lps: Range<LpId>) -> impl ExactSizeIterator<Item = u32> {
        let exits = self.intersection(lps.start).first_exit..self.intersection(lps.end).first_exit;
        exits.map(|exit| self.record(Section::Exits, exit))
    }

    /// The trips that start at an intersection, in order of time. The seed draws when each leaves, within
    /// its own equal slice of its batch's period, and changes neither its number nor its route.
    pub fn departures(&self, origin: LpId, seed: u64) -> Vec<Departure<Route>> {
        let mut departures = Vec::new();
        self.each_departure(origin, seed, |_, departure| departures.push(departure));
        departures.sort_unstable_by_key(|departure| (departure.time, departure.trip));
        departures.shrink_to_fit();
        departures
    }

    /// In the order of their numbers. It stops at the first number that makes no sense.
    pub fn each_departure(
        &self,
        origin: LpId,
        seed: u64,
        mut visit: impl FnMut(Period, Departure<Route>),
    ) -> Option<()> {
        let (own, next) = (self.intersection(origin), self.intersection(origin + 1));
        let stream = &self.section(Section::Departures)[..next.departures as usize];
        let (mut position, mut start, mut trips) = (own.departures, 0_u32, own.first_trip..next.first_trip);
        let mut take = || take_varint(stream, &mut position);
        loop {
            start = start.checked_add(take()?)?;
            let (period, slices) = (Period { start, length: take()? }, take()?);
            for slice in 0..slices {
                let (trip, mut route) = (trips.next()?, own.routes.checked_add(take()?)?);
                let destination = take_varint(self.section(Section::Routes), &mut route)?;
                let route = [route.checked_mul(8)?, destination.min(self.intersections() - 1)];
                let time = period.moment(slice, slices, mix(mix(seed) ^ u64::from(trip)));
                visit(period, Departure { time, trip, route });
            }
        }
    }

    /// Takes a step of a route. An exit that the intersection does not have ends the trip.
    #[inline]
    pub fn next_exit(&self, at: LpId, [position, _]: &mut Route) -> Option<u16> {
        let exits = self.intersection(at + 1).first_exit - self.intersection(at).first_exit;
        let rest = self.section(Section::Routes).get(*position as usize / 8..)?;
        let last_bytes = || rest.iter().rev().fold(0, |word, &byte| word << 8 | u32::from(byte));
        let word = rest.first_chunk().map_or_else(last_bytes, |&bytes| u32::from_le_bytes(bytes));
        let step = (word >> (*position % 8)) % (1 << step_bits(exits));
        *position = position.checked_add(step_bits(exits))?;
        (1..=exits).contains(&step).then(|| step as u16 - 1)
    }

    /// The address that [`Self::next_exit`] will read.
    #[inline(always)]
    pub fn next_step(&self, [position, _]: Route) -> *const u8 {
        self.section(Section::Routes).as_ptr().wrapping_add(position as usize / 8)
    }

    pub fn rules(&self) -> Result<Rules, &'static str> {
        let rules = match self.section(Section::Rules) {
            [] => Rules::default(),
            _ if self.version < VERSION => {
                rules_of_version_9(&self.decompress(Section::Rules).ok_or(DAMAGED)?).ok_or(DAMAGED)?
            }
            _ => postcard::from_bytes(&self.decompress(Section::Rules).ok_or(DAMAGED)?).or(Err(DAMAGED))?,
        };
        let last_class = self.section(Section::Classes).iter().copied().max();
        let has_classes = last_class.is_none_or(|class| usize::from(class) < rules.classes.len());
        (has_classes && rules.are_sound(self.links())).then_some(rules).ok_or(DAMAGED)
    }

    #[inline(always)]
    pub fn class_of(&self, trip: u32) -> ClassId {
        self.section(Section::Classes).get(trip as usize).copied().unwrap_or(0)
    }

    pub fn departure_link(&self, trip: u32) -> Option<LinkRecord> {
        let is_listed = (trip as usize) < self.count::<u32>(Section::DepartureLinks);
        let link = is_listed.then(|| self.record(Section::DepartureLinks, trip))?;
        (link < self.links()).then(|| self.link(link))
    }

    pub fn link_ids(&self) -> Result<Vec<String>, &'static str> {
        let ids = postcard::from_bytes::<Vec<String>>(&self.decompress(Section::LinkIds).ok_or(DAMAGED)?);
        ids.ok().filter(|ids| ids.len() == self.links() as usize).ok_or(DAMAGED)
    }

    /// By link, or none at all.
    pub fn facility_types(&self) -> Result<Vec<String>, &'static str> {
        let plain = self.decompress(Section::LinkIds).ok_or(DAMAGED)?;
        match postcard::take_from_bytes::<Vec<&str>>(&plain).or(Err(DAMAGED))? {
            (_, []) => Ok(Vec::new()),
            (_, rest) => postcard::from_bytes(rest).or(Err(DAMAGED)),
        }
    }

    pub fn labels(&self) -> Result<(StoredLabels, Zoning), &'static str> {
        let plain = self.decompress(Section::Labels).ok_or(DAMAGED)?;
        let (mut labels, rest) = postcard::take_from_bytes::<StoredLabels>(&plain).or(Err(DAMAGED))?;
        let zoning = match rest {
            [] => Zoning::of_first_nodes(std::mem::take(&mut labels.first_nodes)),
            rest => match postcard::take_from_bytes::<Zoning>(rest).or(Err(DAMAGED))? {
                (zoning, []) => zoning,
                (zoning, rest) => Zoning { of_trips: postcard::from_bytes(rest).or(Err(DAMAGED))?, ..zoning },
            },
        };
        let fits = labels.intersections.len() == self.intersections() as usize
            && labels.shapes.len() == self.links() as usize
            && labels.streets.len() == self.links() as usize
            && [0, self.trips() as usize].contains(&zoning.of_trips.len())
            && zoning.of_trips.iter().flatten().all(|&zone| (zone as usize) < zoning.zones.len())
            && zoning.zones.iter().flat_map(|zone| &zone.intersections).all(|&lp| lp < self.intersections());
        fits.then_some((labels, zoning)).ok_or(DAMAGED)
    }

    fn decompress(&self, section: Section) -> Option<Vec<u8>> {
        let (size, compressed) = lz4_flex::block::uncompressed_size(self.section(section)).ok()?;
        (size <= BEST_COMPRESSION * compressed.len()).then(|| lz4_flex::decompress(compressed, size))?.ok()
    }
}

fn rules_of_version_9(bytes: &[u8]) -> Option<Rules> {
    type Plan = (Hours, u32, u32, Vec<([u32; 2], Option<f64>, Vec<Green>)>);
    let (classes, tolls, bans, penalties, variations, plans): (_, Vec<_>, _, _, _, Vec<Plan>) =
        postcard::from_bytes(bytes).ok()?;
    let plan = |(hours, cycle_ms, offset_ms, movements): Plan| {
        let movements =
            movements.into_iter().map(|(links, lanes, greens)| Movement::new(links, lanes, greens));
        SignalPlan { hours, cycle_ms, offset_ms, movements: movements.collect() }
    };
    let tolls = tolls
        .into_iter()
        .map(|(link, classes, hours, price)| Toll::new(link, classes, hours, price))
        .collect();
    let signal_plans = plans.into_iter().map(plan).collect();
    Some(Rules { classes, tolls, bans, penalties, variations, signal_plans, narrows: Vec::new() })
}
