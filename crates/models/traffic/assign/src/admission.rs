//! Admission: a run that hears a replanning's proposals one after another, and writes the plans for the next loading.
//!
//! Each driver proposes as if nobody else switched. Here a switch stands only if it still pays by a [`Forecast`] of the
//! switches before it, which is what lets the step be large. A large study has several desks. Each hears the trips from
//! a [district](crate::districts), and [allows for the others](crate::claims).

use std::cell::RefCell;
use std::ops::Range;
use std::sync::OnceLock;

use bytemuck::{Pod, Zeroable};
use tidewarp_model::ColumnKind::U32;
use tidewarp_model::hash::mix;
use tidewarp_model::{
    Array, Context, EarlierRun, LpId, LpSet, Model, ModelSpec, Scenario, ScenarioError, Table, Time, Total,
    TotalFormat,
};
use tidewarp_traffic::Settings;

use crate::claims::witnessed;
use crate::desk::{Brief, Desk};
use crate::districts::Districts;
use crate::loaded::Loaded;
use crate::loading::is_study_run;
use crate::plans::{Plans, emit_route, planning_spec, scattered};
use crate::proposals::{Filed, Proposal, Proposals};
use crate::roads::{BaseNetwork, Roads};
use crate::route::Encoded;
use crate::router::{Graph, Landmarks};
use crate::switching::Switching;

/// The forecast is brought up to date after each round. With only 8, a study can need twice the iterations.
const ROUNDS: usize = 64;
/// A round has one sitting or more. Each is an event, and a worker can attend to its agent only between events.
const LONGEST_SITTING: usize = 8192;
/// With more than a worker may run ahead of its neighbours, each turn would wait for the slowest desk of the one before.
const MOST_TURNS: u32 = 3;
/// It is so far off that no worker writes plans on a guess, only to undo them for each ruling.
const WRITING: Time = 1 << 12;
const REFUSED: usize = 2;
/// What one more vehicle adds to the queue of a very small sample: its own headway, and the half that it makes the link repay.
const OWN_HEADWAYS: f64 = 1.5;
/// A larger sample allows for less, or the savings that it then forgoes would keep its gap up.
const LEAST_OWN_HEADWAYS: f64 = 0.75;

/// The trips whose proposals were refused, and that should therefore search again.
pub fn refused_table() -> Table {
    Table::new("refused", &[("trip", U32)])
}

/// The model for a traffic scenario that has `admission`. Desks take turns, and then origins write their plans.
/// A checkpoint can come between ticks, so a failure costs only the desks that were sitting.
pub struct Admission<N> {
    roads: Roads<N>,
    replanning: EarlierRun,
    loading: EarlierRun,
    switching: Switching,
    /// Only a worker with a desk needs them.
    loaded: OnceLock<(Loaded, Landmarks, Array<u32>)>,
}

/// At one time and place, the words of each new route come in order, and [`Notice::WRITE`] comes last.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Pod, Zeroable)]
#[repr(C)]
pub struct Notice {
    trip: u32,
    /// Of the word; or at a desk, of the sitting.
    index: u32,
    /// 0 for a refusal.
    word: u64,
}

impl Notice {
    const WRITE: Self = Self { trip: u32::MAX, index: u32::MAX, word: 0 };
}

#[derive(Default)]
pub struct Tile {
    plans: Plans,
    dockets: Vec<Docket>,
}

/// What one desk has to hear.
struct Docket {
    at: LpId,
    turn: Time,
    filed: Filed,
    /// The proposals in the order in which they are heard, and the desk after so many sittings. It follows from the inputs alone,
    /// so it is no state: it only saves working it out again.
    memo: RefCell<Option<(Proposals, (usize, Desk))>>,
}

/// Each with whether it begins a round.
fn sittings(proposals: &[Proposal]) -> impl Iterator<Item = (&[Proposal], bool)> {
    let rounds = proposals.chunks(proposals.len().div_ceil(ROUNDS).max(1));
    rounds.flat_map(|round| {
        round.chunks(LONGEST_SITTING).zip(0..).map(|(sitting, place)| (sitting, place == 0))
    })
}

