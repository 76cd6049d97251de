//! Tolls, from `charge` on a way or on its toll booth.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use tidewarp_traffic::rules::{Class, Classes, Hours, Toll};

use super::access::{SIDES, modes_of};
use super::conditions::{Tags, Timetable};
use super::extract::Extract;
use super::streets::Stretch;
use super::tags::Drivers;
use super::toll_gaps;
use crate::notes::Notes;
use crate::roads::Roads;

#[derive(Default, PartialEq)]
pub struct Charges {
    /// Along a way's nodes, and against them.
    sides: [Vec<Charge>; 2],
    /// For each side, when and for whom there is a toll with no price.
    unpriced: [Vec<(Hours, Classes)>; 2],
    /// It has a toll for someone, and does not say how much.
    pub lack_a_price: bool,
    currencies: BTreeSet<String>,
}

type Charge = (Hours, Classes, Price);

#[derive(Clone, Copy, PartialEq)]
enum Price {
    Once(f64),
    AMetre(f64),
}

/// What says whom a price is for.
enum Scope {
    /// Such as `charge:hgv`.
    Key,
    /// Such as `9 EUR/hgv`.
    Unit,
    Nothing,
}

impl Charges {
    pub fn of(timetable: &Timetable, drivers: Drivers) -> Self {
        let mut charges = Self::default();
        let speaks_of_tolls = |(key, value): (&&str, &&str)| {
            key.starts_with("toll") || key.starts_with("charge") || value.starts_with("toll_")
        };
        for (hours, tags) in timetable.periods.iter().filter(|(_, tags)| tags.iter().any(speaks_of_tolls)) {
            let cars = [Class::named("car")];
            let classes = if drivers.rules.classes.is_empty() { &cars[..] } else { &drivers.rules.classes };
            // Where tags say who pays, or when or in which direction, nobody else does.
            let limits =
                || tags.iter().filter(|(key, value)| key.starts_with("toll:") && value.starts_with("yes"));
            let is_for_some = limits().next().is_some();
            let says_when_or_where = limits()
                .any(|(key, _)| key.split(':').any(|part| part == "conditional" || SIDES.contains(&part)));
            let is_a_point = tags.contains_key("barrier") || tags.get("highway") == Some(&"toll_gantry");
            let faced = SIDES.iter().position(|side| is_a_point && tags.get("direction") == Some(side));
            for side in (0..2).filter(|&side| faced.is_none_or(|faced| faced == side)) {
                for (id, class) in (0..).zip(classes) {
                    let modes = modes_of(class, tags);
                    match (most_specific("toll", &modes, side, tags), price(&modes, side, tags)) {
                        (Some("no"), _) => {}
                        (None, Some((_, _, Scope::Nothing))) if is_for_some => {}
                        (None, Some((_, _, Scope::Unit))) if says_when_or_where => {}
                        (_, Some((price, currency, _))) => {
                            charges.currencies.extend((!currency.is_empty()).then_some(currency));
                            charges.sides[side].push((*hours, Classes::from_iter([id]), price))
                        }
                        (toll, None) => {
                            charges.unpriced[side].extend(toll.map(|_| (*hours, Classes::from_iter([id]))));
                            charges.lack_a_price |=
                                toll.is_some() || !tags.keys().any(|key| key.starts_with("toll:"))
                        }
                    }
                }
            }
        }
        charges
    }
}

fn most_specific<'a>(key: &str, modes: &[&str], side: usize, tags: &Tags<'a>) -> Option<&'a str> {
    let mut keys = modes.iter().map(|mode| format!("{key}:{mode}")).chain([key.into()]);
    keys.find_map(|key| {
        tags.get(format!("{key}:{}", SIDES[side]).as_str()).or(tags.get(key.as_str())).copied()
    })
}

