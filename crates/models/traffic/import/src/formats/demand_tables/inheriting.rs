//! A table that takes the place of others is read as they were. What it leaves open comes from those that it could stand
//! for, and if they differ in that, it is refused.

use std::path::Path;

use super::columns::Says;
use super::{DemandFile, is_a_list, list, named};
use crate::demand::Period;
use crate::formats::input::plain_name;
use crate::notes::{Notes, file_name};
use crate::problem::{InputError, Place, Result};
use crate::reading::Statement;

/// The table at this path, or those that it lists.
pub fn in_place_of(earlier: &[DemandFile], path: &Path, notes: &mut Notes) -> Result<Vec<DemandFile>> {
    let files = named(path.into(), notes)?;
    let Some(first) = earlier.first() else { return Ok(files) };
    if !is_a_list(path) {
        if earlier.iter().any(|other| other.path != first.path) {
            let draft = Vec::from_iter(earlier.iter().map(DemandFile::listing)).join("\n");
            return Err(Place::whole(path).error(
                "the trips that it is set against are in several files, and nothing says which of them it stands for",
                format!("list all its own in a {}, and give that. Those are:\n\n{draft}", list::NAME),
            ));
        }
        // One file may have been read several times, as for each of its matrices.
        if files[0].has_the_form_of(first) {
            return earlier.iter().map(|other| files[0].completed_from(&[other])).collect();
        }
    }
    let counterparts = Vec::from_iter(files.iter().map(|file| file.counterparts(earlier)));
    if let Some(missed) = earlier.iter().find(|other| !other.is_replaced(earlier, &counterparts)) {
        return Err(Place::whole(path).error(
            "it does not have a table for each of those that it is set against",
            format!(
                "list them all in a {}, even those that do not change, with `scale = 0` for one whose trips all end. One of those is:\n\n{}",
                list::NAME,
                missed.listing()
            ),
        ));
    }
    files.iter().zip(&counterparts).map(|(file, others)| file.completed_from(others)).collect()
}

/// Refuses a table whose rows leave open what the earlier ones differ in, or are not multiplied as theirs were.
pub fn check_rows(file: &DemandFile, says: &Says) -> Result<()> {
    let problem = match file.multipliers.zip(says.multipliers) {
        Some(([true, _], [false, _])) => {
            Some("it lacks the households' sample_rate, which the trips that it is set against had")
        }
        Some(([_, had], [_, has])) if had != has => {
            Some("either it or the trips that it is set against lack the tours' number_of_participants")
        }
        Some(_) if file.has_micro_zones == Some(!says.has_micro_zones) => {
            Some("either it or the trips that it is set against lack the TAZ of each micro-zone")
        }
        Some(_)
            if file.has_micro_zones.is_none() && (says.moves_trips || !says.usual_occupancies.is_empty()) =>
        {
            return Err(Place::whole(&file.path).error(
                "an earlier release imported the study's trips, and gave such a list other zones or occupancies",
                "import them again, and make a new study",
            ));
        }
        _ => None,
    };
    if let Some(problem) = problem {
        let fix = "give both lists the same tables of households, tours and land use beside them, under ActivitySim's names";
        return Err(Place::whole(&file.path).error(problem, fix));
    }
    match file.needs_own {
        [true, _] if !says.class => Err(file.unsettled("class")),
        [_, true] if !says.when => Err(file.unsettled("period")),
        _ => Ok(()),
    }
}

impl DemandFile {
    fn has_the_form_of(&self, other: &Self) -> bool {
        let form = |file: &Self| (file.is_omx(), plain_name(&file.path).ends_with(".tntp"));
        form(self) == form(other)
    }

    /// Whether some table stands for it. No row tells apart those of one class and period, so each of them needs its own.
    fn is_replaced(&self, earlier: &[Self], counterparts: &[Vec<&Self>]) -> bool {
        let key = |it: &Self| (it.implied_class.clone().or(it.class.clone()), it.period);
        let is_a_twin = |other: &Self| key(other) == key(self);
        counterparts.iter().flatten().any(|&other| std::ptr::eq(other, self))
            && counterparts.iter().filter(|own| own.iter().any(|other| is_a_twin(other))).count()
                >= earlier.iter().filter(|other| is_a_twin(other)).count()
    }

