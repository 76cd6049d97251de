//! Taking rules apart and putting them together, as a project does. A rule belongs to the link that it is met on
//! entering, and a signal's movement to the link that it leaves.

use super::{Classes, Hours, Rules};

/// A rule that holds for some classes in some hours.
pub trait Scoped: Clone {
    fn scope(&mut self) -> (Option<&mut Classes>, &mut Hours);
}

macro_rules! scoped {
    ($($rule:ident),*) => {$(
        impl Scoped for super::$rule {
            fn scope(&mut self) -> (Option<&mut Classes>, &mut Hours) {
                (Some(&mut self.classes), &mut self.hours)
            }
        }
    )*};
}

scoped!(Toll, Ban, Penalty);

impl Scoped for super::Variation {
    fn scope(&mut self) -> (Option<&mut Classes>, &mut Hours) {
        (None, &mut self.hours)
    }
}

impl Scoped for super::Narrows {
    fn scope(&mut self) -> (Option<&mut Classes>, &mut Hours) {
        (None, &mut self.hours)
    }
}

impl Scoped for super::SignalPlan {
    fn scope(&mut self) -> (Option<&mut Classes>, &mut Hours) {
        (None, &mut self.hours)
    }
}

/// Makes the rules that are meant cease to hold for these classes in these hours, and leaves them in force otherwise.
pub fn lift<Rule: Scoped>(
    rules: &mut Vec<Rule>,
    is_meant: impl Fn(&Rule) -> bool,
    classes: Classes,
    hours: Hours,
) {
    for rule in Vec::from_iter(rules.extract_if(.., |rule| is_meant(rule))) {
        let others = Classes::ALL.without(classes);
        let [before, after] =
            [Hours { to: hours.from, ..Hours::ALWAYS }, Hours { from: hours.to, ..Hours::ALWAYS }];
        for (spared, within) in [(classes, Hours::ALWAYS), (others, before), (others, after)] {
            let mut part = rule.clone();
            let (own_classes, own) = part.scope();
            *own = Hours { from: own.from.max(within.from), to: own.to.min(within.to) };
            let mut all = Classes::ALL;
            let own_classes = own_classes.unwrap_or(&mut all);
            *own_classes = own_classes.without(spared);
            if *own_classes != Classes::NONE && own.from < own.to {
                rules.push(part);
            }
        }
    }
}

impl Rules {
    /// Keeps only the rules of some links.
    pub fn retain(&mut self, is_kept: impl Fn(u32) -> bool) {
        self.tolls.retain(|toll| is_kept(toll.link));
        self.bans.retain(|ban| is_kept(ban.link()));
        self.penalties.retain(|penalty| is_kept(penalty.links[1]));
        self.variations.retain(|variation| is_kept(variation.link));
        self.narrows.retain(|narrows| is_kept(narrows.link));
        self.signal_plans.retain_mut(|plan| {
            plan.movements.retain(|movement| is_kept(movement.links[0]));
            !plan.movements.is_empty()
        });
    }

    /// Those of one link, without the classes.
    pub fn of_link(&self, link: u32) -> Self {
        let mut own = Self { classes: Vec::new(), ..self.clone() };
        own.retain(|other| other == link);
        own
    }

    /// Adds all but their classes.
    pub fn extend(&mut self, Self { tolls, bans, penalties, variations, signal_plans, narrows, .. }: Self) {
        self.tolls.extend(tolls);
        self.bans.extend(bans);
        self.penalties.extend(penalties);
        self.variations.extend(variations);
        self.signal_plans.extend(signal_plans);
        self.narrows.extend(narrows);
    }
}