/// From a list such as `2.50 EUR/motorcar; 0.20 EUR/hgv/km`.
fn price(modes: &[&str], side: usize, tags: &Tags) -> Option<(Price, String, Scope)> {
    let read = |entry: &str| {
        let mut parts = entry.split('/').map(str::trim);
        let text = parts.next()?;
        let (currency, amount) = text.split_at(text.find(|letter: char| letter.is_ascii_digit())?);
        // The point of `Rs.50` ends a word, and that of `$.50` begins a number.
        let is_a_fraction =
            currency.strip_suffix('.').is_some_and(|rest| !rest.ends_with(char::is_alphabetic));
        let (amount, after) = amount.split_at(amount.trim_end_matches(|it: char| !it.is_ascii_digit()).len());
        let currency = format!("{currency} {after}").trim_matches([' ', '.', '-', ',']).to_uppercase();
        let amount = format!("{}{amount}", if is_a_fraction { "." } else { "" });
        let amount = amount.parse::<f64>().ok().filter(|amount| *amount < 1e9)?;
        let (rank, price) =
            parts.try_fold((modes.len(), Price::Once(amount)), |(rank, price), unit| match unit {
                "km" => Some((rank, Price::AMetre(amount / 1000.0))),
                "mi" | "mile" => Some((rank, Price::AMetre(amount / 1609.344))),
                "car" => Some((modes.iter().position(|&mode| mode == "motorcar")?, price)),
                unit => Some((modes.iter().position(|&mode| mode == unit)?, price)),
            })?;
        Some((rank, price, currency))
    };
    let list = most_specific("charge", modes, side, tags)?;
    let (rank, price, currency) = list.split(';').filter_map(read).min_by_key(|&(rank, ..)| rank)?;
    let scope = if rank < modes.len() { Scope::Unit } else { Scope::Nothing };
    Some((price, currency, if tags.get("charge") == Some(&list) { scope } else { Scope::Key }))
}

impl Stretch<'_> {
    fn charges(&self) -> &[Charge] {
        &self.way.road.charges.sides[self.side]
    }
}

/// Each piece of a toll road bears the charge for the whole. So a vehicle pays it on entering any piece, unless it
/// comes from another with that charge, or through a booth that takes it.
pub fn add(links: &[(u32, Stretch)], extract: &Extract, roads: &mut Roads, notes: &mut Notes) {
    let [mut leaving, mut entering] = [(); 2].map(|()| HashMap::<i64, Vec<usize>>::new());
    for (at, (_, stretch)) in links.iter().enumerate() {
        leaving.entry(stretch.ends()[0]).or_default().push(at);
        entering.entry(stretch.ends()[1]).or_default().push(at);
    }
    let mut charges = Vec::from_iter(links.iter().map(|(_, stretch)| {
        if !stretch.charges().is_empty() {
            return stretch.charges().to_vec();
        }
        let booths =
            stretch.nodes[1..].iter().map(|node| (node, &extract.nodes[node].charges.sides[stretch.side]));
        // One that stands where a toll road begins is that road's.
        let own = booths.filter(|&(node, booth)| {
            leaving.get(node).into_iter().flatten().all(|&exit| links[exit].1.charges() != booth)
        });
        own.flat_map(|(_, booth)| booth).copied().collect()
    }));
    let of_booths =
        links.iter().flat_map(|(_, stretch)| &stretch.nodes).map(|node| &extract.nodes[node].charges);
    let all = links.iter().map(|(_, stretch)| &stretch.way.road.charges).chain(of_booths);
    let currencies =
        Vec::from_iter(BTreeSet::from_iter(all.flat_map(|it| &it.currencies).map(String::as_str)));
    if currencies.len() > 1 {
        notes.guess(format!("tolls in {} are taken to be in one currency", currencies.join(" and ")));
    }
    roads.currency = (!currencies.is_empty()).then(|| currencies.join(", "));
    let filled = fill_gaps(links, &mut charges);
    if !filled.is_empty() {
        notes.guess(format!(
            "links with a toll but no charge, given that of the toll road on both sides: {}",
            filled.len()
        ));
    }
    let is_a_booths = |at: usize| links[at].1.charges().is_empty() && !filled.contains(&at);
    for (at, ((link, stretch), due)) in links.iter().zip(&charges).enumerate() {
        for &(hours, classes, price) in due {
            let amount = match price {
                Price::AMetre(amount) => amount * stretch.length_m,
                Price::Once(amount) => amount,
            };
            let mut paid = Vec::new();
            for &before in entering.get(&stretch.nodes[0]).into_iter().flatten() {
                let are_two_booths = is_a_booths(at) && is_a_booths(before);
                if matches!(price, Price::Once(_)) && !are_two_booths {
                    let same = charges[before].iter().filter(|it| (it.1, it.2) == (classes, price));
                    paid.extend(same.map(|it| (links[before].0, it.0)));
                }
            }
            roads.rules.tolls.extend(unless_paid(&Toll::new(*link, classes, hours, amount), &paid));
        }
    }
    if roads.rules.tolls.iter().any(|toll| !toll.paid_turns.is_empty()) {
        notes
            .guess("a charge that links repeat one after the other is paid once, where a vehicle joins them");
    }
}

