//! A link's allowed uses and tolls, and how other tables change those and its figures through the day.

use std::cell::RefCell;
use std::collections::{BTreeSet, HashMap};

use tidewarp_traffic::rules::{Class, Classes, Hours};

use super::calendar::{Calendar, Timed, holding};
use super::links::LinkRow;
use super::uses::Uses;
use crate::formats::modes::{Fit, Modes};
use crate::formats::table::{Column, Price, Table};
use crate::notes::{Kind, Notes};
use crate::problem::{Located, Result};
use crate::reading::{Meaning, words_of};

/// The toll for every class, and those for single modes, which DTALite heads `toll_truck`.
#[derive(Clone, Default, PartialEq)]
pub struct Tolls {
    for_all: Option<Price>,
    by_mode: Vec<(String, Price)>,
}

pub struct TollColumns(Column, Vec<(String, Column)>);

impl TollColumns {
    /// `period` is the number that ends their headings, if any.
    pub fn find(table: &mut Table, modes: &Modes, period: &str) -> Self {
        let mode = |(at, heading): (usize, &str)| {
            let heading = heading.trim_start_matches("vdf_").strip_suffix(period)?;
            let heading = heading.strip_suffix("_p").filter(|_| !period.is_empty()).unwrap_or(heading);
            let mode = heading.strip_prefix("toll").or(heading.strip_suffix("toll"))?.trim_matches('_');
            // In `toll_hov2` the number is no period, and in `VDF_tollhov2` it is.
            let is_numbered = table.heading(Some(at)).starts_with("vdf_")
                || table.heading(Some(at)).ends_with(&format!("_p{period}"));
            let fits = if period.is_empty() {
                !is_numbered || !mode.ends_with(char::is_numeric)
            } else {
                is_numbered
            };
            (fits
                && (modes.defines(mode)
                    || modes.sure_meaning(mode).is_some()
                    || is_for_one_class(mode, modes)))
            .then(|| (mode.to_owned(), at))
        };
        let by_mode = Vec::from_iter(table.headings().enumerate().filter_map(mode));
        let by_mode = by_mode.into_iter().map(|(mode, at)| (mode, table.take(at))).collect();
        Self(table.column(&[&format!("toll{period}"), &format!("vdf_toll{period}")]), by_mode)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_none() && self.1.is_empty()
    }

    pub fn read(&self, row: &Table) -> Result<Tolls> {
        let price = |column| row.price_in(column);
        let by_mode =
            self.1.iter().filter_map(|(mode, at)| price(*at).map(|it| Some((mode.clone(), it?))).transpose());
        Ok(Tolls { for_all: price(self.0)?, by_mode: by_mode.collect::<Result<_>>()? })
    }
}

/// Such as `heavy_truck` or `car_cash`. With no definition, it is only for the class of that very name.
fn is_for_one_class(mode: &str, modes: &Modes) -> bool {
    mode.contains('_') && !modes.defines(mode) && modes.meaning(mode).is_some()
}

impl Tolls {
    pub fn forget_if_those_of(&mut self, other: &Self) {
        if self == other {
            *self = Self::default();
        }
    }

    /// Those whose columns fit a class in just this way.
    fn of(&self, class: &Class, fit: Fit, rules: &LinkRules) -> impl Iterator<Item = Price> {
        let own = self.by_mode.iter().filter(move |(mode, _)| rules.fit(mode, class) == Some(fit));
        own.map(|&(_, price)| price).chain(self.for_all.filter(|_| fit == Fit::Traffic))
    }

    /// Whether the columns that fit a class best give it different prices.
    pub fn are_in_doubt(&self, class: &Class, rules: &LinkRules) -> bool {
        let mut prices = Fit::ALL.into_iter().map(|fit| Vec::from_iter(self.of(class, fit, rules)));
        prices.find(|all| !all.is_empty()).is_some_and(|all| all.iter().any(|price| *price != all[0]))
    }
}

/// A row of `link_tod.csv`, in the units of `link.csv`.
#[derive(Clone, Default)]
pub struct Change {
    pub capacity: Option<f64>,
    pub lanes: Option<f64>,
    pub speed: Option<f64>,
    pub admitted: Option<Classes>,
    pub tolls: Tolls,
}

impl Change {
    /// Whether it may limit what passes.
    pub fn narrows(&self) -> bool {
        self.capacity.is_some() || self.admitted.is_some()
    }
}

pub struct LinkRules<'a> {
    pub uses: &'a Uses,
    bans_by_type: Vec<(String, Classes, Hours)>,
    /// In the currency of values of time.
    toll_unit: f64,
    /// By the names of a toll's mode and of a class. Every link asks for the same few.
    fits: RefCell<Vec<(String, String, Option<Fit>)>>,
}

impl<'a> LinkRules<'a> {
    pub fn new(uses: &'a Uses, bans_by_type: Vec<(String, Classes, Hours)>, tolls_are_cents: bool) -> Self {
        Self {
            uses,
            bans_by_type,
            toll_unit: if tolls_are_cents { 0.01 } else { 1.0 },
            fits: RefCell::default(),
        }
    }

