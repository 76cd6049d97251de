//! Which configuration goes with the plans, and the sample that it says they are.

use std::path::Path;

use super::config::Config;
use crate::formats::Factors;
use crate::formats::input::{is_same_file, plain_name};
use crate::notes::{Notes, file_name};
use crate::problem::{Located, Place, Result};

/// How well a configuration goes with some plans, from the worst to the best.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fit {
    NamesOthers,
    /// It names none, or a file that is not there.
    Unknown,
    NamesThem,
}

impl Config {
    pub fn fit(&self, plans: &Path) -> Fit {
        let is_beside = is_same_file(&self.path.with_file_name(file_name(plans)), plans);
        // A run writes its configuration and its last plans under one prefix.
        let run = |path: &Path| Some(plain_name(path).split_once("output_")?.0.to_owned());
        if is_beside && run(plans).is_some() && run(plans) == run(&self.path) {
            return Fit::NamesThem;
        }
        let Some(named) = self.get("plans", "inputPlansFile") else { return Fit::Unknown };
        let named = self.path.with_file_name("").join(named);
        match named.is_file() {
            true if is_same_file(&named, plans) => Fit::NamesThem,
            true => Fit::NamesOthers,
            false if is_beside && plain_name(&named) == plain_name(plans) => Fit::NamesThem,
            false if share_in(&named).zip(share_in(plans)).is_some_and(|(one, other)| one != other) => {
                Fit::NamesOthers
            }
            false => Fit::Unknown,
        }
    }

    /// A full configuration has factors for every engine, and only those of the one that it runs mean anything.
    fn factor(&self, name: &str) -> Result<Option<f64>> {
        let parameter = match self.engine().as_deref() {
            None => self.parameter("qsim", name).or(self.parameter("simulation", name)),
            Some("queuesimulation") => self.parameter("simulation", name),
            Some(module) => self.parameter(module, name),
        };
        let read = |(text, place): &(String, Place)| {
            text.parse().ok().filter(|factor| Factors::RANGE.contains(factor)).ok_or_else(|| {
                place.error(format!("{name} is `{text}`"), "write a number such as 0.1, or give --sample")
            })
        };
        parameter.map(read).transpose()
    }
}

/// The factors of the configuration that goes with the plans, or else those for the customary `10pct` in their name.
/// `are_alone` says that they are the folder's only plans, so that a configuration can hardly be for others.
pub fn sample(configs: &[Config], plans: &Path, are_alone: bool, notes: &mut Notes) -> Result<Factors> {
    let mut stated = Vec::new();
    let fit = configs.iter().map(|config| config.fit(plans)).fold(Fit::Unknown, Fit::max);
    for config in configs.iter().filter(|config| config.fit(plans) == fit) {
        stated.extend(config.factor("flowCapacityFactor")?.map(|flow| (config, flow)));
    }
    let by_name = share_in(plans);
    let is_theirs = |config: &Config| {
        fit == Fit::NamesThem || (are_alone && config.get("plans", "inputPlansFile").is_none())
    };
    let chosen = stated.first().filter(|&&(config, _)| is_theirs(config) || by_name.is_none());
    let Some(&(config, flow)) = chosen else {
        notes.guess(match by_name {
            Some(share) => format!("by their file's name, the plans are a sample of {share} (--sample)"),
            None => "the plans are taken for the whole population, since nothing says that they are a sample (--sample)".into(),
        });
        return Ok(Factors::for_sample(by_name.unwrap_or(1.0)));
    };
    let doubt = if let Some((other, flow)) = stated.iter().find(|&&(_, other)| other != flow) {
        Some(format!("{} says {flow}", file_name(&other.path)))
    } else if let Some(share) = by_name.filter(|share| (share / flow - 1.0).abs() > 1e-6) {
        Some(format!("their file's name says {share}"))
    } else {
        (!is_theirs(config)).then(|| "it does not name them".into())
    };
    let text = format!("by {}, the plans are a sample of {flow}", file_name(&config.path));
    match doubt {
        Some(doubt) => notes.guess(format!("{text}, although {doubt} (--sample)")),
        None => notes.remark(format!("{text} (--sample)")),
    }
    notes.mark_read(&config.path);
    let storage = config.factor("storageCapacityFactor")?.unwrap_or(1.0);
    if flow >= 1.0 {
        return Ok(Factors { flow, storage });
    }
    if storage != flow {
        notes.remark(format!("storage is scaled like flow, and not by {storage} (network.storage_factor)"));
    }
    Ok(Factors::for_sample(flow))
}

fn share_in(plans: &Path) -> Option<f64> {
    let name = plain_name(plans);
    let digits = name.split_once("pct")?.0.rsplit(|c: char| !c.is_ascii_digit() && c != '.').next()?;
    Some(digits.trim_start_matches('.').parse::<f64>().ok()? / 100.0)
        .filter(|share| Factors::RANGE.contains(share))
}
