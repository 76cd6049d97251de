//! Which modes may use each link, and which links they may not take after it.

use std::collections::{BTreeMap, HashMap};

use tidewarp_traffic::rules::{Ban, Class, Classes, Hours, VehicleKind};

use super::xml::Xml;
use crate::notes::{Kind, Notes};
use crate::problem::{Located, Place, Result};
use crate::roads::Roads;

#[derive(Default)]
pub struct Uses {
    /// The different lists of modes, and which of them each link has.
    lists: Vec<String>,
    links: HashMap<String, usize>,
    /// Each with its mode, and the ids of its links.
    turns: Vec<(String, Vec<String>, Place)>,
}

/// The modes that may stand for a class on a network's links, from the likeliest.
pub fn modes_for(name: &str) -> Vec<&str> {
    let of_kind: &[_] = match Class::named(name).kind {
        VehicleKind::Truck => &["truck", "freight", "hgv"],
        VehicleKind::Bus | VehicleKind::Car => &[],
    };
    [&[name], of_kind, &["car"]].concat()
}

pub fn lists(modes: &str, mode: &str) -> bool {
    modes.split(',').any(|own| own.trim() == mode)
}

impl Uses {
    pub fn add_link(&mut self, id: &str, modes: &str) {
        let list = self.lists.iter().position(|list| list == modes).unwrap_or(self.lists.len());
        self.lists.extend((list == self.lists.len()).then(|| modes.into()));
        self.links.entry(id.into()).or_insert(list);
    }

    /// From the attribute `disallowedNextLinks` of a link.
    pub fn add_turns(&mut self, link: &str, xml: &Xml) -> Result<()> {
        let unreadable = |error| {
            xml.error(
                format!("disallowedNextLinks cannot be read: {error}"),
                r#"write it as {"car":[["ID"]]}"#,
            )
        };
        for (mode, turns) in
            serde_json::from_str::<BTreeMap<String, Vec<Vec<String>>>>(xml.text()).map_err(unreadable)?
        {
            let turns = turns.into_iter().filter(|next| !next.is_empty());
            self.turns
                .extend(turns.map(|next| (mode.clone(), [vec![link.into()], next].concat(), xml.place())));
        }
        Ok(())
    }

    /// Scenarios often leave it to their own program to give a mode the links of cars.
    pub fn mode_on_links<'a>(&self, name: &'a str) -> &'a str {
        let is_listed = |mode: &&str| self.lists.iter().any(|list| lists(list, mode));
        Some(name).filter(is_listed).or_else(|| modes_for(name).into_iter().find(is_listed)).unwrap_or("car")
    }

    pub fn allow(&self, link: &str, mode: &str) -> bool {
        lists(&self.lists[self.links[link]], mode)
    }

    /// `modes` has that of each class.
    pub fn add_bans(&self, modes: &[String], roads: &mut Roads, notes: &mut Notes) {
        let on_links = Vec::from_iter(modes.iter().map(|mode| self.mode_on_links(mode)));
        for (mode, other) in
            BTreeMap::from_iter(modes.iter().zip(&on_links).filter(|(mode, other)| mode != other))
        {
            notes.guess(format!(
                "no link names the mode `{mode}`, so it has the links and the turns of `{other}`"
            ));
        }
        let classes = |is_meant: &dyn Fn(&str) -> bool| {
            Classes::from_iter(
                (0..).zip(&on_links).filter(|(_, mode)| is_meant(mode)).map(|(class, _)| class),
            )
        };
        let mut bans = Vec::new();
        for (number, link) in (0..).zip(&roads.links) {
            bans.push((vec![number], classes(&|mode| !self.allow(&link.id, mode))));
        }
        for (banned, ids, place) in &self.turns {
            let links: Option<Vec<usize>> =
                ids.iter().map(|id| roads.links_named(id)?.first().copied()).collect();
            match links.filter(|links| {
                links.windows(2).all(|pair| roads.links[pair[0]].to == roads.links[pair[1]].from)
            }) {
                Some(links) => bans.push((
                    links.into_iter().map(|link| link as u32).collect(),
                    classes(&|mode| mode == banned),
                )),
                None => notes.tally(Kind::Remark, "bans of turns that cannot be made in any case", place),
            }
        }
        let bans = bans.into_iter().filter(|(_, classes)| *classes != Classes::NONE);
        roads.rules.bans.extend(bans.map(|(links, classes)| Ban { links, classes, hours: Hours::ALWAYS }));
    }
}
