//! What a project does to a link's rules, in words.

use tidewarp_assign::Changes;
use tidewarp_model::format_clock;
use tidewarp_report::Roads;
use tidewarp_traffic::rules::{Classes, Hours, Rules, Variation};

pub fn changed_rules(before: &Rules, after: &Rules, roads: &Roads, changes: &Changes) -> Vec<String> {
    let [before, after] = [before, after].map(|rules| in_words(rules, roads, changes));
    let gone = before.iter().filter(|rule| !after.contains(rule)).map(|rule| format!("no longer {rule}"));
    after.iter().filter(|rule| !before.contains(rule)).cloned().chain(gone).collect()
}

/// The user's id for a link of the base, or for one that the project adds.
pub fn link_id(link: u32, roads: &Roads, changes: &Changes) -> String {
    changes.get(&link).and_then(|it| it.added_as.clone()).unwrap_or_else(|| roads.link_id(link))
}

fn in_words(rules: &Rules, roads: &Roads, changes: &Changes) -> Vec<String> {
    let scope = |classes: Classes, hours: Hours| {
        let all = &roads.rules.classes;
        let names =
            Vec::from_iter((0..).zip(all).filter(|&(id, _)| classes.has(id)).map(|(_, it)| &it.name[..]));
        let who = (names.len() < all.len()).then(|| format!(" for {}", names.join(" and ")));
        let [from, to] = [hours.from, hours.to].map(|time| format_clock(time.into()));
        let from = (hours.from != Hours::ALWAYS.from).then(|| format!(" from {from}"));
        let to = (hours.to != Hours::ALWAYS.to).then(|| format!(" until {to}"));
        String::from_iter([who, from, to].into_iter().flatten())
    };
    let after = |links: &[u32]| {
        let ids = Vec::from_iter(
            links[..links.len() - 1].iter().map(|&link| format!("`{}`", link_id(link, roads, changes))),
        );
        if ids.is_empty() { String::new() } else { format!(" after {}", ids.join(" and ")) }
    };
    let seconds = |ms: u32| f64::from(ms) / 1000.0;
    let tolls = rules.tolls.iter().map(|it| {
        let who = if it.paid_turns.is_empty() { "" } else { " on joining the toll road" };
        format!("a toll of {}{who}{}", (it.price * 1e4).round() / 1e4, scope(it.classes, it.hours))
    });
    let bans =
        rules.bans.iter().map(|it| format!("banned{}{}", after(&it.links), scope(it.classes, it.hours)));
    let penalties = rules.penalties.iter().map(|it| {
        format!("a penalty of {} s{}{}", seconds(it.ms), after(&it.links), scope(it.classes, it.hours))
    });
    let variations = rules.variations.iter().map(|&Variation { hours, capacity, speed, lanes, .. }| {
        let factors = [("lanes", lanes), ("capacity", capacity), ("speed", speed)].into_iter();
        let factors = factors
            .filter(|&(_, factor)| factor != 1.0)
            .map(|(name, factor)| format!("{name} × {factor:.2}"));
        let what = if capacity == 0.0 { "closed".into() } else { Vec::from_iter(factors).join(", ") };
        what + &scope(Classes::ALL, hours)
    });
    let plans = rules.signal_plans.iter().map(|plan| {
        let greens = plan.movements.chunk_by(|one, next| one.greens == next.greens).map(|alike| {
            let spans = alike[0]
                .greens
                .iter()
                .map(|it| format!("{} s at {}", seconds(it.length_ms), seconds(it.start_ms)));
            let exits = Vec::from_iter(
                alike.iter().map(|movement| format!("`{}`", link_id(movement.links[1], roads, changes))),
            );
            let exits = if alike.len() < plan.movements.len() {
                format!(" to {}", exits.join(" and "))
            } else {
                String::new()
            };
            Vec::from_iter(spans).join(" and ") + &exits
        });
        let (greens, scope) = (Vec::from_iter(greens).join(", "), scope(Classes::ALL, plan.hours));
        format!(
            "green {greens}, cycle {} s, offset {} s{scope}",
            seconds(plan.cycle_ms),
            seconds(plan.offset_ms)
        )
    });
    tolls.chain(bans).chain(penalties).chain(variations).chain(plans).collect()
}
