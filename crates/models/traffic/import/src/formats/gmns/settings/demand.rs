//! Which tables hold the demand, and what the settings say of them.

use std::collections::BTreeSet;

use super::{FILES, Record, Settings};
use crate::demand::Period;
use crate::formats::demand_tables::{self, DemandFile};
use crate::formats::gmns::table_named;
use crate::formats::input::{Folder, is_same_file};
use crate::formats::modes::Modes;
use crate::notes::{Notes, file_name};
use crate::options::Options;
use crate::problem::{Errors, Result};

/// A profile of departures has a weight for each such time.
const SLOT_MS: u32 = 300_000;

/// A table of trips by road, and the record that lists it.
type Listing<'a> = (DemandFile, &'a Record);

impl Settings {
    /// The user's tables, or those that the settings list, or else one with a likely name.
    pub fn demand_files(
        &self,
        folder: &Folder,
        modes: &Modes,
        options: &Options,
        notes: &mut Notes,
    ) -> Result<Vec<DemandFile>> {
        let mut listings = Vec::from_iter(
            self.records.iter().filter_map(|it| self.listing(it, folder, modes, options, notes)),
        );
        for (file, record) in &mut listings {
            file.scale = record.amount(&["scale_factor", "loading_scale_factor"])?;
        }
        let mut files = Vec::new();
        if listings.is_empty() || demand_tables::are_chosen(folder, options) {
            let mut usual =
                Vec::from_iter(["demand", "od", "trip"].iter().find_map(|name| table_named(folder, name)));
            let likely =
                |name: &str| name.contains("demand") && name.ends_with(".csv") && !FILES.contains(&name);
            usual.extend(Vec::from_iter(
                folder.named(likely).into_iter().filter(|path| !usual.contains(path)),
            ));
            let of_other_modes = folder.named(|name| {
                self.records.iter().any(|it| {
                    it.file_name() == Some(name) && self.is_driven(it, modes, options) == Some(false)
                })
            });
            usual.retain(|path| !of_other_modes.contains(path));
            files = demand_tables::choose(folder, usual, "demand.csv", options, notes)?;
            files.iter_mut().try_for_each(|file| self.complete(file, &listings, options, notes))?;
        } else {
            self.refuse_unknown_modes(&listings, modes, options)?;
            for (mut file, record) in of_one_tool(listings, modes, options, notes)? {
                file.period = if options.period.is_some() { None } else { self.known_period(&file, record)? };
                if let Some(period) = file.period {
                    let times =
                        file.scale.filter(|&scale| scale != 1.0).map(|scale| format!(", times {scale},"));
                    let (name, times) = (file_name(&file.path), times.unwrap_or_default());
                    notes.remark(format!("by the settings, {name}{times} leaves in {period} (--period)"));
                    file.profile = self
                        .profile(record, period)
                        .filter(|_| options.profile.is_empty())
                        .unwrap_or_default();
                }
                files.push(file);
            }
        }
        let has_profile = self
            .records
            .iter()
            .flat_map(Record::keys)
            .any(|key| key.starts_with("t0") || key.starts_with("t1"));
        if has_profile && files.iter().all(|file| file.profile.is_empty()) {
            notes.unused("in the settings, the profile of departures (--profile)");
        }
        for file in &mut files {
            file.modes.0.extend(modes.0.iter().cloned());
            for (name, period) in self.records.iter().filter_map(|it| it.period_name().zip(it.period())) {
                file.periods.entry(name.into()).or_insert(period);
            }
            for (id, period) in
                self.records.iter().filter_map(|it| it.id("demand_period_id").zip(it.period()))
            {
                file.periods.entry(id.into()).or_insert(period);
            }
        }
        Ok(files)
    }

    /// `--modes` settles it, unless it is only about the modes within the tables.
    fn is_driven(&self, listing: &Record, modes: &Modes, options: &Options) -> Option<bool> {
        let Some(mode) = listing.mode() else { return Some(true) };
        if self.records.iter().any(|it| it.file_name().is_some() && is_chosen(it, modes, options)) {
            return Some(is_chosen(listing, modes, options));
        }
        modes.is_driven(mode)
    }

    fn refuse_unknown_modes(&self, listings: &[Listing], modes: &Modes, options: &Options) -> Result<()> {
        let all =
            Vec::from_iter(BTreeSet::from_iter(listings.iter().filter_map(|(_, it)| it.mode()))).join(",");
        let mut errors = Errors::default();
        for (file, record) in listings.iter().filter(|(_, it)| self.is_driven(it, modes, options).is_none()) {
            let (name, mode) = (file_name(&file.path), record.mode().unwrap_or_default());
            errors.push(record.place.clone().error(
                format!("cannot tell whether the trips of {name}, by the mode `{mode}`, are driven"),
                format!("list all the modes whose trips are vehicles on the road, as in --modes {all}"),
            ));
        }
        errors.finish()
    }

