//! How a user names links: by an id, or as `ID from NODE to NODE`, which picks one of the links that share an id.
//! After either, `general` or `reserved` picks those lanes of a link that has both.

use std::collections::HashMap;
use std::fmt;

use tidewarp_model::LpId;

/// Why a name stands for no road.
#[derive(Clone, Debug, PartialEq)]
pub enum BadName {
    Unknown(String),
    Ambiguous { id: String, links: usize, example: String },
}

/// For each name, one link or the two directions of one road. `links` gives every link of the network with its id
/// and its ends. `node_id` is called only where nodes have to be named.
pub fn find_links<Link: Copy>(
    names: impl IntoIterator<Item = String>,
    links: impl Iterator<Item = (Link, String, [LpId; 2])>,
    node_id: impl Fn(LpId) -> String,
) -> HashMap<String, Result<Vec<Link>, BadName>> {
    let mut found: HashMap<String, Vec<_>> = names.into_iter().map(|name| (name, Vec::new())).collect();
    let any_is_long = found.keys().any(|name| name.contains(" from "));
    let any_is_of_lanes = found.keys().any(|name| name.ends_with(" general") || name.ends_with(" reserved"));
    let mut last = None;
    for (link, id, ends) in links {
        let long = any_is_long.then(|| long_name(&id, ends.map(&node_id)));
        let lanes = any_is_of_lanes.then(|| {
            let own = Some((id.clone(), ends));
            if std::mem::replace(&mut last, own.clone()) == own { "reserved" } else { "general" }
        });
        for name in long.into_iter().chain([id]) {
            for name in lanes.map(|lanes| format!("{name} {lanes}")).into_iter().chain([name]) {
                found.entry(name).and_modify(|links| links.push((link, ends)));
            }
        }
    }
    let judge = |name: &str, links: &[(Link, [LpId; 2])]| match links {
        [] => Err(BadName::Unknown(name.into())),
        _ if are_one_road(links.iter().map(|&(_, ends)| ends)) => {
            Ok(links.iter().map(|&(link, _)| link).collect())
        }
        [(_, ends), ..] => {
            let example = long_name(name, ends.map(&node_id));
            Err(BadName::Ambiguous { id: name.into(), links: links.len(), example })
        }
    };
    found.iter().map(|(name, links)| (name.clone(), judge(name, links))).collect()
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
