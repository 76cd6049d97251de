//! A tile's roads, laid out for the handler.

use tidewarp_model::{LpId, LpSet, Time};

use crate::incident::capacity_at;
use crate::{Incident, Link, Network, Settings, Signal};

/// A link as its downstream intersection sees it.
#[derive(Clone, Copy, Default)]
#[repr(align(32))]
pub struct Approach {
    pub id: u32,
    pub from: LpId,
    pub length_dm: u32,
    pub free_flow_ms: u32,
    pub wave_ms: u32,
    pub headway_ms: u32,
    pub exit: u16,
    pub incidents: IncidentList,
    /// A cycle of zero means no signal.
    signal: Signal,
    /// How many places go back in one credit while the link is nearly empty.
    pub batch: u8,
}

/// A link as its upstream intersection sees it.
#[derive(Clone, Copy, Default)]
#[repr(align(16))]
pub struct Exit {
    pub to: LpId,
    pub free_flow_ms: u32,
    pub storage: i32,
    pub approach: u16,
    pub incidents: IncidentList,
}

/// A position among a tile's distinct lists of incidents. The first is empty.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct IncidentList(u16);

#[derive(Default)]
pub struct TileConstants<Guide> {
    lps: LpSet,
    /// Where each intersection's approaches and exits begin, and then where the last one's end.
    starts: Vec<[u32; 2]>,
    approaches: Vec<Approach>,
    exits: Vec<Exit>,
    incident_lists: Vec<Vec<Incident>>,
    pub guide: Guide,
}

impl<Guide> TileConstants<Guide> {
    pub fn new<N: Network<Guide = Guide>>(network: &N, settings: &Settings, lps: &LpSet) -> Self {
        let links = network.links(lps);

        let mut starts = vec![[0, 0]; lps.len() + 1];
        for link in &links {
            for (side, lp, place) in [(0, link.to, link.approach), (1, link.from, link.exit)] {
                if let Some(index) = lps.find(lp) {
                    starts[index + 1][side] = starts[index + 1][side].max(u32::from(place) + 1);
                }
            }
        }
        for index in 1..starts.len() {
            starts[index] = [0, 1].map(|side| starts[index][side] + starts[index - 1][side]);
        }

        let mut approaches = vec![Approach::default(); starts[lps.len()][0] as usize];
        let mut exits = vec![Exit::default(); starts[lps.len()][1] as usize];
        let mut incident_lists = vec![Vec::new()];
        for link in &links {
            let incidents = IncidentList::intern(network.incidents(link), &mut incident_lists);
            if let Some(index) = lps.find(link.to) {
                approaches[starts[index][0] as usize + usize::from(link.approach)] =
                    Approach::new(link, incidents, settings);
            }
            if let Some(index) = lps.find(link.from) {
                let Link { to, free_flow_ms, approach, .. } = *link;
                exits[starts[index][1] as usize + usize::from(link.exit)] =
                    Exit { to, free_flow_ms, storage: link.places() as i32, approach, incidents };
            }
        }
        Self { lps: lps.clone(), starts, approaches, exits, incident_lists, guide: network.guide(lps) }
    }

    #[inline]
    pub fn links_at(&self, lp: LpId) -> (&[Approach], &[Exit]) {
        let index = self.lps.index(lp);
        let (start, end) = (self.starts[index], self.starts[index + 1]);
        (
            &self.approaches[start[0] as usize..end[0] as usize],
            &self.exits[start[1] as usize..end[1] as usize],
        )
    }

    #[inline]
    pub fn incidents(&self, list: IncidentList) -> &[Incident] {
        if list == IncidentList::default() { &[] } else { &self.incident_lists[usize::from(list.0)] }
    }

    /// The heap memory, without the guide's.
    pub fn bytes(&self) -> usize {
        size_of_val(&*self.starts) + size_of_val(&*self.approaches) + size_of_val(&*self.exits)
    }
}

impl IncidentList {
    fn intern(incidents: Vec<Incident>, lists: &mut Vec<Vec<Incident>>) -> Self {
        let position = lists.iter().position(|list| *list == incidents).unwrap_or_else(|| {
            lists.push(incidents);
            lists.len() - 1
        });
        Self(position.try_into().expect("a tile has too many links with incidents of their own"))
    }
}

impl Approach {
    fn new(link: &Link, incidents: IncidentList, settings: &Settings) -> Self {
        Self {
            id: link.id,
            from: link.from,
            length_dm: (link.length_m * 10.0 + 0.5) as u32,
            free_flow_ms: link.free_flow_ms,
            wave_ms: link.wave_ms,
            headway_ms: link.headway_ms.max(1),
            exit: link.exit,
            incidents,
            signal: link.signal.unwrap_or_default(),
            batch: if settings.batch_credits { (link.places() / 4).clamp(1, 64) as u8 } else { 1 },
        }
    }

    /// The first moment from `now` on at which a vehicle may cross the stop line, if the one before it did
    /// so `last_exit` after `now`.
    #[inline]
    pub fn next_crossing(&self, incidents: &[Incident], now: Time, last_exit: i64) -> Time {
        let after = |headway_ms: u32| now + (last_exit + i64::from(headway_ms)).max(0) as Time;
        if incidents.is_empty() {
            return self.next_green(after(self.headway_ms));
        }
        let mut time = now;
        loop {
            let (capacity, until) = capacity_at(incidents, time);
            if capacity > 0.0 {
                let headway_ms = (f64::from(self.headway_ms) / capacity).min(i32::MAX.into()) as u32;
                let crossing = self.next_green(time.max(after(headway_ms)));
                if crossing < until {
                    return crossing;
                }
            }
            time = until;
        }
    }

    /// See [`Link::empty_ms`].
    pub fn empty_ms(&self) -> u32 {
        self.free_flow_ms.saturating_add(self.signal.mean_wait_ms())
    }

    #[inline]
    fn next_green(&self, time: Time) -> Time {
        let Signal { cycle_s, offset_s, green_s } = self.signal;
        if cycle_s == 0 {
            return time;
        }
        let (second, cycle) = (time / 1000, Time::from(cycle_s));
        let phase = (second + 256 * cycle - Time::from(offset_s)) % cycle;
        if phase < green_s.into() { time } else { (second + cycle - phase) * 1000 }
    }
}
