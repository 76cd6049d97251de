//! How a user names links: by an id, or as `ID from NODE to NODE`, which picks one of the links that share an id.
//! After either, `general` or `reserved` picks those lanes of a link that has both.

use std::collections::BTreeSet;
use std::fmt;

use tidewarp_model::LpId;
use xxhash_rust::xxh3::xxh3_64;

/// Why a name stands for no road.
#[derive(Clone, Debug, PartialEq)]
pub enum BadName {
    Unknown(String),
    Ambiguous { id: String, links: usize, example: String },
}

/// A list of links, as far as their names need.
pub trait NamedLinks {
    fn count(&self) -> usize;
    /// The id and the ends of the link in this place.
    fn id_and_ends(&self, place: usize) -> (String, [LpId; 2]);
    fn node_id(&self, node: LpId) -> String;
}

/// Finds links by their names, without going through them all for each.
pub struct LinkNames {
    /// A hash of each link's id, with its place, in order.
    by_id: Vec<(u64, usize)>,
}

impl LinkNames {
    pub fn of(links: &impl NamedLinks) -> Self {
        let entry = |place| (xxh3_64(links.id_and_ends(place).0.as_bytes()), place);
        let mut by_id = Vec::from_iter((0..links.count()).map(entry));
        by_id.sort_unstable();
        Self { by_id }
    }

    /// The places of one link, or of the two directions of one road. The list may have grown meanwhile.
    pub fn find(&self, name: &str, links: &impl NamedLinks) -> Result<Vec<usize>, BadName> {
        let of_lanes = [" general", " reserved"].into_iter().filter_map(|lanes| name.strip_suffix(lanes));
        let ids = of_lanes.chain([name]).flat_map(|name| {
            name.char_indices()
                .map(|(at, _)| name.split_at(at))
                .filter(|it| it.1.starts_with(" from "))
                .map(|it| it.0)
                .chain([name])
        });
        let with_id = |id: &str| {
            let hash = xxh3_64(id.as_bytes());
            let later = self.by_id[self.by_id.partition_point(|it| it.0 < hash)..].iter();
            later.take_while(move |it| it.0 == hash).map(|it| it.1)
        };
        let candidates = BTreeSet::from_iter(ids.flat_map(with_id).chain(self.by_id.len()..links.count()));
        let found = Vec::from_iter(candidates.into_iter().filter(|&place| answers_to(name, links, place)));
        let mut ends = found.iter().map(|&place| links.id_and_ends(place).1);
        let is_one_road = are_one_road(ends.clone());
        match ends.next() {
            None => Err(BadName::Unknown(name.into())),
            Some(_) if is_one_road => Ok(found),
            Some(ends) => {
                let example = long_name(name, ends.map(|node| links.node_id(node)));
                Err(BadName::Ambiguous { id: name.into(), links: found.len(), example })
            }
        }
    }
}

fn answers_to(name: &str, links: &impl NamedLinks, place: usize) -> bool {
    let own @ (id, ends) = &links.id_and_ends(place);
    let lanes = if place > 0 && links.id_and_ends(place - 1) == *own { " reserved" } else { " general" };
    let is_long_name =
        |name: &str| name.contains(" from ") && name == long_name(id, ends.map(|it| links.node_id(it)));
    name.strip_suffix(lanes).into_iter().chain([name]).any(|name| name == id || is_long_name(name))
}

pub fn long_name(id: &str, [from, to]: [String; 2]) -> String {
    format!("{id} from {from} to {to}")
}

/// Whether links with these ends all join the same two nodes.
pub fn are_one_road<Node: PartialEq + Copy>(mut ends: impl Iterator<Item = [Node; 2]>) -> bool {
    ends.next().is_none_or(|[from, to]| ends.all(|other| other == [from, to] || other == [to, from]))
}

impl fmt::Display for BadName {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Unknown(id) => {
                write!(out, "no link has the id {id:?}; expected the link_id of a link that is open to cars")
            }
            Self::Ambiguous { id, links, example } => write!(
                out,
                "the id {id:?} is ambiguous, since {links} links of different roads have it; expected one link with its \
                 nodes, in the form {example:?}"
            ),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    /// The link in place `n` leads from node `n`, and is called that too. It counts how often any is looked at.
    struct Street(usize, Cell<usize>);

    impl NamedLinks for Street {
        fn count(&self) -> usize {
            self.0
        }

        fn id_and_ends(&self, place: usize) -> (String, [LpId; 2]) {
            self.1.set(self.1.get() + 1);
            (place.to_string(), [place as LpId, place as LpId + 1])
        }

        fn node_id(&self, node: LpId) -> String {
            format!("far from {node}")
        }
    }

    #[test]
    fn a_name_is_found_by_a_few_looks_even_if_its_link_came_later() {
        let (names, street) = (LinkNames::of(&Street(20_000, Cell::new(0))), Street(20_001, Cell::new(0)));
        for name in ["77", "77 general", "77 from far from 77 to far from 78 general"] {
            assert_eq!(names.find(name, &street), Ok(vec![77]));
        }
        assert_eq!(names.find("20000", &street), Ok(vec![20_000]));
        for name in ["77 reserved", "77 from far from 77 to far from 79", "20001"] {
            assert_eq!(names.find(name, &street), Err(BadName::Unknown(name.into())));
        }
        assert!(street.1.get() < 100, "{}", street.1.get());
    }
}
