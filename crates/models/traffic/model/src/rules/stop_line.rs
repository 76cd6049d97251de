//! The lane groups at a link's end, under the plan in force. The queues, the reports and the projects all ask here.

use std::cmp::Reverse;

use tidewarp_model::Time;

use super::signals::{Light, LitTurn};
use super::{Classes, Movement, Rulebook, VehicleKind};

/// The movements of an approach that have the same light at one moment. They share one queue.
#[derive(Clone, Debug, PartialEq)]
pub struct GroupInForce {
    /// The links that it leads to, and for whom.
    pub turns: Vec<(u32, Classes)>,
    /// Its saturation flow, over the capacity that the link has at the time.
    pub flow: f64,
    /// Whether it has the main group's lanes, and so gains or loses those that the link does.
    pub follows_link: bool,
    /// What it would let through in lanes and greens that an earlier group has too, over the link's capacity.
    shared_flow: f64,
    /// The place of a group in whose lanes its vehicles drive, and the part of them that do.
    pub(crate) shares: Option<(usize, f64)>,
    pub(crate) light: Option<Light>,
}

/// [`super::Movement::lanes`] and [`super::Movement::lane_set`].
pub(super) type StatedLanes = (Option<f64>, u64);

impl GroupInForce {
    fn new(turns: Vec<(u32, Classes)>, light: Option<Light>) -> Self {
        Self { turns, flow: 1.0, follows_link: true, shared_flow: 0.0, shares: None, light }
    }

    fn leads_to(&self, exit: u32) -> bool {
        self.turns.iter().any(|turn| turn.0 == exit)
    }

    pub fn green_share(&self) -> f64 {
        self.light.as_ref().map_or(1.0, Light::green_share)
    }

    /// What these would let through if all were busy, over the link's capacity. The link lets no more than that reach them.
    pub fn total_flow(groups: &[Self]) -> f64 {
        groups.iter().map(|group| group.flow * group.green_share() - group.shared_flow).sum()
    }

    /// The share of the link's capacity that these must be held to, if their queues alone would let more through.
    pub(crate) fn limit(groups: &[Self]) -> Option<f64> {
        let total = Self::total_flow(groups);
        (total > 1.0 + 1e-9 || groups.iter().any(|group| group.shared_flow > 0.0)).then(|| total.min(1.0))
    }
}

/// A group, and the lanes that it has while its link has the usual ones.
struct GroupLanes {
    group: GroupInForce,
    lanes: f64,
    /// Those that its movements name.
    set: u64,
    has_cars: bool,
    has_unstated: bool,
}

impl GroupLanes {
    fn is_bay(&self) -> bool {
        !self.has_unstated && self.set != 0 && self.set & !Movement::BAYS == 0
    }

    /// Whether its cars make all the turns that the other's do, and no stated lanes keep them apart.
    fn mingles_with(&self, other: &Self) -> bool {
        [self, other].iter().all(|it| it.has_cars && it.has_unstated)
            && other.group.turns.iter().all(|turn| self.group.leads_to(turn.0))
    }

    /// The part of its lanes, of those `counted`, in which the other's classes make one of its turns.
    fn part_shared_with(&self, other: &Self, counted: u64) -> f64 {
        if self.lanes == other.lanes && (self.mingles_with(other) || other.mingles_with(self)) {
            1.0
        } else if other.group.turns.iter().any(|turn| self.group.leads_to(turn.0)) {
            let own = self.set & counted;
            f64::from((own & other.set).count_ones()) / f64::from(own.count_ones().max(1))
        } else {
            0.0
        }
    }

    fn flow_shared_with(&self, other: &Self) -> f64 {
        let (Some(own), Some(theirs)) = (&self.group.light, &other.group.light) else { return 0.0 };
        let flow = |one: &Self, other: &Self| one.group.flow * one.part_shared_with(other, u64::MAX);
        flow(self, other).min(flow(other, self)) * own.green_share_with(theirs)
    }
}

