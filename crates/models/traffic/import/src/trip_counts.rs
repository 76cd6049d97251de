//! How many of the imported trips a scenario's `start` and `end` take in.

use tidewarp_model::{Scenario, Time};
use tidewarp_traffic::{Network, Settings};

use crate::clones::Clones;
use crate::network::{Imported, open};

/// By the time at which they leave.
#[derive(Default)]
pub struct TripCounts {
    pub before: u64,
    pub within: u64,
    after: u64,
    /// The first and the last departure of those within.
    pub departures: Option<[Time; 2]>,
    /// A day has the trips of its study, however long it goes on.
    is_of_day: bool,
}

impl TripCounts {
    /// `None` unless it is a sound scenario of an imported network.
    pub fn of(scenario: &Scenario) -> Option<Self> {
        let root =
            scenario.root().ok().filter(|_| scenario.model == "traffic" && Imported::accepts(scenario))?;
        if let Some(day) = root.get("day").optional().filter(|_| root.get("loading").optional().is_some()) {
            let study = Some(day.scenario_before()).filter(|study| study.overrides != scenario.overrides)?;
            return Some(Self { is_of_day: true, ..Self::of(&study)? });
        }
        let (file, settings) = (open(&root).ok()?, Settings::read(&root).ok()?);
        let (clones, mut counts) = (Clones::read(&root, &file, &settings).ok()?, Self::default());
        for departure in (0..file.intersections()).flat_map(|origin| clones.departures(&file, origin)) {
            if (settings.start..settings.end).contains(&departure.time) {
                let [first, last] = counts.departures.unwrap_or([departure.time; 2]);
                counts.departures = Some([first.min(departure.time), last.max(departure.time)]);
            }
            *match departure.time {
                time if time < settings.start => &mut counts.before,
                time if time < settings.end => &mut counts.within,
                _ => &mut counts.after,
            } += 1;
        }
        // Where demand responds, a loading has trips of its own.
        counts.within = root.get("loading").get("trips").or(counts.within).integer(0..=u64::MAX).ok()?;
        Some(counts)
    }

    pub fn warnings(&self) -> Vec<String> {
        let all = self.before + self.within + self.after;
        let sides = [
            (self.before, "before `start`", "The roads start empty, without their queues."),
            if self.is_of_day {
                (self.after, "at or after the study's `end`", "Make a study with a later one to have them.")
            } else {
                (self.after, "at or after `end`", "Set a later `end` to have them.")
            },
        ];
        let warning = |(trips, when, advice)| {
            format!(
                "{trips} of the {all} imported trips leave {when}, and are not in these results. {advice}"
            )
        };
        sides.into_iter().filter(|(trips, ..)| *trips > 0).map(warning).collect()
    }
}
