//! How many of a way's lanes are for general traffic. `lanes` counts those of buses and car pools too.

use super::access::{Access, MODES, SIDES};
use super::conditions::Tags;

const BUSES: [&str; 2] = ["bus", "psv"];

pub struct Lanes<'a> {
    pub tags: &'a Tags<'a>,
    /// Whether the way runs along its nodes, and against them.
    pub runs: [bool; 2],
    /// A link has one queue, so where there are car pools their lanes are everyone's.
    pub has_pools: bool,
}

impl Lanes<'_> {
    /// `None` unless the tags say. It is zero only if a list of the lanes shuts every one, or a count gives every one to buses.
    pub fn general(&self, side: usize) -> Option<f64> {
        let all = self.count(&format!("lanes:{}", SIDES[side])).or_else(|| self.shared_out(side));
        let least = if self.counts_only_buses(side) { 0.0 } else { 1.0 };
        let unreserved = all.map(|all| (all - self.reserved(side)).max(least));
        // A list may have lanes for bicycles, which no count has.
        [self.open_in_lists(side), unreserved].into_iter().flatten().reduce(f64::min)
    }

    /// Whether a tag reserves lanes of a two-way street, and does not say in which direction.
    pub fn are_in_doubt(&self) -> bool {
        let lists = MODES.iter().chain(&BUSES).chain(&["hov"]).map(|mode| format!("{mode}:lanes"));
        let sides = ["busway:left", "busway:right"].map(|key| self.tag(key) == Some("lane"));
        self.is_two_way() && (sides[0] != sides[1] || lists.into_iter().any(|key| self.tag(&key).is_some()))
    }

    /// Only a count of buses' lanes that is stated for this direction shows it. `busway=lane` is often given beside the other lanes' count.
    fn counts_only_buses(&self, side: usize) -> bool {
        let stated = |key: &str| {
            let is_the_only_way = self.runs[side] && !self.runs[1 - side] && self.contraflow(1 - side) == 0.0;
            self.count(&format!("{key}:{}", SIDES[side]))
                .or_else(|| self.count(key).filter(|_| is_the_only_way))
        };
        let buses = BUSES.iter().find_map(|mode| stated(&format!("lanes:{mode}")));
        let is_shared = self.is_two_way() && self.count("lanes") >= Some(2.0);
        buses.is_some() && buses == stated("lanes").or_else(|| self.shared_out(side).filter(|_| is_shared))
    }

    fn is_two_way(&self) -> bool {
        self.runs == [true; 2]
    }

    fn tag(&self, key: &str) -> Option<&str> {
        self.tags.get(key).copied()
    }

    fn count(&self, key: &str) -> Option<f64> {
        self.tag(key)?.split(';').next()?.trim().parse().ok().filter(|lanes| (1.0..=24.0).contains(lanes))
    }

    fn shared_out(&self, side: usize) -> Option<f64> {
        let total = self.count("lanes")? - self.count("lanes:both_ways").unwrap_or(0.0);
        let others =
            self.count(&format!("lanes:{}", SIDES[1 - side])).unwrap_or_else(|| match self.runs[1 - side] {
                true if matches!(self.tag("oneway"), Some("reversible")) => 0.0,
                true => total / 2.0,
                false => self.contraflow(1 - side),
            });
        Some((total - others).max(1.0))
    }

    /// Those in which buses run against a one-way street.
    fn contraflow(&self, side: usize) -> f64 {
        let (side, tag) = (SIDES[side], |key: &str| self.tag(key));
        let has_buses = BUSES.iter().any(|mode| {
            matches!(tag(&format!("oneway:{mode}")), Some("no" | "-1"))
                || matches!(tag(&format!("{mode}:{side}")), Some("yes" | "designated"))
        }) || ["busway", "busway:left", "busway:right"].into_iter().any(|key| tag(key) == Some("opposite_lane"))
            // It is one-way for cars alone.
            || (tag("oneway:motorcar").is_some() && tag("oneway").is_none_or(|value| value == "no"));
        let listed = |mode| Some(tag(&format!("{mode}:lanes:{side}"))?.split('|').count() as f64);
        let stated = BUSES
            .iter()
            .find_map(|mode| self.count(&format!("lanes:{mode}:{side}")).or_else(|| listed(mode)));
        stated.unwrap_or(f64::from(has_buses))
    }

    /// Those that run with the traffic, and that a count keeps for others.
    fn reserved(&self, side: usize) -> f64 {
        let of = |mode: &str| {
            let [own, other] =
                [side, 1 - side].map(|side| self.count(&format!("lanes:{mode}:{}", SIDES[side])));
            own.or_else(|| {
                let both = self.count(&format!("lanes:{mode}"))?;
                let unstated = if self.is_two_way() { both / 2.0 } else { self.contraflow(1 - side) };
                Some((both - other.unwrap_or(unstated)).max(0.0))
            })
        };
        let has_busway = |key: &str| self.tag(key) == Some("lane");
        let kerbs = ["busway:right", "busway:left"];
        let busway = ["busway", "busway:both", kerbs[side]].into_iter().any(has_busway)
            || !self.is_two_way() && has_busway(kerbs[1 - side]);
        BUSES.into_iter().find_map(of).unwrap_or(f64::from(busway))
            + of("hov").filter(|_| !self.has_pools).unwrap_or(0.0)
    }

    /// By lists such as `bus:lanes=||designated`.
    fn open_in_lists(&self, side: usize) -> Option<f64> {
        let list = |mode: &str| {
            let sideless = self.tag(&format!("{mode}:lanes")).filter(|_| !self.is_two_way());
            self.tag(&format!("{mode}:lanes:{}", SIDES[side])).or(sideless)
        };
        let value = |mode: &str, lane| {
            list(mode)?.split('|').nth(lane).map(str::trim).filter(|value| !value.is_empty())
        };
        let others = ["bus", "psv", "bicycle", "hov"];
        let is_open = |&lane: &usize| {
            let stated = MODES
                .iter()
                .filter_map(|mode| value(mode, lane))
                .map(Access::of)
                .find(|&it| it <= Access::Barred);
            let is_kept = |mode: &&str| value(mode, lane) == Some("designated");
            self.has_pools && is_kept(&"hov")
                || stated.map_or(!others.iter().any(is_kept), |access| access != Access::Barred)
        };
        let count =
            MODES.iter().chain(&others).filter_map(|mode| Some(list(mode)?.split('|').count())).max()?;
        Some((0..count).filter(is_open).count() as f64)
    }
}