    /// Those that it could stand for, by all that it states.
    fn counterparts<'a>(&self, earlier: &'a [Self]) -> Vec<&'a Self> {
        let is_same = |own: &Option<String>, other: &Option<String>| {
            own.as_ref().zip(other.as_ref()).is_some_and(|(own, other)| own.eq_ignore_ascii_case(other))
        };
        let meet = |(one, other): (Period, Period)| {
            one.start < other.start + other.length && other.start < one.start + one.length
        };
        let is_namesake = |other: &Self| file_name(&self.path) == file_name(&other.path);
        let keys = |it: &Self| {
            let Statement { columns, labels, .. } = it.statement.clone();
            (it.matrix.clone(), it.column.clone(), it.period, it.class.clone(), it.scale, columns, labels)
        };
        let signs: [&dyn Fn(&Self) -> bool; 6] = [
            &|other| is_namesake(other) && keys(other) == keys(self),
            &|other| is_same(&self.implied_class, &other.implied_class.clone().or(other.class.clone())),
            &|other| self.period.is_some() && self.period == other.period,
            &|other| self.period.zip(other.period).is_none_or(meet),
            &|other| is_same(&self.matrix, &other.matrix) || is_same(&self.column, &other.column),
            &is_namesake,
        ];
        signs.into_iter().fold(Vec::from_iter(earlier), |left, fits| {
            let fitting = Vec::from_iter(left.iter().copied().filter(|other| fits(other)));
            if fitting.is_empty() { left } else { fitting }
        })
    }

    fn completed_from(&self, others: &[&Self]) -> Result<Self> {
        /// `None` if they differ.
        fn shared<T: PartialEq + Default>(files: &[&DemandFile], of: impl Fn(&DemandFile) -> T) -> Option<T> {
            let first = files.first().map(|file| of(file)).unwrap_or_default();
            files.iter().all(|file| of(file) == first).then_some(first)
        }
        let (mut file, place) = (self.clone(), Place::whole(&self.path));
        if file.scale.is_none() {
            let scale =
                shared(others, |it| it.scale.unwrap_or(1.0)).ok_or_else(|| self.unsettled("scale"))?;
            file.scale = others[0].scale.map(|_| scale);
        }
        if file.implied_class.is_none() {
            let class = shared(others, |it| (it.class.clone(), it.implied_class.clone(), it.figures));
            file.needs_own[0] = class.is_none();
            (file.class, file.implied_class, file.figures) = class.unwrap_or_default();
        }
        if file.period.is_none() {
            let period = shared(others, |it| it.period);
            (file.needs_own[1], file.period) = (period.is_none(), period.flatten());
        }
        // With no profile its trips leave as the study's do, so none need be stated.
        if file.profile.is_empty() && others.iter().all(|it| it.period == file.period) {
            file.profile = shared(others, |it| it.profile.clone()).unwrap_or_default();
        }

        let alike = Vec::from_iter(others.iter().copied().filter(|it| self.has_the_form_of(it)));
        let name = |own: &Option<String>, key, of: fn(&Self) -> Option<String>| match own {
            Some(own) => Ok(Some(own.clone())),
            None => shared(&alike, of).ok_or_else(|| self.unsettled(key)),
        };
        file.matrix = name(&self.matrix, "matrix", |it| it.matrix.clone())?;
        file.lookup = name(&self.lookup, "lookup", |it| it.lookup.clone())?;
        let statement = &mut file.statement;
        if statement.columns.is_empty() {
            file.column = name(&self.column, "column", |it| it.column.clone())?;
            let columns = shared(&alike, |it| it.statement.columns.clone());
            statement.columns = columns.ok_or_else(|| self.unsettled("columns"))?;
            statement.inherits_columns = (!statement.columns.is_empty()).then(|| place.clone());
        }
        if statement.labels.is_empty() {
            let labels = shared(&alike, |it| it.statement.labels.clone());
            statement.labels = labels.ok_or_else(|| self.unsettled("labels"))?;
            statement.inherits_labels = Some(place);
        }

        file.multipliers = shared(others, |it| it.multipliers).flatten();
        file.has_micro_zones = others.iter().find_map(|it| it.has_micro_zones);

        // These are the same for all the tables of one import.
        file.may_have_gaps |= others[0].may_have_gaps;
        file.modes.0.extend(others[0].modes.0.iter().cloned());
        file.periods = others[0].periods.clone().into_iter().chain(file.periods).collect();
        Ok(file)
    }

    fn unsettled(&self, key: &str) -> InputError {
        self.statement.place.clone().unwrap_or(Place::whole(&self.path)).error(
            format!("{} may stand for several tables, which differ in their `{key}`", file_name(&self.path)),
            format!("state its own under its [[table]] in a {}", list::NAME),
        )
    }
}
