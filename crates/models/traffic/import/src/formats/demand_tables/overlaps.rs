//! Classes of one table that count the same trips: subtotals, and forecasts for different years. It makes no difference
//! whether they are rows or columns.

use std::collections::BTreeSet;

use crate::formats::modes::{Meaning, Modes, covers, is_of_traffic, words_of};
use crate::formats::table::is_total;
use crate::notes::{Notes, file_name};
use crate::od_table::{Agreement, OdTable};
use crate::problem::{Located, Place, Result};

/// Such as `Total auto` or `All motor vehicles`, but neither `All other` nor `All Saints`.
pub fn names_a_sum(name: &str) -> bool {
    let name = name.to_lowercase();
    words_of(&name).any(|word| word != "all" && is_total(word))
        || (words_of(&name).any(|word| word == "all")
            && words_of(&name).all(|word| word != "other" && is_of_traffic(word)))
}

/// Whether the vehicles of `part` may be among those of `whole`. A class whose name means nothing is of cars.
pub fn may_include(whole: Option<Meaning>, part: Option<Meaning>) -> bool {
    use Meaning::{Buses, Cars, MotorTraffic, NoTraffic, Pools, Trucks};
    match whole {
        None | Some(MotorTraffic) => true,
        Some(Cars) => !matches!(part, Some(MotorTraffic | Trucks | Buses | NoTraffic)),
        Some(Pools(_)) => matches!(part, Some(Pools(_))),
        _ => whole == part,
    }
}

/// Whether no vehicle is of both kinds.
fn are_apart(one: Option<Meaning>, other: Option<Meaning>) -> bool {
    use Meaning::{Cars, LoneDrivers, Pools, Trucks};
    [one.zip(other), other.zip(one)]
        .iter()
        .any(|pair| matches!(pair, Some((Trucks, Cars | LoneDrivers | Pools(_)) | (LoneDrivers, Pools(_)))))
}

pub fn refuse_years(trips: &OdTable, at: &Place) -> Result<()> {
    let year = |name: &str| {
        name.split(|c: char| !c.is_ascii_digit())
            .filter_map(|it| it.parse().ok())
            .find(|it| (1950..2200).contains(it))
    };
    let years = BTreeSet::<u32>::from_iter(trips.totals().iter().filter_map(|(_, name, _)| year(name)));
    match Vec::from_iter(years)[..] {
        [one, other, ..] => Err(at.error(
            format!("it has trips for {one} and for {other}, which would be added up"),
            "keep one year's, or name its `column` in demand.toml",
        )),
        _ => Ok(()),
    }
}

