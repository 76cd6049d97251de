//! Tolls, from `charge` on a way or on its toll booth.

use std::collections::HashMap;

use tidewarp_traffic::rules::{Class, Classes, Hours, Toll};

use super::access::modes_of;
use super::conditions::{Tags, Timetable};
use super::extract::Extract;
use super::streets::Stretch;
use super::tags::Drivers;
use crate::notes::Notes;
use crate::roads::Roads;

#[derive(Default, PartialEq)]
pub struct Charges {
    list: Vec<(Hours, Classes, Price)>,
    /// It has a toll for someone, and does not say how much.
    pub lack_a_price: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Price {
    Once(f64),
    AMetre(f64),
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
            for (id, class) in (0..).zip(classes) {
                let modes = modes_of(class, tags);
                match (most_specific("toll", &modes, tags), price(&modes, tags)) {
                    (Some("no"), _) => {}
                    (_, Some(price)) => charges.list.push((*hours, Classes::from_iter([id]), price)),
                    (toll, None) => {
                        charges.lack_a_price |=
                            toll.is_some() || !tags.keys().any(|key| key.starts_with("toll:"))
                    }
                }
            }
        }
        charges
    }
}

fn most_specific<'a>(key: &str, modes: &[&str], tags: &Tags<'a>) -> Option<&'a str> {
    modes.iter().find_map(|mode| tags.get(format!("{key}:{mode}").as_str())).or(tags.get(key)).copied()
}

/// From a list such as `2.50 EUR/motorcar; 0.20 EUR/hgv/km`.
fn price(modes: &[&str], tags: &Tags) -> Option<Price> {
    let read = |entry: &str| {
        let mut parts = entry.split('/').map(str::trim);
        let amount = parts.next()?.trim_matches(|letter: char| !letter.is_ascii_digit() && letter != '.');
        let amount = amount.parse::<f64>().ok().filter(|amount| *amount < 1e9)?;
        parts.try_fold((modes.len(), Price::Once(amount)), |(rank, price), unit| match unit {
            "km" => Some((rank, Price::AMetre(amount / 1000.0))),
            "mi" | "mile" => Some((rank, Price::AMetre(amount / 1609.344))),
            "car" => Some((modes.iter().position(|&mode| mode == "motorcar")?, price)),
            unit => Some((modes.iter().position(|&mode| mode == unit)?, price)),
        })
    };
    let entries = most_specific("charge", modes, tags)?.split(';').filter_map(read);
    entries.min_by_key(|&(rank, _)| rank).map(|(_, price)| price)
}

/// Each piece of a toll road bears the charge for the whole, so that is paid where the road begins.
pub fn add(links: &[(u32, Stretch)], extract: &Extract, roads: &mut Roads, notes: &mut Notes) {
    let mut entering = HashMap::<i64, Vec<&Stretch>>::new();
    for (_, stretch) in links.iter().filter(|(_, stretch)| !stretch.way.road.charges.list.is_empty()) {
        entering.entry(stretch.ends()[1]).or_default().push(stretch);
    }
    let mut continued = 0;
    for (link, stretch) in links {
        let own = &stretch.way.road.charges.list;
        let leads_here =
            |before: &&Stretch| before.way.road.charges.list == *own && !before.is_reverse_of(stretch);
        let has_paid = entering.get(&stretch.nodes[0]).is_some_and(|before| before.iter().any(leads_here));
        let booths = stretch.nodes[1..]
            .iter()
            .filter(|_| own.is_empty())
            .flat_map(|node| &extract.nodes[node].charges.list);
        for &(hours, classes, price) in own.iter().chain(booths) {
            let price = match price {
                Price::AMetre(price) => price * stretch.length_m,
                Price::Once(_) if has_paid => {
                    continued += 1;
                    continue;
                }
                Price::Once(price) => price,
            };
            roads.rules.tolls.push(Toll { link: *link, classes, hours, price });
        }
    }
    if continued > 0 {
        notes.guess("a charge that ways repeat one after the other is paid once, on the first of them");
    }
}
