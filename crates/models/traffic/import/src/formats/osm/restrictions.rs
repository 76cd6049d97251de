//! Turn restrictions: relations that lead from one way, by a node or by other ways, to another.

use std::collections::{BTreeMap, HashMap};
use std::panic::{AssertUnwindSafe, catch_unwind};

use osmpbf::{RelMemberType, Relation};
use tidewarp_traffic::rules::{Ban, Classes, Hours};

use super::access::modes_of;
use super::conditions::{self, Tags, Timetable, joined};
use super::streets::Stretch;
use super::tags::Drivers;
use super::unused;
use crate::roads::Roads;

const UNCLEAR: &str = "turn restrictions that are unclear, or lead off the roads that were kept";
const DAMAGED: &str = "turn restrictions whose members are damaged";
/// What may follow `no_` or `only_`. Anything else, such as `right_turn_on_red`, forbids no turn.
const TURNS: [&str; 6] = ["left_turn", "right_turn", "straight_on", "u_turn", "entry", "exit"];
/// Far more than any real restriction has. It bounds the search through a tangle of ways.
const MOST_PATHS: usize = 10_000;

#[derive(PartialEq)]
pub struct Restriction {
    from: Vec<i64>,
    via_node: Option<i64>,
    via_ways: Vec<i64>,
    to: Vec<i64>,
    /// Such as `left_turn`.
    turn: String,
    /// Who may not make the turn, and who may make no other.
    banned: Vec<(Hours, Classes)>,
    obliged: Vec<(Hours, Classes)>,
    has_other_conditions: bool,
    is_damaged: bool,
}

impl Restriction {
    pub fn of(relation: &Relation, drivers: Drivers) -> Option<Self> {
        let (_, kind) =
            relation.tags().find(|&(key, value)| key == "type" && value.starts_with("restriction"))?;
        let tags: Tags = relation.tags().collect();
        let timetable = Timetable::of(&tags, drivers.weekday, |key| key.starts_with("restriction"));
        let limits = hours_in_plain_tags(&tags)
            .map_or(Some(vec![Hours::ALWAYS]), |text| conditions::hours(&text, drivers.weekday));
        let subjects = |start: &str| {
            let periods = timetable.periods.iter().flat_map(|(hours, tags)| {
                let classes = drivers.rules.classes_where(|class| {
                    let modes = modes_of(class, tags);
                    let names = |list: &str| list.split(';').any(|mode| modes.contains(&mode.trim()));
                    let own = modes.iter().find_map(|mode| tags.get(format!("restriction:{mode}").as_str()));
                    own.or(tags.get("restriction"))
                        .and_then(|value| value.strip_prefix(start))
                        .is_some_and(|turn| known_turn(turn).is_some())
                        && kind.strip_prefix("restriction:").is_none_or(names)
                        && !tags.get("except").is_some_and(|list| names(list))
                });
                let within = move |limit: &Hours| {
                    (Hours { from: hours.from.max(limit.from), to: hours.to.min(limit.to) }, classes)
                };
                limits.iter().flatten().map(within)
            });
            joined(periods.filter(|(hours, classes)| hours.from < hours.to && *classes != Classes::NONE))
        };
        // The library panics at a kind of member that the format lacks, and offers no way to look first.
        let all = catch_unwind(AssertUnwindSafe(|| Vec::from_iter(relation.members())));
        let members = |role, kind| {
            let members = all
                .iter()
                .flatten()
                .filter(|member| member.member_type == kind && member.role().ok() == Some(role));
            Vec::from_iter(members.map(|member| member.member_id))
        };
        let values = tags.iter().filter(|(key, _)| key.starts_with("restriction"));
        Some(Self {
            from: members("from", RelMemberType::Way),
            via_node: members("via", RelMemberType::Node).pop(),
            via_ways: members("via", RelMemberType::Way),
            to: members("to", RelMemberType::Way),
            turn: values
                .filter_map(|(_, value)| known_turn(value.split_once('_')?.1))
                .min()
                .unwrap_or_default()
                .into(),
            banned: subjects("no_"),
            obliged: subjects("only_"),
            has_other_conditions: timetable.has_other_conditions || limits.is_none(),
            is_damaged: all.is_err(),
        })
    }