/// A class is a subtotal if its figures show that. One that is called so, and whose figures do not, is refused.
pub fn drop_subtotals(trips: &mut OdTable, modes: &Modes, at: &Place, notes: &mut Notes) -> Result<()> {
    let mut totals = trips.totals();
    totals.sort_by(|one, other| one.2.total_cmp(&other.2));
    for (class, name, total) in
        totals.clone().into_iter().filter_map(|(class, name, total)| Some((class?, name, total)))
    {
        let (meaning, is_called_so) = (modes.meaning(&name), names_a_sum(&name));
        let meaning_of =
            |class: Option<_>, name: &str| class.map_or(Some(Meaning::NoTraffic), |_| modes.meaning(name));
        let mut is_in_doubt = false;
        // A sum may leave out those who do not drive, or taxis and vans.
        for left_out in [None, Some(Meaning::NoTraffic), Some(Meaning::SomeCars)] {
            let parts = totals.iter().filter(|(other, part, _)| {
                let own = meaning_of(*other, part);
                *other != Some(class)
                    && (is_called_so || covers(&name, part))
                    && may_include(meaning, own)
                    && (own.is_none() || own != left_out)
            });
            // Cars are never just vans and taxis, and are just car pools only if they are called a sum.
            let is_beside_cars = |own| {
                own == Some(Meaning::SomeCars) || (!is_called_so && matches!(own, Some(Meaning::Pools(_))))
            };
            if meaning == Some(Meaning::Cars)
                && parts.clone().all(|part| is_beside_cars(meaning_of(part.0, &part.1)))
            {
                continue;
            }
            let (parts, sums): (Vec<_>, Vec<f64>) = parts.map(|part| (part.0, part.2)).unzip();
            let driven = parts.iter().flatten().count();
            let adds_up = meaning.is_some()
                && driven > 1
                && ((sums.iter().sum::<f64>() - total).abs() <= 0.002 * total
                    || trips.adds_up_beside(class, &parts));
            if driven == 0 || !(is_called_so || adds_up) {
                continue;
            }
            match trips.compare(class, &parts) {
                Agreement { equal: 1.., unequal: 0, alone }
                    if is_called_so || alone == 0 || trips.adds_up_beside(class, &parts) =>
                {
                    trips.drop_sum(class, &parts);
                    totals.retain(|other| other.0 != Some(class) || alone > 0);
                    let text =
                        format!("`{name}` of {}, which only adds up other trips there", file_name(&at.path));
                    if is_called_so {
                        notes.remark(format!("passed over: {text}"))
                    } else {
                        notes.unused(text)
                    }
                    is_in_doubt = false;
                    break;
                }
                Agreement { unequal, .. } => is_in_doubt |= is_called_so && unequal > 0,
            }
        }
        if is_in_doubt {
            let problem =
                format!("`{name}` seems to be a total of other trips in the table, but is not their sum");
            return Err(at.error(
                problem,
                "delete it, or keep only the trips that the others lack, under a name of their own",
            ));
        }
    }
    Ok(())
}

/// What the trips that make no vehicles are called together. A column of trips by bus is among them.
const NOT_DRIVEN: &str = "not driven";
/// Every choice among so many classes is tried as the parts of another.
const MOST_PARTS: usize = 12;
/// These may describe a whole kind of vehicles, as in `private cars`.
const EPITHETS: [&str; 4] = ["private", "commercial", "shared", "ride"];

/// Whatever it is called, a class is a subtotal if it is the sum of others in each of its rows while their shares vary.
/// Fixed shares prove nothing, so there the names decide, and the doubt is told.
pub fn drop_unnamed_sums(trips: &mut OdTable, modes: &Modes, at: &Place, notes: &mut Notes) {
    let mut totals = trips.totals();
    totals.iter_mut().filter(|it| it.0.is_none()).for_each(|it| it.1 = NOT_DRIVEN.into());
    totals.sort_by(|one, other| one.2.total_cmp(&other.2));
    if totals.len() < 3 {
        return;
    }
    let classes = Vec::from_iter(totals.iter().map(|it| it.0));
    let (columns, mut dropped) = (trips.by_class(&classes), Vec::new());
    for (whole, (class, name, total)) in totals.iter().enumerate() {
        let beside = Vec::from_iter((0..totals.len()).map(|part| columns.total_beside(whole, part)));
        let smaller = (0..totals.len()).filter(|&part| {
            !dropped.contains(&part)
                && 0.0 < beside[part]
                && beside[part] < beside[whole]
                && columns.may_hold(whole, part)
        });
        let smaller = Vec::from_iter(smaller.rev().take(MOST_PARTS));
        let choices = (0..1_u32 << smaller.len()).map(|bits| {
            Vec::from_iter((0..smaller.len()).filter(|at| bits >> at & 1 == 1).map(|at| smaller[at]))
        });
        let sums = Vec::from_iter(choices.filter(|parts| {
            (parts.iter().map(|&part| beside[part]).sum::<f64>() - total).abs() <= 0.02 * total
                && columns.add_up(whole, parts)
        }));
        let names = |parts: &[usize]| Vec::from_iter(parts.iter().map(|&part| totals[part].1.as_str()));
        let says = |parts: &[usize]| {
            format!(
                "`{name}` of {}, which equals `{}` in every row that has it",
                file_name(&at.path),
                names(parts).join("` + `")
            )
        };
        let may_be_chance = |parts: &[usize]| {
            let mixes_kinds =
                names(parts).iter().any(|part| are_apart(modes.meaning(name), modes.meaning(part)));
            columns.has_few_rows(whole) && (mixes_kinds || columns.is_rare(whole, parts))
        };
        let proven = sums.iter().find(|parts| {
            (columns.shares_vary(whole, parts) && !may_be_chance(parts))
                || stands_for(name, &names(parts), modes)
        });
        if let Some((parts, class)) = proven.zip(*class) {
            trips.drop_sum(class, &[Some(class)]);
            notes.unused(says(parts));
            dropped.push(whole);
            continue;
        }
        // Some rows may have only the subtotal, and those keep it.
        let named = (0..totals.len()).filter(|&part| {
            part != whole && !dropped.contains(&part) && stands_for(name, &names(&[part]), modes)
        });
        let named = Vec::from_iter(named.map(|part| classes[part]));
        if let Some(class) = class.filter(|&class| named.len() > 1 && trips.adds_up_beside(class, &named)) {
            trips.drop_sum(class, &named);
            notes.unused(format!("`{name}` of {}, where it only adds up other trips", file_name(&at.path)));
        } else if let Some(parts) = sums.first().filter(|_| class.is_some()) {
            notes.guess(format!(
                "{}, is taken for further trips (delete it if it is their subtotal)",
                says(parts)
            ));
        }
    }
}

