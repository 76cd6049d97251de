//! The lane groups at a link's end, under the plan in force. The queues, the reports and the projects all ask here.

use std::cmp::Reverse;

use tidewarp_model::Time;

use super::signals::{Light, LitTurn};
use super::{Classes, Rulebook, VehicleKind};

/// The movements of an approach that have the same light at one moment. They share one queue.
#[derive(Clone, Debug, PartialEq)]
pub struct GroupInForce {
    /// The links that it leads to, and for whom.
    pub turns: Vec<(u32, Classes)>,
    /// Its saturation flow, over the capacity that the link has at the time.
    pub flow: f64,
    pub(crate) light: Option<Light>,
}

/// [`super::Movement::lanes`] and [`super::Movement::lane_set`].
pub(super) type StatedLanes = (Option<f64>, u64);

impl GroupInForce {
    pub fn green_share(&self) -> f64 {
        self.light.as_ref().map_or(1.0, Light::green_share)
    }

    /// What these would let through if all were busy, over the link's capacity. The link lets no more than that reach them.
    pub fn total_flow(groups: &[Self]) -> f64 {
        groups.iter().map(|group| group.flow * group.green_share()).sum()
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
                groups.push((GroupInForce { turns: Vec::new(), flow: 0.0, light }, Vec::new()));
                groups.len() - 1
            });
            groups[known].0.turns.push((exit, classes));
            groups[known].1.extend(stated);
        }
        if groups.is_empty() {
            return vec![GroupInForce { turns: Vec::new(), flow: 1.0, light: None }];
        }
        let cars = self.rules().classes_where(|class| class.kind == VehicleKind::Car);
        let has_cars = |group: &GroupInForce| group.turns.iter().any(|it| it.1.among(cars) != Classes::NONE);
        groups.sort_by_key(|(it, _)| Reverse((has_cars(it), it.green_share().to_bits(), it.turns.len())));
        let is_lit = |exit: u32| groups.iter().flat_map(|(group, _)| &group.turns).any(|turn| turn.0 == exit);
        let unlit = onward.iter().filter(|&&exit| !is_lit(exit) && self.anyone_may_turn([link, exit], time));
        let turns = Vec::from_iter(unlit.map(|&exit| (exit, Classes::ALL)));
        if !turns.is_empty() {
            groups.push((GroupInForce { turns, flow: 0.0, light: None }, vec![(None, 0)]));
        }

        let narrows = self.narrows_at(link, time);
        let all = lanes * narrows.map_or(1.0, |narrows| narrows.lanes_at_end);
        let (mut left, is_only) = (all, groups.len() == 1);
        let mut groups = Vec::from_iter(groups.into_iter().map(|(group, stated)| {
            let has_default = is_only || stated.iter().any(|(lanes, _)| lanes.is_none());
            let own = lanes_used(&stated, all).max(if has_default { left.max(all.min(1.0)) } else { 0.0 });
            left -= own;
            (group, own)
        }));
        groups.sort_by_key(|(it, own)| Reverse((it.light.is_some(), has_cars(it), own.to_bits())));

        // The lanes that the link gains or loses for some hours are its main group's.
        let widening = Some(self.of(link).lanes_at(time)).filter(|&factor| factor > 0.0).unwrap_or(1.0);
        let lane_flow = narrows.map_or(1.0, |narrows| narrows.lane_flow_at_end);
        let with_flow = |(place, (group, own)): (usize, (GroupInForce, f64))| GroupInForce {
            flow: lane_flow * own / if place == 0 { lanes } else { lanes * widening },
            ..group
        };
        groups.into_iter().enumerate().map(with_flow).collect()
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
