//! What a vehicle carries that may divert: a detour, its plan from where that ends, and when its driver next wants news.

use bytemuck::{Pod, Zeroable};
use tidewarp_model::{LpId, Time};

use crate::route::{Code, Encoded, Route, ShortRoute};
use crate::router::{ArcId, Graph, Start};

/// An informed driver looks at the news at the first fork, and then at the first after this long.
pub const LOOK_EVERY_MS: Time = 120_000;
/// A lead is a power of two, and these bits hold one more than its exponent.
const LEAD_BITS: u32 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Pod, Zeroable)]
#[repr(C)]
pub struct DayRoute {
    plan: Route,
    detour: ShortRoute<16>,
    /// A [`Prospect`].
    prospect: u8,
    /// [`Start::trail`], above the lead, which is 0 but on the way to a desk. Earlier editions have only the lead, in ms.
    trail_and_lead: u16,
    /// The second of the next look at the news; or on the way to a desk, the link that the vehicle is on.
    errand: u32,
}

/// What a driver remembers of the rest of the route.
#[derive(Clone, Copy, PartialEq)]
pub enum Prospect {
    Unknown,
    /// The detour is only the beginning of one that was too long to carry, and there is no plan.
    CutShort,
    /// The project changes none of it.
    Unchanged,
    /// The project's lasting changes are no reason to leave it, and nor is a delay of up to this level.
    Bearable(u8),
}

/// A link of a route, and what is left of the route on it.
pub type Step = (ArcId, DayRoute);

impl DayRoute {
    pub fn new(plan: Route, is_informed: bool) -> Self {
        Self { plan, errand: if is_informed { 0 } else { u32::MAX }, ..Self::zeroed() }
    }

    pub fn destination(&self) -> LpId {
        self.plan.destination
    }

    pub fn is_cut_short(&self) -> bool {
        self.prospect() == Prospect::CutShort
    }

    pub fn prospect(&self) -> Prospect {
        match self.prospect {
            0 => Prospect::Unknown,
            1 => Prospect::CutShort,
            2 => Prospect::Unchanged,
            level => Prospect::Bearable(level - 3),
        }
    }

    pub fn with(self, prospect: Prospect) -> Self {
        let prospect = match prospect {
            Prospect::Unknown => 0,
            Prospect::CutShort => 1,
            Prospect::Unchanged => 2,
            Prospect::Bearable(level) => level.saturating_add(3),
        };
        Self { prospect, ..self }
    }

    #[inline]
    pub fn wants_news_at(&self, time: Time) -> bool {
        Time::from(self.errand) * 1000 <= time
    }

    #[inline]
    pub fn is_informed(&self) -> bool {
        self.errand != u32::MAX
    }

    #[inline]
    pub fn last_look(&self) -> Time {
        (Time::from(self.errand) * 1000).saturating_sub(LOOK_EVERY_MS)
    }

    #[inline]
    pub fn trail(&self) -> u16 {
        self.trail_and_lead >> LEAD_BITS
    }

    #[inline]
    pub fn with_trail(self, trail: u16) -> Self {
        Self { trail_and_lead: trail << LEAD_BITS, ..self }
    }

    /// The lead is 2 to this power, in milliseconds.
    pub fn calling(self, link: ArcId, power: u32) -> Self {
        Self { errand: link, trail_and_lead: self.trail_and_lead | (power + 1) as u16, ..self }
    }

    pub fn calling_without_trail(self, link: ArcId, lead_ms: u16) -> Self {
        Self { errand: link, trail_and_lead: lead_ms, ..self }
    }

    /// For a vehicle that has come for news: its link, its lead, and its route, which is still due for a look.
    pub fn at_desk(self, has_trail: bool) -> Option<(ArcId, u32, Self)> {
        let (lead_ms, trail) = if has_trail {
            ((1 << (self.trail_and_lead % (1 << LEAD_BITS))) / 2, self.trail())
        } else {
            (self.trail_and_lead.into(), 0)
        };
        (lead_ms > 0).then_some((self.errand, lead_ms, self.with_trail(trail).looking_again_at(0)))
    }

    pub fn looking_again_at(self, time: Time) -> Self {
        Self { errand: (time / 1000) as u32, ..self }
    }

    /// As [`Route::next_exit`].
    #[inline]
    pub fn next_exit(&mut self, straight: u16, long_routes: &[u64]) -> Option<u16> {
        if self.detour.is_over() {
            self.plan.next_exit(straight, long_routes)
        } else {
            self.detour.next_exit(straight)
        }
    }

    /// The links after this one, on which the vehicle is.
    pub fn steps_after(
        mut self,
        mut arc: ArcId,
        graph: &Graph,
        long_routes: &[u64],
    ) -> impl Iterator<Item = Step> {
        std::iter::from_fn(move || {
            let last = graph.arc(arc);
            arc = graph.arc_id(last.to, self.next_exit(last.straight_on, long_routes)?);
            Some((arc, self))
        })
    }

    /// The same vehicle's route from `start` by the links `other`, in place of `own`. It goes back to its plan as soon as it can.
    pub fn by_way_of(self, other: &[ArcId], own: &[Step], start: Start, graph: &Graph) -> Self {
        let shared =
            own.iter().rev().zip(other.iter().rev()).take_while(|((one, _), other)| one == *other).count();
        // A plan's turns are counted from the link before, so the detour includes the first link that they share.
        let rejoins =
            (1..=shared).rev().find(|&left| own[own.len() - left].1.detour.is_over() && !self.is_cut_short());
        let nothing = Route::new(self.destination(), Code::Carried(0));
        let (plan, whole) = rejoins
            .map_or((nothing, other.len()), |left| (own[own.len() - left].1.plan, other.len() - left + 1));
        let encode = |arcs: &[ArcId]| {
            let (mut at, mut straight) = (start.origin, straight_on(start, graph));
            Encoded::new(arcs.iter().map(|&arc| {
                let step = ((arc - graph.arc_id(at, 0)) as u16, straight);
                (at, straight) = (graph.arc(arc).to, graph.arc(arc).straight_on);
                step
            }))
        };
        let mut links = whole;
        loop {
            match ShortRoute::of(&encode(&other[..links])) {
                Some(detour) if links == whole => {
                    return Self { plan, detour, ..self }.with(Prospect::Bearable(0));
                }
                Some(detour) => return Self { plan: nothing, detour, ..self }.with(Prospect::CutShort),
                None => links = links * 3 / 4,
            }
            // The rest is found afresh, knowing only of the last link.
            while links > 1 && graph.is_inside_ban(other[links - 1]) {
                links -= 1;
            }
        }
    }
}

/// The exit from which a route's first turn is counted.
pub fn straight_on(start: Start, graph: &Graph) -> u16 {
    start.came_by.filter(|_| !start.is_parked).map_or(0, |arc| graph.arc(arc).straight_on)
}