/// Where `hov3` has only zeros, `hov` equals `hov2`. `with_zeros` are the classes that have any.
pub fn drop_sums_of_one_part(
    trips: &mut OdTable,
    with_zeros: &BTreeSet<String>,
    modes: &Modes,
    at: &Place,
    notes: &mut Notes,
) {
    let (totals, mut dropped) = (trips.totals(), Vec::new());
    let empty = with_zeros.iter().filter(|name| totals.iter().all(|it| !modes.are_alike(&it.1, name)));
    let empty = Vec::from_iter(empty.map(|name| name.to_lowercase()));
    for (whole, part) in totals.iter().flat_map(|whole| totals.iter().map(move |part| (whole, part))) {
        let Some(class) = whole.0.filter(|_| whole.0 != part.0 && whole.2 == part.2) else { continue };
        let [name, parts_name] = [whole, part].map(|it| it.1.to_lowercase());
        let agree = || {
            let columns = trips.by_class(&[whole.0, part.0]);
            columns.agree(0, &[1]) && columns.agree(1, &[0])
        };
        if part.0.is_some()
            && !dropped.contains(&part.0)
            && empty.iter().any(|other| stands_for(&name, &[&parts_name, other], modes))
            && agree()
        {
            trips.drop_sum(class, &[whole.0]);
            dropped.push(whole.0);
            notes.unused(format!(
                "`{}` of {}, which equals `{}` in every row",
                whole.1,
                file_name(&at.path),
                part.1
            ));
        }
    }
}

fn stands_for(whole: &str, parts: &[&str], modes: &Modes) -> bool {
    use Meaning::{Buses, Cars, Pools, SomeCars, Trucks};
    let (own, meanings) = (modes.meaning(whole), Vec::from_iter(parts.iter().map(|it| modes.meaning(it))));
    let plain = Vec::from_iter(words_of(whole).filter(|word| !EPITHETS.contains(word))).join("_");
    if plain == "heavy" || plain.starts_with("heavy_veh") {
        let mut others = parts.iter().zip(meanings).filter(|it| it.1 != Some(Trucks)).peekable();
        return others.peek().is_some() && others.all(|(&part, it)| part == NOT_DRIVEN || it == Some(Buses));
    }
    // `private_cars` may stand beside `company_cars`, car pools and taxis.
    let are_beside =
        own == Some(Cars) && meanings.iter().all(|it| matches!(it, Some(Cars | SomeCars | Pools(_))));
    own.is_some()
        && !are_beside
        && parts.iter().zip(meanings).all(|(part, it)| may_include(own, it) && covers(&plain, part))
}