impl<N: BaseNetwork> Model for Admission<N> {
    const NAME: &'static str = "traffic";

    /// The trips from here that switch.
    type State = u64;
    type Event = Notice;
    type Cell = ();
    type Item = Notice;
    type TileConstants = Tile;

    fn accepts(scenario: &Scenario) -> bool {
        is_study_run::<N>(scenario, "admission")
    }

    fn version(scenario: &Scenario) -> Result<u32, ScenarioError> {
        tidewarp_traffic::Edition::number_for(scenario)
    }

    fn from_scenario(scenario: &Scenario) -> Result<Self, ScenarioError> {
        scenario.read(|root| {
            let (settings, keys) = (Settings::read(root)?, root.get("admission"));
            Ok(Self {
                roads: Roads::read(root, &settings)?,
                replanning: keys.get("plans").earlier_run()?,
                loading: keys.get("loading").earlier_run()?,
                switching: Switching::read(&keys, settings.seed)?,
                loaded: OnceLock::new(),
            })
        })
    }

    fn spec(&self) -> ModelSpec {
        let totals = vec![Total::new("switched", TotalFormat::Count)];
        let mut spec = ModelSpec { totals, ..planning_spec(self.roads.intersections(), WRITING + 1) };
        spec.tables.push(refused_table());
        spec
    }

    fn constants(&self, lps: &LpSet) -> Tile {
        tidewarp_model::declare_long_work();
        Plans::ask_ahead(&self.replanning, lps);
        let (desks, intersections) = (self.switching.desks, self.roads.intersections());
        let seat = |desk: u32| (desk << ModelSpec::usual_tile_bits(intersections)) % intersections;
        let open = |desk: u32| {
            self.loaded();
            let origins = Districts::new(&self.roads, &self.replanning, desks).origins_of(desk);
            let (turn, filed) = ((desk * MOST_TURNS / desks).into(), Filed::read(&self.replanning, &origins));
            Docket { at: seat(desk), turn, filed, memo: RefCell::default() }
        };
        let dockets = (0..desks).filter(|&desk| lps.contains(seat(desk))).map(open).collect();
        Tile { plans: Plans::read(&self.replanning, lps.span()), dockets }
    }

    fn constants_bytes(tile: &Tile) -> usize {
        tile.plans.bytes()
    }

    fn position(&self, lps: Range<LpId>) -> Option<[f32; 2]> {
        scattered(lps, self.roads.intersections())
    }

    fn start(&self, lp: &mut Context<Self>) {
        let (tile, here) = (lp.constants, lp.id());
        for (desk, trip) in tile.dockets.iter().zip(0..).filter(|(desk, _)| desk.at == here) {
            (0..sittings(&desk.filed.list).count() as u32)
                .for_each(|index| lp.send(here, desk.turn, Notice { trip, index, word: 0 }));
        }
        if !tile.plans.from(here).is_empty() {
            lp.send(here, WRITING, Notice::WRITE);
        }
    }

    fn handle(&self, lp: &mut Context<Self>, notice: &Notice) {
        match *notice {
            Notice { trip: desk, index, .. } if lp.now() < WRITING => {
                self.sit(lp, &lp.constants.dockets[desk as usize], index as usize)
            }
            Notice::WRITE => write_plans(lp),
            word => lp.push_back(0, word),
        }
    }

    fn close(&self, lp: &mut Context<Self>, _: &[(Time, Notice)]) {
        lp.add_to_total(0, *lp.state);
    }
}

impl<N: BaseNetwork> Admission<N> {
    fn loaded(&self) -> &(Loaded, Landmarks, Array<u32>) {
        self.loaded.get_or_init(|| {
            Loaded::ask_ahead(&self.loading);
            Filed::ask_ahead_for_witnesses(&self.replanning);
            let loaded = Loaded::read(&self.roads, &self.loading);
            let landmarks =
                if self.switching.hears_all { loaded.router.graph.landmarks() } else { Landmarks::none() };
            let witnessed = witnessed(&loaded.router.graph, &self.replanning);
            (loaded, landmarks, witnessed)
        })
    }

