//! Road pricing, and the values of time that a configuration's scoring implies.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::Path;

use tidewarp_traffic::rules::{Class, Classes, Hours, Toll};

use super::config::Config;
use super::fleet::Drivers;
use super::xml::{Tag, Xml};
use crate::notes::{Kind, Notes, file_name};
use crate::problem::{Located, Result};
use crate::roads::Roads;

type Costs = Vec<(Hours, f64)>;

pub fn read(path: &Path, roads: &mut Roads, notes: &mut Notes) -> Result<()> {
    let mut xml = Xml::open(path)?;
    xml.next_tag()?;
    let kind = xml.required("type")?.to_owned();
    if !["link", "distance", "cordon", "area"].contains(&kind.as_str()) {
        return Err(xml.error(format!("type is `{kind}`"), "write link, distance, cordon or area"));
    }
    let (mut tolled, mut general, mut open) =
        (BTreeMap::<usize, Costs>::new(), Costs::new(), None::<(&[usize], Costs)>);
    while let Some(tag) = xml.next_tag()? {
        match tag {
            Tag::Open(name) if name == "link" => {
                let links = roads.links_named(xml.required("id")?);
                if links.is_none() {
                    notes.tally(Kind::Unused, "tolls on links that the network lacks", &xml);
                }
                open = Some((links.unwrap_or_default(), Costs::new()));
            }
            Tag::Open(name) if name == "cost" => {
                let [from, to] =
                    [xml.time("start_time")?.unwrap_or(0), xml.time("end_time")?.unwrap_or(u32::MAX.into())];
                let cost = (Hours { from: from as u32, to: to as u32 }, xml.required_amount("amount")?);
                open.as_mut().map_or(&mut general, |(_, own)| own).push(cost);
            }
            Tag::Close(name)
                if name == "link"
                    && let Some((links, costs)) = open.take() =>
            {
                links.iter().for_each(|&link| tolled.entry(link).or_default().extend(&costs));
            }
            _ => {}
        }
    }
    if kind == "area" || kind == "cordon" && !keep_entrances(&mut tolled, roads) {
        notes.unused(format!(
            "the {kind} toll of {}, which depends on where a vehicle has been. List the links that lead in, with the type `link`",
            file_name(path)
        ));
        return Ok(());
    }
    for (link, mut own) in tolled {
        own.sort_by_key(|(hours, _)| hours.from);
        let costs = if own.is_empty() { &general } else { &own };
        let units = if kind == "distance" { roads.links[link].length_m } else { 1.0 };
        // Where hours overlap, one cost counts: the first of the general ones, or the earliest of a link's own.
        let changes =
            Vec::from_iter(BTreeSet::from_iter(costs.iter().flat_map(|(hours, _)| [hours.from, hours.to])));
        roads.rules.tolls.extend(changes.windows(2).filter_map(|ends| {
            let (_, amount) = costs.iter().find(|(hours, _)| hours.contains(ends[0].into()))?;
            let hours = Hours { from: ends[0], to: ends[1] };
            Some(Toll::new(link as u32, Classes::ALL, hours, amount * units))
        }));
    }
    Ok(())
}

/// A cordon's toll is paid on a listed link that follows one which is not. Says whether each link is always or never so.
fn keep_entrances(tolled: &mut BTreeMap<usize, Costs>, roads: &Roads) -> bool {
    let mut entering = HashMap::<usize, Vec<(usize, bool)>>::new();
    for (number, link) in roads.links.iter().enumerate() {
        entering.entry(link.to).or_default().push((link.from, tolled.contains_key(&number)));
    }
    let mut is_clear = true;
    tolled.retain(|&number, _| {
        let link = &roads.links[number];
        let before = entering.get(&link.from).into_iter().flatten().filter(|(from, _)| *from != link.to);
        let [outside, inside] =
            [false, true].map(|is_listed| before.clone().any(|&(_, own)| own == is_listed));
        is_clear &= !(outside && inside);
        !inside
    });
    is_clear
}

/// That of the subpopulation with most of the mode's trips, since a class has only one.
pub fn value_of_time(
    config: &Config,
    mode: &str,
    drivers: &Drivers,
    notes: &mut Notes,
) -> Result<Option<f64>> {
    let mut values = Vec::new();
    for ((_, subpopulation), trips) in drivers.iter().filter(|((own, _), _)| own == mode) {
        values.push((trips, scored_value(config, subpopulation.as_deref(), mode)?));
    }
    let Some(&(_, value)) = values.iter().max_by_key(|(trips, _)| trips) else {
        return scored_value(config, None, mode);
    };
    if values.iter().any(|&(_, other)| other != value) {
        notes.guess(format!(
            "the drivers of `{mode}` differ in their value of time, and all get that of their largest subpopulation"
        ));
    }
    Ok(value)
}

/// An hour on the road loses an hour of activity, and has a cost of its own. What is not stated has MATSim's default.
fn scored_value(config: &Config, subpopulation: Option<&str>, mode: &str) -> Result<Option<f64>> {
    let [scoring, of_mode] = config.scoring(subpopulation, mode);
    if scoring.or(of_mode).is_none() && !config.has_module("scoring") {
        return Ok(None);
    }
    let general =
        |name| Ok(scoring.map_or(Ok(None), |set| set.number(name))?.or(config.number("scoring", name)?));
    let travelling = of_mode
        .map_or(Ok(None), |set| set.number("marginalUtilityOfTraveling_util_hr"))?
        .or(config.number("scoring", &format!("traveling_{mode}"))?)
        .or(config.number("scoring", "traveling")?.filter(|_| mode == "car"));
    let utility = general("performing")?.unwrap_or(6.0) - travelling.unwrap_or(-6.0);
    let value = utility / general("marginalUtilityOfMoney")?.unwrap_or(1.0);
    Ok(Some(value).filter(|value| Class::VALUES_OF_TIME.contains(value)))
}
