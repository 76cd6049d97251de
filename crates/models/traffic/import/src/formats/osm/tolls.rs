//! Tolls, from `charge` on a way or on its toll booth.

use std::collections::HashMap;

use tidewarp_traffic::rules::{Class, Classes, Hours, Toll};

use super::access::{SIDES, modes_of};
use super::conditions::{Tags, Timetable};
use super::extract::Extract;
use super::streets::Stretch;
use super::tags::Drivers;
use crate::notes::Notes;
use crate::roads::Roads;

#[derive(Default, PartialEq)]
pub struct Charges {
    /// Along a way's nodes, and against them.
    sides: [Vec<Charge>; 2],
    /// It has a toll for someone, and does not say how much.
    pub lack_a_price: bool,
    /// It is tagged `toll=no`.
    are_denied: bool,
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
            charges.are_denied |= !is_for_some && tags.get("toll") == Some(&"no");
            let faced = SIDES
                .iter()
                .position(|side| tags.contains_key("barrier") && tags.get("direction") == Some(side));
            for side in (0..2).filter(|&side| faced.is_none_or(|faced| faced == side)) {
                for (id, class) in (0..).zip(classes) {
                    let modes = modes_of(class, tags);
                    match (most_specific("toll", &modes, side, tags), price(&modes, side, tags)) {
                        (Some("no"), _) => {}
                        (None, Some((_, Scope::Nothing))) if is_for_some => {}
                        (None, Some((_, Scope::Unit))) if says_when_or_where => {}
                        (_, Some((price, _))) => {
                            charges.sides[side].push((*hours, Classes::from_iter([id]), price))
                        }
                        (toll, None) => {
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
fn price(modes: &[&str], side: usize, tags: &Tags) -> Option<(Price, Scope)> {
    let read = |entry: &str| {
        let mut parts = entry.split('/').map(str::trim);
        let text = parts.next()?;
        let (currency, amount) = text.split_at(text.find(|letter: char| letter.is_ascii_digit())?);
        // The point of `Rs.50` ends a word, and that of `$.50` begins a number.
        let is_a_fraction =
            currency.strip_suffix('.').is_some_and(|rest| !rest.ends_with(char::is_alphabetic));
        let amount = amount.trim_end_matches(|letter: char| !letter.is_ascii_digit());
        let amount = format!("{}{amount}", if is_a_fraction { "." } else { "" });
        let amount = amount.parse::<f64>().ok().filter(|amount| *amount < 1e9)?;
        parts.try_fold((modes.len(), Price::Once(amount)), |(rank, price), unit| match unit {
            "km" => Some((rank, Price::AMetre(amount / 1000.0))),
            "mi" | "mile" => Some((rank, Price::AMetre(amount / 1609.344))),
            "car" => Some((modes.iter().position(|&mode| mode == "motorcar")?, price)),
            unit => Some((modes.iter().position(|&mode| mode == unit)?, price)),
        })
    };
    let list = most_specific("charge", modes, side, tags)?;
    let (rank, price) = list.split(';').filter_map(read).min_by_key(|&(rank, _)| rank)?;
    let scope = if rank < modes.len() { Scope::Unit } else { Scope::Nothing };
    Some((price, if tags.get("charge") == Some(&list) { scope } else { Scope::Key }))
}

impl Stretch<'_> {
    fn charges(&self) -> &[Charge] {
        &self.way.road.charges.sides[self.side]
    }

    /// Whether it leads back where the other came from, as the opposite carriageway does. Where no other road
    /// comes in, a turn of up to 160 degrees is only a bend.
    fn turns_back_from(&self, before: &Self, is_a_junction: bool) -> bool {
        let ([x, y], [east, north]) = (before.heading_into(before.shape.len() - 1), self.heading_into(1));
        let cosine = if is_a_junction { -0.5 } else { -0.94 };
        let is_sharp = x * east + y * north < cosine * libm::hypot(x, y) * libm::hypot(east, north);
        self.ends()[1] == before.ends()[0] || (self.is_one_way() && before.is_one_way() && is_sharp)
    }
}

/// Each piece of a toll road bears the charge for the whole, so that is paid where a vehicle joins the road.
pub fn add(links: &[(u32, Stretch)], extract: &Extract, roads: &mut Roads, notes: &mut Notes) {
    let [mut leaving, mut entering] = [(); 2].map(|()| HashMap::<i64, Vec<&Stretch>>::new());
    for (_, stretch) in links {
        leaving.entry(stretch.ends()[0]).or_default().push(stretch);
        entering.entry(stretch.ends()[1]).or_default().push(stretch);
    }
    let is_once = |charge: &&Charge| matches!(charge.2, Price::Once(_));
    let continues = |stretch: &Stretch| {
        let mut before = entering.get(&stretch.nodes[0]).into_iter().flatten();
        let is_a_junction = before.clone().count() > 1;
        stretch.charges().iter().any(|it| is_once(&it))
            && before.any(|before| {
                before.charges() == stretch.charges() && !stretch.turns_back_from(before, is_a_junction)
            })
    };
    let mut free_entries = 0;
    for (link, stretch) in links {
        let (own, has_paid) = (stretch.charges(), continues(stretch));
        let mut due = Vec::from_iter(own.iter().filter(|charge| !(has_paid && is_once(charge))));
        if own.is_empty() {
            let exits = leaving.get(&stretch.ends()[1]).into_iter().flatten();
            let exits = Vec::from_iter(exits.filter(|exit| !exit.is_reverse_of(stretch)));
            let booths =
                stretch.nodes[1..].iter().map(|node| &extract.nodes[node].charges.sides[stretch.side]);
            due.extend(
                booths
                    .filter(|&booth| !exits.iter().any(|exit| exit.charges() == booth && !continues(exit)))
                    .flatten(),
            );
            if let Some(road) = exits.iter().find(|exit| continues(exit)).filter(|_| due.is_empty()) {
                if !stretch.way.road.charges.are_denied
                    && exits.iter().all(|exit| exit.charges() == road.charges() && continues(exit))
                {
                    due.extend(road.charges().iter().filter(is_once));
                } else {
                    free_entries += 1;
                }
            }
        }
        for &(hours, classes, price) in due {
            let price = match price {
                Price::AMetre(price) => price * stretch.length_m,
                Price::Once(price) => price,
            };
            roads.rules.tolls.push(Toll { link: *link, classes, hours, price });
        }
    }
    if links.iter().any(|(_, stretch)| continues(stretch)) {
        notes.guess("a charge that ways repeat one after the other is paid once, on the first of them or on a road that joins them");
    }
    if free_entries > 0 {
        notes.unused(format!(
            "the charge for joining a toll road midway, from links that lead elsewhere too or have toll=no: {free_entries}"
        ));
    }
}