    fn fit(&self, mode: &str, class: &Class) -> Option<Fit> {
        let mut fits = self.fits.borrow_mut();
        fits.iter()
            .find(|known| known.0 == mode && known.1 == class.name)
            .map(|known| known.2)
            .unwrap_or_else(|| {
                // Whoever may use a lane for two may be more, but a price for two is for two.
                let is_larger =
                    mode.ends_with('2') && self.uses.modes.meaning(&class.name) == Some(Meaning::Pools(3));
                let fit = match self.uses.modes.fit(mode, class) {
                    _ if words_of(mode).concat() == words_of(&class.name).concat() => Some(Fit::Name),
                    own @ Some(Fit::Name | Fit::Synonym) => own,
                    _ if is_for_one_class(mode, &self.uses.modes) || self.uses.is_of_some_vehicles(mode) => {
                        None
                    }
                    fit => fit.filter(|&fit| fit != Fit::Part || !is_larger),
                };
                fits.push((mode.into(), class.name.clone(), fit));
                fit
            })
    }

    /// Once every link has had its prices.
    pub fn note_unused_tolls(&self, notes: &mut Notes) {
        let fits = self.fits.borrow();
        let is_unused = |mode: &&String| {
            is_for_one_class(mode, &self.uses.modes) && fits.iter().all(|it| it.0 != **mode || it.2.is_none())
        };
        for mode in BTreeSet::from_iter(fits.iter().map(|it| &it.0).filter(is_unused)) {
            notes.unused(format!("the tolls for `{mode}`, since no class of the trips has that name"));
        }
    }

    /// `periods` are the numbers and hours of the settings' periods.
    pub fn change_by_period(
        &self,
        links: &mut [LinkRow],
        periods: &[(usize, Hours)],
        notes: &mut Notes,
    ) -> Result<()> {
        for link in links {
            for ((uses, tolls), number) in std::mem::take(&mut link.by_period).into_iter().zip(1..) {
                let Some(&(_, hours)) = periods.iter().find(|period| period.0 == number) else {
                    let mut prices = tolls.by_mode.iter().map(|&(_, price)| price).chain(tolls.for_all);
                    if uses.is_some() || prices.any(|price| price.amount > 0.0) {
                        notes.tally(
                            Kind::Unused,
                            "links' tolls and uses for periods that have no trips",
                            link,
                        );
                    }
                    continue;
                };
                let admitted = uses.map(|list| self.uses.admitted(&list, link)).transpose()?;
                let value = Change { admitted, tolls, ..Change::default() };
                link.changes.push(Timed { place: link.place(), hours: vec![hours], value });
            }
        }
        Ok(())
    }

    pub fn read_changes(
        &self,
        mut table: Table,
        links: &mut [LinkRow],
        calendar: &Calendar,
        notes: &mut Notes,
    ) -> Result<()> {
        let ([id], when) = (table.required_columns([&["link_id"]])?, Calendar::columns(&mut table));
        let [_, capacity, lanes, speed, uses] =
            ["link_tod_id", "capacity", "lanes", "free_speed", "allowed_uses"]
                .map(|name| table.column(&[name]));
        let tolls = TollColumns::find(&mut table, &self.uses.modes, "");
        let mut by_id = HashMap::<String, Vec<&mut LinkRow>>::new();
        links.iter_mut().for_each(|link| by_id.entry(link.id.clone()).or_default().push(link));
        table.each_row(|row| {
            let id = row.required_id(id)?;
            let unknown =
                || row.error(format!("there is no link `{id}`"), "correct the link_id, or delete the row");
            let links = by_id.get_mut(id).ok_or_else(unknown)?;
            let value = Change {
                capacity: row.hourly_in(capacity)?,
                lanes: row.amount_in(lanes)?,
                speed: row.speed_in(speed)?,
                admitted: row.text(uses).map(|list| self.uses.admitted(list, row)).transpose()?,
                tolls: tolls.read(row)?,
            };
            let hours = calendar.required_hours(row, when, notes)?;
            for link in links.iter_mut().filter(|_| !hours.is_empty()) {
                link.changes.push(Timed { place: row.place(), hours: hours.clone(), value: value.clone() });
            }
            Ok(())
        })?;
        Ok(())
    }

    /// What a class pays at a time, in the currency of values of time. A change replaces only the columns that it has.
    pub fn price<Change>(
        &self,
        class: &Class,
        usual: &Tolls,
        changes: &[Timed<Change>],
        time: Option<u32>,
        tolls_of: impl Fn(&Change) -> &Tolls,
    ) -> Result<Option<f64>> {
        let money = |price: Price| {
            price.amount * price.is_in_cents.map_or(self.toll_unit, |is| if is { 0.01 } else { 1.0 })
        };
        let by_fit = |fit| {
            let of = |tolls: &Tolls| tolls.of(class, fit, self).map(money).reduce(f64::max);
            holding(changes, time, |change| of(tolls_of(change))).map(|price| price.or(of(usual))).transpose()
        };
        Fit::ALL.into_iter().find_map(by_fit).transpose()
    }

    pub fn bans_by_type(&self, row: &LinkRow) -> impl Iterator<Item = (Hours, Classes)> {
        let own = self.bans_by_type.iter().filter(|(kind, ..)| *kind == row.types[2]);
        own.map(|&(_, classes, hours)| (hours, classes))
    }
}