    fn listing<'a>(
        &self,
        record: &'a Record,
        folder: &Folder,
        modes: &Modes,
        options: &Options,
        notes: &mut Notes,
    ) -> Option<Listing<'a>> {
        let name = record.file_name().filter(|_| record.mode().or(record.period_name()).is_some())?;
        if self.is_driven(record, modes, options) == Some(false) {
            notes.unused(format!(
                "the trips of {name} by the mode `{}`, which is no road traffic",
                record.mode()?
            ));
            folder.named(|other| other == name).iter().for_each(|path| notes.mark_read(path));
            return None;
        }
        let as_written =
            record.id("file_name").map(|name| folder.path.join(name)).filter(|path| path.is_file());
        let path = as_written.or(folder.named(|other| other == name).pop());
        let path =
            path.filter(|_| record.get(&["format_type"]).is_none_or(|it| ["column", "matrix"].contains(&it)));
        if path.is_none() {
            notes.unused(format!(
                "{name}, which the settings name, but which is missing or not a table of trips (--demand)"
            ));
        }
        let (period, class) = (self.period_of(record), record.mode().map(String::from));
        let has_mode = is_chosen(record, modes, options);
        Some((
            DemandFile { path: path?, period, class, has_mode, may_have_gaps: true, ..DemandFile::default() },
            record,
        ))
    }

    /// A table must not leave in some other period because the times of its own cannot be read.
    fn known_period(&self, file: &DemandFile, record: &Record) -> Result<Option<Period>> {
        let has_periods = self.records.iter().any(|record| record.get(&["time_period"]).is_some());
        let Some(period) = record.period_name().filter(|_| has_periods && file.period.is_none()) else {
            return Ok(file.period);
        };
        let name = file_name(&file.path);
        let problem =
            format!("{name} is for the period `{period}`, which has no time_period that can be read");
        Err(record
            .place
            .clone()
            .error(problem, "give that period a time_period such as 0600_0900, or give --period"))
    }

    /// Fills in what the settings say of a table that was chosen by other means.
    fn complete(
        &self,
        file: &mut DemandFile,
        listings: &[Listing],
        options: &Options,
        notes: &mut Notes,
    ) -> Result<()> {
        let own =
            Vec::from_iter(listings.iter().filter(|(listed, _)| is_same_file(&listed.path, &file.path)));
        let name = file_name(&file.path);
        let mut scales = own.iter().filter_map(|(listed, _)| listed.scale);
        if let Some(scale) = scales.find(|&scale| scale != 1.0 && file.scale.is_none()) {
            notes.unused(format!("in the settings, the scale_factor of {scale} for {name} (--demand-scale)"));
        }
        file.class = file.class.take().or(own.first().and_then(|(listed, _)| listed.class.clone()));
        if options.period.or(file.period).is_some() {
            return Ok(());
        }
        let periods = own.iter().filter_map(|(listed, record)| self.known_period(listed, record).transpose());
        let mut periods: Vec<Period> = periods.collect::<Result<_>>()?;
        if periods.is_empty() {
            periods = self.periods();
        }
        periods.dedup();
        file.period = periods.first().copied();
        match periods[..] {
            [] => {}
            [only] => notes.remark(format!("by the settings, {name} leaves in {only} (--period)")),
            [..] => file.doubt = Some("the first of the settings' periods"),
        }
        Ok(())
    }

    /// DTALite looks for a key such as `T0705` for each five minutes, and takes 1 where it finds none.
    fn profile(&self, listing: &Record, period: Period) -> Option<Vec<f64>> {
        let number = |record: &Record| record.get(&["departure_time_profile_no"]).map(String::from);
        let wanted = number(listing).or(Some("1".into()));
        let profile = self.records.iter().find(|it| it.file_name().is_none() && number(it) == wanted)?;
        let weight = |slot: u32| {
            let minute = (period.start + slot * SLOT_MS) / 60_000;
            profile.amount(&[&format!("t{:02}{:02}", minute / 60, minute % 60)])
        };
        let weights: Vec<_> = (0..period.length / SLOT_MS).map(weight).collect::<Result<_>>().ok()?;
        weights
            .iter()
            .any(Option::is_some)
            .then(|| weights.iter().map(|weight| weight.unwrap_or(1.0)).collect())
    }
}

fn is_chosen(listing: &Record, modes: &Modes, options: &Options) -> bool {
    listing.mode().is_some_and(|mode| options.modes.iter().any(|name| modes.are_alike(name, mode)))
}

/// Each tool reads only its own settings, so several that list the same demand mean it once.
fn of_one_tool<'a>(
    listings: Vec<Listing<'a>>,
    modes: &Modes,
    options: &Options,
    notes: &mut Notes,
) -> Result<Vec<Listing<'a>>> {
    let by_source = || listings.chunk_by(|(_, one), (_, other)| one.place.path == other.place.path);
    let fullest = by_source().rev().max_by_key(|listings| listings.len()).unwrap_or_default();
    let gist = |(file, record): &Listing| {
        let class = modes.class(record.mode().unwrap_or("car")).map(|it| (it.kind, it.size));
        (
            file.path.clone(),
            file.period.filter(|_| options.period.is_none()),
            file.scale.unwrap_or(1.0),
            class,
        )
    };
    let source = file_name(&fullest[0].1.place.path);
    if let Some((_, record)) =
        listings.iter().find(|other| fullest.iter().all(|own| gist(own) != gist(other)))
    {
        return Err(record.place.clone().error(
            format!("this file and {source} list different tables, periods or modes of demand"),
            "remove the one that you do not mean, or say what the demand is with --demand and --period",
        ));
    }
    if by_source().any(|other| other.len() < fullest.len()) {
        notes.guess(format!(
            "the demand is what {source} lists, although other settings list only some of it (--demand)"
        ));
    }
    Ok(fullest.into())
}
