//! `movement.csv` lists the turns that may be made, so those that it lacks are banned. `movement_tod.csv` changes them.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use tidewarp_traffic::rules::{Ban, Classes, Hours, Penalty};

use super::calendar::{Calendar, Timed, spells, timeline};
use super::uses::Uses;
use crate::formats::table::{Column, Table, says_something};
use crate::notes::{Kind, Notes};
use crate::problem::{Errors, Located, Result};
use crate::roads::Roads;

/// Static models ban a turn by a penalty that no driver would accept, or by a negative one.
const PROHIBITIVE_S: f64 = 9999.0;
const BAN_FLAGS: [&str; 3] = ["prohibited_flag", "prohibited", "banned"];

/// Who may make a turn, and the seconds that it takes, as far as a row says.
#[derive(Clone, Copy)]
struct Terms {
    admitted: Option<Classes>,
    penalty_s: Option<f64>,
}

pub struct MovementRow {
    pub id: String,
    /// The lanes that it starts from. Those below 1 are turning bays.
    pub lanes: Vec<i32>,
    terms: Terms,
    changes: Vec<Timed<Terms>>,
}

#[derive(Default)]
pub struct Movements {
    /// The rows for each pair of links, of which there may be one for each lane or use.
    pub turns: BTreeMap<[u32; 2], Vec<MovementRow>>,
    /// Each id's turns. It has none if traffic cannot use its links.
    pub ids: HashMap<String, Vec<[u32; 2]>>,
    /// The nodes whose movements are said to have signals.
    signalled: BTreeSet<usize>,
}

impl Terms {
    fn columns(table: &mut Table) -> [Column; 3] {
        ["type", "mvmt_code", "mvmt_txt_id"].iter().for_each(|name| _ = table.column(&[name]));
        [table.column(&["allowed_uses"]), table.column(&["penalty"]), table.column(&BAN_FLAGS)]
    }

    fn read(row: &Table, [list, penalty, is_banned]: [Column; 3], uses: &Uses) -> Result<Self> {
        let admitted = row.text(list).map(|list| uses.admitted(list, row)).transpose()?;
        let ban = (row.flag_in(is_banned)? == Some(true)).then_some(PROHIBITIVE_S);
        Ok(Self {
            admitted,
            penalty_s: ban.or(row.number_in(penalty)?.map(|time| time * row.factor_to(1.0, penalty))),
        })
    }
}

impl MovementRow {
    fn is_a_ban(&self) -> bool {
        self.terms.penalty_s.is_some_and(|seconds| !(0.0..PROHIBITIVE_S).contains(&seconds))
    }

    /// Who may make it at any time in these hours. A ban leaves that to the rules.
    pub fn admitted(&self, hours: Hours) -> Result<Classes> {
        if self.is_a_ban() {
            return Ok(Classes::ALL);
        }
        let line = timeline(self.terms.admitted.unwrap_or(Classes::ALL), &self.changes, |it| it.admitted)?;
        let within = line.into_iter().filter(|(own, _)| own.from < hours.to && hours.from < own.to);
        Ok(within.fold(Classes::NONE, |all, (_, classes)| all.with(classes)))
    }

    pub fn is_driven(&self) -> bool {
        self.terms.admitted != Some(Classes::NONE) || !self.changes.is_empty() || self.is_a_ban()
    }
}

impl Movements {
    pub fn read(mut table: Table, uses: &Uses, roads: &Roads, notes: &mut Notes) -> Result<Self> {
        let links = table.required_columns([&["ib_link_id"], &["ob_link_id"]])?;
        let [id, node, first_lane, last_lane] =
            ["mvmt_id", "node_id", "start_ib_lane", "end_ib_lane"].map(|name| table.column(&[name]));
        let [control, ..] = ["ctrl_type", "start_ob_lane", "end_ob_lane"].map(|name| table.column(&[name]));
        let (terms, mut movements) = (Terms::columns(&mut table), Self::default());
        table.each_row(|row| {
            let turns = turns_of(row, links, row.id(node), roads)?;
            let [first, last] = [first_lane, last_lane]
                .map(|at| row.id(at).and_then(|it| it.parse::<i8>().ok()).map(i32::from));
            let span = first.map(|first| (first, last.unwrap_or(first)));
            let lanes =
                Vec::from_iter(span.into_iter().flat_map(|(a, b)| a.min(b)..=a.max(b)).filter(|&it| it != 0));
            let (id, control) =
                (row.id(id).unwrap_or_default(), row.text(control).unwrap_or_default().to_lowercase());
            if control.contains("signal") {
                movements.signalled.extend(turns.iter().map(|&[from, _]| roads.links[from as usize].to));
            } else if says_something(&control) && control != "no_control" && !turns.is_empty() {
                notes.tally(Kind::Unused, "movements' stop and give-way signs", row);
            }
            for &turn in &turns {
                let names_uses = row.text(terms[0]).is_some_and(|list| !list.eq_ignore_ascii_case("none"));
                let (lanes, terms) = (lanes.clone(), Terms::read(row, terms, uses)?);
                let mut own = MovementRow { id: id.into(), lanes, terms, changes: Vec::new() };
                if own.is_a_ban() && !names_uses {
                    own.terms.admitted = None;
                } else if own.is_a_ban() && terms.admitted.is_some_and(|named| !named.include(uses.all())) {
                    notes.tally(
                        Kind::Guess,
                        "banned movements with allowed_uses, taken to ban only those uses",
                        row,
                    );
                }
                movements.turns.entry(turn).or_default().push(own);
            }
            movements.ids.entry(id.into()).or_default().extend(turns);
            Ok(())
        })?;
        Ok(movements)
    }

