//! A project's absolute figures, against the units that the import had to guess.
//!
//! A link that is set to 90 km/h gets faster if its length was read as kilometres, and slower if it was really
//! miles. So such a figure is refused until the user has said what the unit is.

use tidewarp::{ScenarioError, Setting};
use tidewarp_import::{Guess, Unit};

/// The units that a speed or a length is set against, and those that a capacity is.
pub const OF_SPEEDS: &[Unit] = &[Unit::Length, Unit::Speed, Unit::Time];
pub const OF_CAPACITIES: &[Unit] = &[Unit::CapacityPer, Unit::CapacityScale];

/// The guesses of units that a project does not confirm.
pub struct GuessedUnits(Vec<(Unit, String)>);

impl GuessedUnits {
    /// Reads the project's `[confirm]`. Also gives the texts of the guesses that it confirms.
    pub fn read(confirm: &Setting, guesses: Vec<Guess>) -> Result<(Self, Vec<String>), ScenarioError> {
        let (mut open, mut confirmed) = (Vec::new(), Vec::new());
        for unit in Unit::ALL {
            let stated = confirm.get(unit.key()).optional();
            let own = guesses.iter().filter_map(|guess| Some((guess.unit.as_ref()?, &guess.text)));
            let own = Vec::from_iter(own.filter(|((other, _), _)| *other == unit));
            if let Some(setting) = stated.as_ref().filter(|_| own.is_empty()) {
                return Err(setting
                    .error("this study's import did not guess this unit, so there is nothing to confirm; remove the line"));
            }
            for ((_, guessed), text) in own {
                let Some(setting) = &stated else {
                    open.push((unit, text.clone()));
                    continue;
                };
                let name = unit.standard_name(&setting.identifier()?);
                if name != *guessed {
                    return Err(setting.error(format!(
                        "the study was made with {guessed}, so it is wrong if this is right; import again with {} {name}, \
                         and make a new study",
                        unit.option()
                    )));
                }
                confirmed.push(text.clone());
            }
        }
        Ok((Self(open), confirmed))
    }

    /// Refuses a figure that is set against one of these units, if that is a guess. The advice leaves the user to
    /// name the unit, lest the guess be confirmed by copying it.
    pub fn allow(&self, figure: &Setting, units: &[Unit]) -> Result<(), ScenarioError> {
        let open = Vec::from_iter(self.0.iter().filter(|(unit, _)| units.contains(unit)));
        if open.is_empty() {
            return Ok(());
        }
        let guesses = String::from_iter(open.iter().map(|(_, text)| format!("\n  - {text}")));
        let keys = Vec::from_iter(open.iter().map(|(unit, _)| format!("{} = \"...\"", unit.key())));
        Err(figure.error(format!(
            "this is in absolute units, and the import guessed the network's. A wrong guess can reverse the verdict:\
             {guesses}\n  fix: ask the files' source what the units are. Then import again with the options in \
             brackets, or add to the project a table [confirm] with {}. A speed_factor or a capacity_factor needs neither",
            keys.join(" and ")
        )))
    }
}
