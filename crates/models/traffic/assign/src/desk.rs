//! A desk of an admission, which hears its trips one after another.

use std::cell::Cell;

use tidewarp_model::{Array, Time};

use crate::claims::Claims;
use crate::drive::Drive;
use crate::forecast::Forecast;
use crate::hidden_queues::Course;
use crate::line_forecast::LineForecast;
use crate::loaded::Loaded;
use crate::proposals::{Proposal, Proposals};
use crate::route::Encoded;
use crate::router::{Journey, Landmarks, NEVER, Search, Start};
use crate::switching::{Rule, Switching};

/// Its searches may look at so many links for each that its trips drive. That keeps a desk about as dear as a loading of them.
const LOOKS_FOR_A_LINK: i64 = 4;
/// A tree has shown each of its trips the best route by the loading's times, so only one that would switch searches, and less.
/// `journal/trees.md` has the trials.
const LOOKS_FOR_TWO_LINKS_OF_A_TREE: i64 = 3;
/// Behind a stop line the best route changes from one cycle to the next, so those trips search more.
const LOOKS_FOR_A_LINE: i64 = 8;
/// An open case is heard so many more times, spread over its trip. `journal/real-lines.md` has the trials.
const REHEARINGS: Time = 4;

/// What a desk is given.
pub struct Brief<'a> {
    pub loaded: &'a Loaded,
    pub landmarks: &'a Landmarks,
    pub witnessed: &'a Array<u32>,
    pub switching: &'a Switching,
    pub proposals: &'a Proposals,
    pub start_of: &'a dyn Fn(&Proposal) -> Start,
    /// What a vehicle allows for adding to each queue that it joins.
    pub own_headways: f64,
}

pub struct Desk {
    forecast: Forecast,
    lines: Option<LineForecast>,
    /// In the order of their departures.
    open: Vec<OpenCase>,
    search: Search,
    /// How many more links its searches may look at.
    looks: i64,
}

/// A trip that meets stop lines. One that sets out a little later may yet get in line ahead of it, and cost it a green.
struct OpenCase {
    proposal: Proposal,
    drive: Drive,
    rehearings: Time,
}

impl OpenCase {
    /// It is heard again once the trips that set out by then have been.
    fn due(&self) -> Time {
        let depart = self.proposal.depart;
        let to_last_line_ms = self.drive.turns.last().map_or(0, |&(_, arrived)| arrived - depart);
        depart + to_last_line_ms * (1 + self.rehearings) / (1 + REHEARINGS)
    }
}

/// The new route of a trip that switches, or `None` if its proposal is refused.
type Ruling = (Proposal, Option<Encoded>);

impl Desk {
    pub fn new(brief: &Brief) -> Self {
        Self {
            forecast: Forecast::new(
                brief.loaded,
                Claims::new(
                    &brief.loaded.router.graph,
                    brief.switching,
                    brief.proposals,
                    brief.witnessed.clone(),
                ),
            ),
            lines: LineForecast::new(&brief.loaded.router.graph),
            open: Vec::new(),
            search: Search::default(),
            looks: 0,
        }
    }

    /// Lets the forecast show the switches so far.
    pub fn end_round(&mut self, brief: &Brief) {
        self.forecast.update(brief.loaded);
    }

    /// Open cases get their rulings in a later sitting.
    pub fn hear(&mut self, brief: &Brief, round: &[Proposal]) -> Vec<Ruling> {
        let (loaded, graph) = (brief.loaded, &brief.loaded.router.graph);
        let (mut rulings, [mut driven, mut own, mut other]) = (Vec::new(), <[Drive; 3]>::default());
        for proposal in round {
            let (start, [own_arcs, other_arcs]) =
                ((brief.start_of)(proposal), brief.proposals.routes(proposal));
            own.set(own_arcs.iter().copied());
            other.set(other_arcs.iter().copied());
            let has_proposed = !other.arcs.is_empty();
            let switches = match brief.switching.rule {
                Rule::Msa => has_proposed,
                Rule::Saving => self.decide(brief, proposal, start, &mut own, &mut other),
            };
            // One who stays reaches the same links at other times, which tells links in a row of each other's queues.
            let chosen = if switches { &other } else { &own };
            driven.set(own.arcs.iter().copied());
            driven.by(loaded, graph, start, |arc, elapsed_ms| {
                loaded.router.after(arc, start.depart, elapsed_ms)
            });
            self.foresee(loaded, proposal.trip, &driven, chosen);
            if !chosen.turns.is_empty() && brief.switching.hears_all && brief.switching.rule == Rule::Saving {
                self.open.push(OpenCase { proposal: *proposal, drive: chosen.clone(), rehearings: 0 });
                continue;
            }
            let code = switches.then(|| graph.encode(start.origin, other.arcs.iter().copied()));
            rulings.extend((switches || has_proposed).then_some((*proposal, code)));
        }
        let latest = self.open.last().map_or(0, |last| last.proposal.depart);
        rulings.extend(self.hear_again(brief, latest));
        rulings
    }

