//! How long a leg takes that is not driven, and has no time of its own.

use super::config::Config;
use crate::problem::{Place, Result};

const WALKING: f64 = 3.0 / 3.6;
const CYCLING: f64 = 15.0 / 3.6;
const DETOUR: f64 = 1.3;

#[derive(Clone, Copy)]
pub enum Pace {
    /// Seconds for each metre of the straight line.
    Straight(f64),
    /// So many times as long as a car takes on empty roads.
    LikeACar(f64),
}

/// By the configuration, or else by MATSim's defaults. `None` if neither knows the mode.
pub fn pace(config: &Config, mode: &str) -> Result<Option<Pace>> {
    let set = config.teleporting(mode);
    // Each has had two other names.
    let stated = |name: &str, oldest: &str| -> Result<_> {
        let own = set.map_or(Ok(None), |set| set.number(name))?;
        let value = own
            .or(config.number("routing", &format!("{name}_{mode}"))?)
            .or(config.number("routing", oldest)?);
        match value {
            Some(..=0.0) => Err(Place::whole(&config.path)
                .error(format!("the {name} of `{mode}` is not above 0"), "correct it")),
            value => Ok(value),
        }
    };
    let detour = stated("beelineDistanceFactor", "beelineDistanceFactor")?.unwrap_or(DETOUR);
    let speed = stated("teleportedModeSpeed", &format!("{mode}Speed"))?;
    let factor = stated("teleportedModeFreespeedFactor", &format!("{mode}SpeedFactor"))?;
    let usual = match mode {
        "bike" => Some(Pace::Straight(detour / CYCLING)),
        "pt" => Some(Pace::LikeACar(2.0)),
        "ride" | "car" => Some(Pace::LikeACar(1.0)),
        _ => mode.ends_with("walk").then_some(Pace::Straight(detour / WALKING)),
    };
    Ok(speed.map(|speed| Pace::Straight(detour / speed)).or(factor.map(Pace::LikeACar)).or(usual))
}