    /// Trips that meet a stop line come in the order of their departures, since each depends mostly on those before it.
    /// The others draw their rounds, and within one they stay in the order of their makers, which keeps to the cache.
    fn order_of_hearing(&self, graph: &Graph, proposals: &Proposals) -> Vec<Proposal> {
        let meets_a_line = |it: &&Proposal| {
            proposals.routes(it).into_iter().flatten().any(|&arc| graph.turn_queues.has_lines(arc))
        };
        let (mut timed, others): (Vec<Proposal>, Vec<_>) = proposals.list.iter().partition(meets_a_line);
        timed.sort_by_key(|it| it.depart);
        let in_turn = timed.iter().enumerate().map(|(place, &it)| (place * ROUNDS / timed.len(), 0, it));
        let drawn = |it: Proposal| {
            ((mix(self.switching.roll(it.trip).into()) % ROUNDS as u64) as usize, it.maker, it)
        };
        let mut all = Vec::from_iter(in_turn.chain(others.into_iter().map(drawn)));
        all.sort_by_key(|&(round, maker, _)| (round, maker));
        all.into_iter().map(|(.., it)| it).collect()
    }

    fn sit(&self, lp: &mut Context<Self>, docket: &Docket, sitting: usize) {
        let ((loaded, landmarks, witnessed), network) = (self.loaded(), &self.roads.base);
        let (proposals, memo) = docket.memo.take().unzip();
        let proposals = proposals.unwrap_or_else(|| {
            let mut proposals = docket.filed.follow(&loaded.router.graph);
            proposals.list = self.order_of_hearing(&loaded.router.graph, &proposals);
            proposals
        });
        let brief = Brief {
            loaded,
            landmarks,
            witnessed,
            switching: &self.switching,
            proposals: &proposals,
            start_of: &|it| self.roads.start(&loaded.router.graph, it.origin, it.trip, it.depart),
            own_headways: network
                .sample()
                .filter(|_| self.switching.settles)
                .map_or(0.0, |sample| (OWN_HEADWAYS * (1.0 - sample.share())).max(LEAST_OWN_HEADWAYS)),
        };
        let memo = memo.filter(|&(heard, _)| heard <= sitting);
        let ((heard, mut desk), mut rulings) = (memo.unwrap_or_else(|| (0, Desk::new(&brief))), Vec::new());
        for (proposals, begins_round) in sittings(&proposals.list).take(sitting + 1).skip(heard) {
            if begins_round {
                desk.end_round(&brief);
            }
            rulings = desk.hear(&brief, proposals);
        }
        let is_last = sittings(&proposals.list).nth(sitting + 1).is_none();
        if is_last {
            rulings.extend(desk.close(&brief));
        }
        for (proposal, code) in rulings {
            for (&word, index) in code.as_ref().map_or(&[0][..], Encoded::words).iter().zip(0..) {
                lp.send(proposal.origin, WRITING - docket.turn, Notice { trip: proposal.trip, index, word });
            }
        }
        if !is_last {
            docket.memo.replace(Some((proposals, (sitting + 1, desk))));
        }
    }
}

fn write_plans<N: BaseNetwork>(lp: &mut Context<Admission<N>>) {
    let (plans, notices) = (&lp.constants.plans, Vec::from_iter(std::iter::from_fn(|| lp.pop_front(0))));
    for plan in plans.from(lp.id()) {
        let own = notices[notices.partition_point(|it| it.trip < plan.trip)..].iter();
        let words = Vec::from_iter(own.take_while(|it| it.trip == plan.trip).map(|it| it.word));
        if words.is_empty() {
            plans.emit(lp, plan);
        } else if words[0] == 0 {
            plans.emit(lp, plan);
            lp.emit(REFUSED, &[plan.trip.into()]);
        } else {
            *lp.state += 1;
            emit_route(lp, plan.trip, plan.time, plan.route.destination, &Encoded::of_words(words));
        }
    }
}