    /// Rules on the cases that are still open after the last sitting.
    pub fn close(&mut self, brief: &Brief) -> Vec<Ruling> {
        (0..REHEARINGS).flat_map(|_| self.hear_again(brief, Time::MAX)).collect()
    }

    fn hear_again(&mut self, brief: &Brief, due_by: Time) -> Vec<Ruling> {
        let (mut open, [mut own, mut other]) = (std::mem::take(&mut self.open), <[Drive; 2]>::default());
        for OpenCase { proposal, drive, rehearings } in open.iter_mut().filter(|it| it.due() <= due_by) {
            *rehearings += 1;
            own.set(drive.arcs.iter().copied());
            other.set([]);
            let switches = self.decide(brief, proposal, (brief.start_of)(proposal), &mut own, &mut other);
            let chosen = if switches { &mut other } else { &mut own };
            self.foresee(brief.loaded, proposal.trip, drive, chosen);
            std::mem::swap(drive, chosen);
        }
        let rule = |OpenCase { proposal, drive, .. }| {
            let [own, other] = brief.proposals.routes(&proposal);
            let code =
                (drive.arcs != own).then(|| brief.loaded.router.graph.encode(proposal.origin, drive.arcs));
            (code.is_some() || !other.is_empty()).then_some((proposal, code))
        };
        self.open = open;
        self.open.extract_if(.., |it| it.rehearings == REHEARINGS).filter_map(rule).collect()
    }

    /// Tells the forecasts that a trip will be driven otherwise.
    fn foresee(&mut self, loaded: &Loaded, trip: u32, old: &Drive, new: &Drive) {
        old.moves(new, -1).chain(new.moves(old, 1)).for_each(|it| self.forecast.add(loaded, it));
        let Some(lines) = self.lines.as_mut().filter(|_| old.turns != new.turns) else { return };
        lines.shift(&loaded.router.graph, trip, &old.turns, &new.turns);
        if old.arcs != new.arcs {
            for (drive, trips) in [(old, -1.0), (new, 1.0)] {
                drive.turns.iter().for_each(|&turn| self.forecast.turns.add(loaded, turn, trips));
            }
            // The next trips leave at about the same time, and would all make the same switch.
            self.forecast.update(loaded);
        }
    }