/// Gives a road's charge to its pieces that lack one, or it would be due again after them. Says which they are.
fn fill_gaps(links: &[(u32, Stretch)], charges: &mut [Vec<Charge>]) -> BTreeSet<usize> {
    let (mut priced, mut unpriced) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
    for (at, (_, stretch)) in links.iter().enumerate() {
        for &(hours, classes, price) in stretch.charges() {
            if let Price::Once(amount) = price {
                let class = (0..Classes::MOST as u8).find(|&id| classes.has(id));
                priced.entry((class, amount.to_bits())).or_default().push((hours, stretch.ends()));
            }
        }
        let own = &stretch.way.road.charges.unpriced[stretch.side];
        unpriced.extend(
            own.iter().filter(|_| charges[at].is_empty()).map(|&(hours, classes)| (hours, classes, at)),
        );
    }
    let mut filled = BTreeSet::new();
    for ((class, amount), pieces) in priced {
        let classes = Classes::from_iter(class);
        let all_hours = pieces.iter().map(|it| it.0).chain(unpriced.iter().map(|it| it.0));
        let edges = BTreeSet::from_iter(all_hours.flat_map(|hours| [hours.from, hours.to]));
        for (&from, &to) in edges.iter().zip(edges.iter().skip(1)) {
            let road = Vec::from_iter(pieces.iter().filter(|it| it.0.contains(from.into())).map(|it| it.1));
            let others = unpriced.iter().filter(|it| it.1 == classes && it.0.contains(from.into()));
            let (others, ends): (Vec<_>, Vec<_>) = others.map(|it| (it.2, links[it.2].1.ends())).unzip();
            for gap in toll_gaps::find(&road, &ends) {
                charges[others[gap]].push((Hours { from, to }, classes, Price::Once(f64::from_bits(amount))));
                filled.insert(others[gap]);
            }
        }
    }
    filled
}

/// The parts of a toll that is not due after some links in some hours. Other tags may cut each way's day differently.
fn unless_paid(toll: &Toll, paid: &[(u32, Hours)]) -> Vec<Toll> {
    let edges = paid.iter().map(|it| it.1).chain([toll.hours]).flat_map(|hours| [hours.from, hours.to]);
    let edges = BTreeSet::from_iter(edges.map(|edge| edge.clamp(toll.hours.from, toll.hours.to)));
    let part = |(&from, &to): (&u32, &u32)| {
        let turns = paid.iter().filter(|it| it.1.contains(from.into())).map(|it| [it.0, toll.link]);
        Toll { hours: Hours { from, to }, paid_turns: turns.collect(), ..*toll }
    };
    edges.iter().zip(edges.iter().skip(1)).map(part).collect()
}