impl Rulebook {
    /// The main one is first. `lanes` are the link's usual ones. Those of the links `onward` that may be entered and have no
    /// light make one more group. While no plan is in force, the only group is the whole link.
    pub fn lane_groups_at(&self, link: u32, lanes: f64, onward: &[u32], time: Time) -> Vec<GroupInForce> {
        let mut groups = Vec::<(GroupInForce, Vec<StatedLanes>)>::new();
        for turn @ &LitTurn { exit, classes, .. } in self.lit_turns(link) {
            let Some((light, stated)) = turn.at(time) else { continue };
            let light = Some(light);
            let known = groups.iter().position(|(group, _)| group.light == light).unwrap_or_else(|| {
                groups.push((GroupInForce::new(Vec::new(), light), Vec::new()));
                groups.len() - 1
            });
            groups[known].0.turns.push((exit, classes));
            groups[known].1.extend(stated);
        }
        if groups.is_empty() {
            return vec![GroupInForce::new(Vec::new(), None)];
        }
        let cars = self.rules().classes_where(|class| class.kind == VehicleKind::Car);
        let has_cars = |group: &GroupInForce| group.turns.iter().any(|it| it.1.among(cars) != Classes::NONE);
        groups.sort_by_key(|(it, _)| Reverse((has_cars(it), it.green_share().to_bits(), it.turns.len())));
        let is_lit = |exit: u32| groups.iter().any(|(group, _)| group.leads_to(exit));
        let unlit = onward.iter().filter(|&&exit| !is_lit(exit) && self.anyone_may_turn([link, exit], time));
        let turns = Vec::from_iter(unlit.map(|&exit| (exit, Classes::ALL)));
        if !turns.is_empty() {
            groups.push((GroupInForce::new(turns, None), vec![(None, 0)]));
        }

        let narrows = self.narrows_at(link, time);
        let all = lanes * narrows.map_or(1.0, |narrows| narrows.lanes_at_end);
        let (mut left, is_only) = (all, groups.len() == 1);
        let mut laid = Vec::<GroupLanes>::new();
        for (group, stated) in groups {
            let mut own = GroupLanes {
                lanes: lanes_used(&stated, all),
                set: stated.iter().fold(0, |set, it| set | it.1),
                has_cars: has_cars(&group),
                has_unstated: stated.iter().any(|(lanes, _)| lanes.is_none()),
                group,
            };
            let shared = laid.iter().find(|earlier| own.mingles_with(earlier)).map(|earlier| earlier.lanes);
            if is_only || own.has_unstated {
                own.lanes = own.lanes.max(shared.unwrap_or(left.max(all.min(1.0))));
            }
            left -= if own.is_bay() { 0.0 } else { own.lanes - shared.unwrap_or(0.0) };
            laid.push(own);
        }
        laid.sort_by_key(|it| {
            let width = (!it.is_bay(), it.lanes.to_bits(), it.set.count_ones().max(it.lanes.ceil() as u32));
            Reverse((it.group.light.is_some(), it.has_cars, width))
        });

        // The lanes that the link gains or loses for some hours are its main group's. Others gain only those that they name.
        let widening = Some(self.of(link).lanes_at(time)).filter(|&factor| factor > 0.0).unwrap_or(1.0);
        let lane_flow = narrows.map_or(1.0, |narrows| narrows.lane_flow_at_end);
        for place in 0..laid.len() {
            let own = &laid[place];
            let follows_link = place == 0 || laid[0].part_shared_with(own, !Movement::BAYS) == 1.0;
            let named = f64::from(own.set.count_ones()).min(own.lanes * widening).max(own.lanes);
            let flow = if follows_link {
                lane_flow * own.lanes / lanes
            } else {
                lane_flow * named / (lanes * widening)
            };
            (laid[place].group.flow, laid[place].group.follows_link) = (flow, follows_link);
            for earlier in 0..place {
                let shared_flow = laid[place].flow_shared_with(&laid[earlier]);
                if shared_flow > laid[place].group.shared_flow {
                    laid[place].group.shared_flow = shared_flow;
                    // Of two with the same lanes, that with the more green is the one that jumps the queue.
                    let jumps = laid[earlier].lanes <= laid[place].lanes
                        && laid[earlier].group.green_share() > laid[place].group.green_share();
                    let [guest, host] = if jumps { [earlier, place] } else { [place, earlier] };
                    laid[guest].group.shares =
                        Some((host, laid[guest].part_shared_with(&laid[host], u64::MAX)));
                }
            }
        }
        laid.into_iter().map(|it| it.group).collect()
    }

    /// The share of a link's capacity that its plan leaves it at this time, if all its lane groups are busy.
    pub fn green_share(&self, link: u32, lanes: f64, onward: &[u32], time: Time) -> f64 {
        GroupInForce::total_flow(&self.lane_groups_at(link, lanes, onward, time)).min(1.0)
    }

    /// Whether a link has several lane groups with lights at any moment of this span.
    pub fn is_split_within(&self, link: &crate::Link, span: &std::ops::Range<Time>) -> bool {
        let mut moments = self.changes_at_end(link.id).filter(|time| span.contains(time)).chain([span.start]);
        self.has_plan(link.id)
            && moments.any(|time| self.lane_groups_at(link.id, link.lanes.into(), &[], time).len() > 1)
    }

    fn anyone_may_turn(&self, [from, to]: [u32; 2], time: Time) -> bool {
        (0..self.rules().classes.len() as u8).any(|class| !self.entry(&[from], to, class, time, 0).is_banned)
    }
}

/// Each lane counts once. Together they are no wider than the link, or than their widest movement, or else those who drive
/// through would have the flow of a bay too.
fn lanes_used(stated: &[StatedLanes], all: f64) -> f64 {
    let known = || stated.iter().filter_map(|&(lanes, set)| Some((lanes?, set.max(1))));
    let width = |lane: u32| {
        let users = known().filter(|(_, set)| set >> lane & 1 == 1);
        users.map(|(lanes, set)| lanes / f64::from(set.count_ones())).fold(0.0, f64::max)
    };
    (0..u64::BITS).map(width).sum::<f64>().min(known().map(|(lanes, _)| lanes).fold(all, f64::max))
}