    /// Whether a trip switches to `other`, which a search may have replaced.
    fn decide(
        &mut self,
        brief: &Brief,
        proposal: &Proposal,
        start: Start,
        own: &mut Drive,
        other: &mut Drive,
    ) -> bool {
        tidewarp_model::note_headway();
        let (loaded, graph, trip) = (brief.loaded, &brief.loaded.router.graph, proposal.trip);
        let clock = |arc, elapsed_ms| self.forecast.after(loaded, arc, start.depart, elapsed_ms);
        let roadmap = self.lines.as_ref().map_or(&**graph, |lines| &lines.roadmap);
        let (own_ms, other_ms) = (
            own.by_forecast(loaded, roadmap, start, &self.forecast),
            other.by_forecast(loaded, roadmap, start, &self.forecast),
        );
        let Some(own_ms) = own_ms else { return !other.arcs.is_empty() };
        let (to_beat_ms, mut other_ms) =
            (brief.switching.to_beat_ms(trip, own_ms, 0), other_ms.filter(|&ms| ms > 0).unwrap_or(NEVER));

        let goal = own.arcs.last().map_or(start.origin, |&last| graph.arc(last).to);
        let (links, had_tree) = (own.arcs.len() as i64, proposal.maker != proposal.origin);
        self.looks += match had_tree {
            true => LOOKS_FOR_TWO_LINKS_OF_A_TREE * links / 2,
            false => LOOKS_FOR_A_LINK * links + LOOKS_FOR_A_LINE * own.turns.len() as i64,
        };
        let wants_to_search = brief.switching.hears_all && !(had_tree && other.arcs.is_empty());
        if wants_to_search && self.looks > 0 && goal != start.origin {
            let (journey, looks) = (Journey { start, goal, last: None }, Cell::from_mut(&mut self.looks));
            let counting = |arc, elapsed_ms| {
                looks.set(looks.get() - 1);
                clock(arc, elapsed_ms)
            };
            if roadmap
                .cheapest(&mut self.search, brief.landmarks, journey, to_beat_ms.min(other_ms), counting)
                .is_some()
            {
                other.set(journey.route(&self.search));
                other_ms = other.by_forecast(loaded, roadmap, start, &self.forecast).unwrap_or(NEVER);
            }
        }
        // Drivers who chase the lights settle only if those whom they displace are heard again.
        if other_ms < NEVER && !(brief.switching.hears_all && brief.switching.desks == 1) {
            other_ms =
                other_ms.saturating_add(graph.luck_ms(roadmap, start, [&own.arcs, &other.arcs], clock));
        }
        // In a sample, what a vehicle adds to a queue can be more than it came to save. A slight delay shows a queue only now and then.
        let as_one_more = |arc, elapsed_ms| {
            let after_ms: u32 = clock(arc, elapsed_ms);
            let delay_ms = if own.arcs.contains(&arc) {
                0
            } else {
                (after_ms - elapsed_ms).saturating_sub(graph.arc(arc).empty_ms)
            };
            after_ms.saturating_add(
                (brief.own_headways * f64::from(graph.headway_ms(arc).min(delay_ms.saturating_mul(2))))
                    as u32,
            )
        };
        other_ms < NEVER
            && self.pays(brief, trip, start, [own, other], [own_ms, other_ms])
            && (brief.own_headways == 0.0
                || roadmap
                    .cost_of(start, other.arcs.iter().copied(), as_one_more)
                    .is_some_and(|it| it.cost_ms < own_ms))
    }

    /// A hidden queue takes up the changes in the times of the links that it waits for, as long as it lasts.
    fn pays(
        &self,
        brief: &Brief,
        trip: u32,
        start: Start,
        drives: [&Drive; 2],
        [own_ms, other_ms]: [u32; 2],
    ) -> bool {
        let (loaded, [own, other]) = (brief.loaded, drives.map(|drive| &drive.arcs[..]));
        let [staying, switching] = [own, other].map(|route| Course::new(loaded, start, route));
        let change_ms =
            |(arc, entered)| i64::from(self.forecast.change_ms(loaded, arc, entered).unwrap_or(0));
        let (mut saved_ms, mut hidden_ms) = (i64::from(own_ms) - i64::from(other_ms), 0);
        // Where the way round has a standing queue, that sets the hours, and the usual rule does.
        for queue in staying.queues_beside(other).filter(|_| switching.chance_delays_ms(own).is_some()) {
            let drained_ms = || {
                staying
                    .links_awaited(&queue, other)
                    .map(|link| (-change_ms(link)).clamp(0, queue.wait_ms.into()))
            };
            let wait_ms = queue.wait_ms - drained_ms().next().unwrap_or(0) as u32;
            saved_ms += drained_ms().sum::<i64>() + i64::from(queue.turn_ms[0].min(wait_ms));
            hidden_ms = hidden_ms.max(wait_ms);
        }
        for queue in switching.queues_beside(own) {
            let queued_ms: i64 =
                switching.links_awaited(&queue, own).map(|link| change_ms(link).max(0)).sum();
            saved_ms -= i64::from(queue.turn_ms[1]);
            if staying.chance_delays_ms(other).is_some_and(|ms| saved_ms + queued_ms > ms.into()) {
                (saved_ms, hidden_ms) = (saved_ms + queued_ms, hidden_ms.max(queue.lasts_ms as u32));
            }
        }
        saved_ms > (own_ms - brief.switching.to_beat_ms(trip, own_ms, hidden_ms)).into()
    }
}
