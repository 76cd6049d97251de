//! Classes whose drivers have chosen not to pay, such as ActivitySim's `DRIVEALONEFREE`.
//!
//! A demand model keeps them off the toll roads that it lets drivers choose, and charges them at a bridge all the same.
//! A network's tolls do not say which kind they are.

use std::collections::BTreeSet;

use tidewarp_traffic::rules::{Ban, Classes, Hours, Rules, Toll};

use crate::notes::Notes;
use crate::options::FreeModes;
use crate::problem::{Place, Result};
use crate::reading::Name;

pub fn settle(rules: &mut Rules, stated: Option<FreeModes>, input: &Place, notes: &mut Notes) -> Result<()> {
    let free = rules.classes_where(|class| Name::new(&class.name).has("not paying"));
    let paying = rules.classes_where(|class| Name::new(&class.name).has("paying")).without(free);
    let charging = || rules.tolls.iter().filter(|toll| toll.classes.among(free) != Classes::NONE);
    if stated == Some(FreeModes::AvoidTolls) {
        let ban = |it: &Toll| Ban { links: vec![it.link], classes: it.classes.among(free), hours: it.hours };
        let bans = Vec::from_iter(charging().map(ban));
        rules.bans.extend(bans);
        return Ok(());
    }
    // A link that is closed to those who do not pay, and open to others like them, shows that the files tell the kinds apart.
    let tolled = BTreeSet::from_iter(rules.tolls.iter().map(|toll| toll.link));
    let keeps_them_off = |ban: &Ban| {
        ban.links.len() == 1
            && tolled.contains(&ban.link())
            && ban.classes.include(free)
            && !ban.classes.include(paying)
    };
    let are_told_apart = rules.bans.iter().any(|ban| ban.hours == Hours::ALWAYS && keeps_them_off(ban));
    if stated.is_some() || are_told_apart || charging().next().is_none() {
        return Ok(());
    }
    let own = rules.classes.iter().zip(0..).filter(|&(_, id)| free.has(id));
    let names = Vec::from_iter(own.map(|(class, _)| format!("`{}`", class.name))).join(", ");
    if paying == Classes::NONE {
        notes.guess(format!("the drivers of {names} may pay any toll, as at a bridge, since no class has chosen to pay (--free-modes)"));
        return Ok(());
    }
    Err(input.clone().error(
        format!("the drivers of {names} have chosen not to pay, and nothing says which tolls they keep away from"),
        "give --free-modes avoid-tolls if the demand model lets them choose every toll, or pay-tolls if all are like a \
         bridge's. If there are both kinds, leave those classes out of the allowed_uses of the links that they avoid",
    ))
}