    /// The runs of links that it may mean. `None` if that is in doubt.
    fn paths<'a>(&self, map: &Map<'a>) -> Option<Vec<Vec<Numbered<'a>>>> {
        let starts = self.from.iter().flat_map(|way| map.of_way.get(way)).flatten();
        let starts = starts.filter(|(_, start)| self.via_node.is_none_or(|node| start.ends()[1] == node));
        let (mut open, mut paths) = (Vec::from_iter(starts.map(|&start| vec![start])), Vec::new());
        for _ in 0..MOST_PATHS {
            let Some(path) = open.pop() else { break };
            let has_passed =
                self.via_ways.iter().all(|&way| path[1..].iter().any(|(_, stretch)| stretch.way.id == way));
            for &next in map.after(path[path.len() - 1]) {
                let (way, [_, end]) = (next.1.way.id, next.1.ends());
                if has_passed && self.to.contains(&way) {
                    paths.push([&path[..], &[next]].concat());
                } else if self.via_ways.contains(&way)
                    && path.iter().all(|(_, stretch)| stretch.ends()[1] != end)
                {
                    open.push([&path[..], &[next]].concat());
                }
            }
        }
        // A way that was not split where it meets the others leaves a choice, which the kind of turn may settle.
        let pairs = self.from.len() * self.to.len();
        if paths.len() > pairs {
            paths.retain(|path| self.describes(&path[0].1, &path[path.len() - 1].1));
        }
        let is_clear = paths.len() <= pairs || self.from == self.to;
        (is_clear && open.is_empty()).then_some(paths)
    }

    fn describes(&self, first: &Stretch, last: &Stretch) -> bool {
        let ([x, y], [east, north]) = (first.heading_into(first.shape.len() - 1), last.heading_into(1));
        let degrees_left = libm::atan2(x * north - y * east, x * east + y * north).to_degrees();
        self.turn.starts_with(match degrees_left {
            -30.0..30.0 => "straight",
            30.0..165.0 => "left",
            -165.0..-30.0 => "right",
            _ => "u_turn",
        })
    }
}

/// The turn that a value begins with, before any condition or further value.
fn known_turn(text: &str) -> Option<&str> {
    text.split([' ', '@', ';']).next().filter(|turn| TURNS.contains(turn))
}

type Numbered<'a> = &'a (u32, Stretch<'a>);

#[derive(Default)]
struct Map<'a> {
    of_way: HashMap<i64, Vec<Numbered<'a>>>,
    leaving: HashMap<i64, Vec<Numbered<'a>>>,
}

impl<'a> Map<'a> {
    fn after(&self, (_, stretch): Numbered) -> &[Numbered<'a>] {
        self.leaving.get(&stretch.ends()[1]).map_or(&[], Vec::as_slice)
    }
}

/// Adds their bans, and returns what could not be used.
pub fn add(restrictions: &[Restriction], links: &[(u32, Stretch)], roads: &mut Roads) -> Vec<&'static str> {
    let (mut map, mut unused) = (Map::default(), Vec::new());
    for link in links.iter().filter(|_| !restrictions.is_empty()) {
        map.of_way.entry(link.1.way.id).or_default().push(link);
        map.leaving.entry(link.1.nodes[0]).or_default().push(link);
    }
    let mut by_approach = BTreeMap::<u32, Vec<(&Restriction, Vec<Numbered>)>>::new();
    for restriction in restrictions {
        let is_kept = |ways: &[i64]| ways.iter().any(|way| map.of_way.contains_key(way));
        let Restriction { from, to, banned, obliged, turn, has_other_conditions, .. } = restriction;
        unused.extend(restriction.is_damaged.then_some(DAMAGED));
        // A turn that cannot be made needs no ban.
        if !is_kept(from) || obliged.is_empty() && !is_kept(to) {
            continue;
        }
        unused.extend(has_other_conditions.then_some(unused::OTHER_CONDITIONS));
        let paths = restriction.paths(&map).unwrap_or_default();
        unused.extend(
            (turn.is_empty() || paths.is_empty() && banned.len() + obliged.len() > 0).then_some(UNCLEAR),
        );
        paths
            .into_iter()
            .for_each(|path| by_approach.entry(path[0].0).or_default().push((restriction, path)));
    }
    let numbers = |path: &[Numbered]| Vec::from_iter(path.iter().map(|(link, _)| *link));
    for alike in by_approach.values() {
        for (Restriction { banned, obliged, .. }, path) in alike {
            let mut ban = |links: Vec<u32>, subjects: &[(Hours, Classes)]| {
                roads.rules.bans.extend(subjects.iter().map(|&(hours, classes)| Ban {
                    links: links.clone(),
                    classes,
                    hours,
                }));
            };
            ban(numbers(path), banned);
            for driven in 1..path.len() {
                for (exit, _) in map.after(path[driven - 1]) {
                    let links = [numbers(&path[..driven]), vec![*exit]].concat();
                    // Mappers give each lane's arrow a relation, and together those would ban every way on.
                    let allows = |(other, path): &(&Restriction, Vec<Numbered>)| {
                        other.obliged == *obliged && numbers(path).starts_with(&links)
                    };
                    if !alike.iter().any(allows) {
                        ban(links, obliged);
                    }
                }
            }
        }
    }
    unused
}

/// The hours of `day_on`, `hour_on` and their like, as opening hours.
fn hours_in_plain_tags(tags: &Tags) -> Option<String> {
    let pair = |name| tags.get(format!("{name}_on").as_str()).zip(tags.get(format!("{name}_off").as_str()));
    let days = pair("day").map(|(on, off)| format!("{on:.2}-{off:.2}"));
    let clock = |hour: &str| format!("{}{}", hour.trim(), if hour.contains(':') { "" } else { ":00" });
    let spans = pair("hour").map(|(on, off)| {
        Vec::from_iter(
            on.split(';').zip(off.split(';')).map(|(on, off)| format!("{}-{}", clock(on), clock(off))),
        )
        .join(",")
    });
    let parts = [days, spans.or(tags.get("time").map(|spans| spans.replace(';', ",")))];
    parts.into_iter().flatten().reduce(|days, spans| format!("{days} {spans}"))
}