    pub fn note_signals_without_plans(mut self, roads: &Roads, notes: &mut Notes) {
        for movement in roads.rules.signal_plans.iter().flat_map(|plan| &plan.movements) {
            self.signalled.remove(&roads.links[movement.links[0] as usize].to);
        }
        if !self.signalled.is_empty() {
            notes.unused(format!(
                "nodes of movement.csv with signals, but no timing plan: {}",
                self.signalled.len()
            ));
        }
    }

    pub fn named(&self, id: &str, at: &impl Located) -> Result<Vec<[u32; 2]>> {
        let unknown =
            || at.error(format!("there is no movement `{id}`"), "add it to movement.csv, or delete the row");
        self.ids.get(id).cloned().ok_or_else(unknown)
    }

    pub fn read_changes(
        &mut self,
        mut table: Table,
        uses: &Uses,
        calendar: &Calendar,
        notes: &mut Notes,
    ) -> Result<()> {
        let ([id], when) = (table.required_columns([&["mvmt_id"]])?, Calendar::columns(&mut table));
        ["mvmt_tod_id", "ib_link_id", "ob_link_id"].iter().for_each(|name| _ = table.column(&[name]));
        let terms = Terms::columns(&mut table);
        table.each_row(|row| {
            let (id, value) = (row.required_id(id)?, Terms::read(row, terms, uses)?);
            let hours = calendar.required_hours(row, when, notes)?;
            for turn in self.named(id, row)? {
                for movement in self.turns.get_mut(&turn).into_iter().flatten().filter(|it| it.id == id) {
                    movement.changes.push(Timed { place: row.place(), hours: hours.clone(), value });
                }
            }
            Ok(())
        })?;
        Ok(())
    }

    pub fn add_rules(&self, uses: &Uses, roads: &mut Roads, notes: &mut Notes) -> Result<()> {
        let mut exits = vec![Vec::new(); roads.nodes.len()];
        roads.links.iter().zip(0..).for_each(|(link, number)| exits[link.from].push(number));
        let approaches = self.covered_approaches(&exits, roads, notes);
        let turns_from = |&from: &u32| exits[roads.links[from as usize].to].iter().map(move |&to| [from, to]);
        let missing =
            Vec::from_iter(approaches.iter().flat_map(turns_from).filter(|it| !self.turns.contains_key(it)));
        if !missing.is_empty() {
            notes.remark(format!("turns that are banned because movement.csv lacks them: {}", missing.len()));
        }
        let ban = |turn: &[u32; 2]| Ban { links: turn.into(), classes: Classes::ALL, hours: Hours::ALWAYS };
        roads.rules.bans.extend(missing.iter().map(ban));

        let mut errors = Errors::default();
        self.turns.iter().for_each(|(&turn, rows)| _ = errors.keep(add_terms(turn, rows, uses, roads)));
        errors.finish()
    }

    /// The links from which no other turns are allowed. A table that has nearly every approach of its nodes means that
    /// the rest lead nowhere. Another says nothing of them.
    fn covered_approaches(&self, exits: &[Vec<u32>], roads: &Roads, notes: &mut Notes) -> BTreeSet<u32> {
        // Rows that only ban leave the other turns free.
        let listed = BTreeSet::from_iter(self.turns.keys().map(|&[from, _]| from));
        let allowed = self.turns.iter().filter(|(_, rows)| !rows.iter().all(MovementRow::is_a_ban));
        let mut approaches = BTreeSet::from_iter(allowed.map(|(&[from, _], _)| from));
        let nodes = BTreeSet::from_iter(approaches.iter().map(|&link| roads.links[link as usize].to));
        let is_unlisted = |&number: &u32| {
            let link = &roads.links[number as usize];
            let leads_on = exits[link.to].iter().any(|&exit| roads.links[exit as usize].to != link.from);
            nodes.contains(&link.to)
                && !listed.contains(&number)
                && leads_on
                && !roads.nodes[link.to].centroid
        };
        let unlisted = Vec::from_iter((0..roads.links.len() as u32).filter(is_unlisted));
        if 9 * unlisted.len() <= approaches.len() {
            approaches.extend(unlisted);
        } else {
            notes.guess(format!(
                "links from which every turn is allowed, since movement.csv lists only the other approaches of their \
                 nodes: {} (such as `{}`)",
                unlisted.len(),
                roads.links[unlisted[0] as usize].id
            ));
        }
        approaches
    }
}

/// An id may stand for both directions of a road, of which the node picks one.
fn turns_of(row: &Table, columns: [Column; 2], node: Option<&str>, roads: &Roads) -> Result<Vec<[u32; 2]>> {
    let [from, to] = columns.map(|column| {
        let id = row.required_id(column)?;
        let unknown = || row.error(format!("there is no link `{id}`"), "correct the link, or delete the row");
        Ok((id, roads.links_named(id).ok_or_else(unknown)?))
    });
    let ((from_id, from), (to_id, to)) = (from?, to?);
    let meet = |&[from, to]: &[usize; 2]| {
        let at = roads.links[from].to;
        at == roads.links[to].from && node.is_none_or(|node| roads.nodes[at].id == node)
    };
    let turns = from.iter().flat_map(|&from| to.iter().map(move |&to| [from, to])).filter(meet);
    let turns = Vec::from_iter(turns.map(|turn| turn.map(|link| link as u32)));
    let is_left_out = || {
        from.is_empty() || to.is_empty() || roads.left_out.iter().any(|it| it.id == from_id || it.id == to_id)
    };
    if turns.is_empty() && !is_left_out() {
        let at = node.map(|node| format!(" at node `{node}`")).unwrap_or_default();
        return Err(row.error(
            format!("link `{from_id}` does not lead to `{to_id}`{at}"),
            "correct the row, or delete it",
        ));
    }
    Ok(turns)
}

/// A class may turn while any of the rows admits it, and takes the quickest of those. A row that bans the uses that it
/// names says nothing of the others, and prevails over a row for all.
fn add_terms(links: [u32; 2], rows: &[MovementRow], uses: &Uses, roads: &mut Roads) -> Result<()> {
    let bans = rows.iter().filter(|row| row.is_a_ban());
    let named =
        bans.clone().fold(Classes::NONE, |all, row| all.with(row.terms.admitted.unwrap_or(uses.all())));
    let settled = if bans.count() == rows.len() { named.among(uses.all()) } else { uses.all() };
    let lines = |MovementRow { terms, changes, .. }: &MovementRow| {
        let admitted = timeline(terms.admitted.unwrap_or(uses.all()), changes, |it| it.admitted)?;
        Ok((admitted, timeline(terms.penalty_s.unwrap_or(0.0), changes, |it| it.penalty_s)?))
    };
    let lines: Vec<_> = rows.iter().map(lines).collect::<Result<_>>()?;
    let changes = rows.iter().flat_map(|row| &row.changes).flat_map(|change| &change.hours);
    for hours @ Hours { from, .. } in spells(changes) {
        let mut ways =
            Vec::from_iter(lines.iter().map(|(admitted, seconds)| (at(admitted, from), at(seconds, from))));
        let banned = ways.extract_if(.., |(_, seconds)| !(0.0..PROHIBITIVE_S).contains(seconds));
        let banned =
            banned.filter(|ban| !ban.0.include(uses.all())).fold(Classes::NONE, |all, ban| all.with(ban.0));
        for (admitted, _) in ways.iter_mut().filter(|way| way.0.include(uses.all())) {
            *admitted = admitted.without(banned.among(named));
        }
        ways.sort_by(|one, other| one.1.total_cmp(&other.1));
        let mut barred = settled;
        for (admitted, seconds) in ways {
            let (classes, ms) = (barred.among(admitted), (seconds * 1000.0).round() as u32);
            barred = barred.without(admitted);
            roads.rules.penalties.extend((ms > 0 && classes != Classes::NONE).then_some(Penalty {
                links,
                classes,
                hours,
                ms,
            }));
        }
        roads.rules.bans.extend((barred != Classes::NONE).then(|| Ban {
            links: links.into(),
            classes: barred,
            hours,
        }));
    }
    Ok(())
}

fn at<Value: Copy>(line: &[(Hours, Value)], time: u32) -> Value {
    line[line.partition_point(|(hours, _)| hours.to <= time)].1
}
