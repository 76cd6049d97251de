//! Units of length, speed and time.

use clap::ValueEnum;
use tidewarp_model::{Time, parse_clock};

pub const HOUR: Time = 3_600_000;
/// No departure is later than this, which keeps times within 32 bits.
pub const LATEST: Time = 1000 * HOUR;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum LengthUnit {
    #[value(aliases = ["m", "metre", "meter", "meters"])]
    Metres,
    #[value(aliases = ["km", "kms", "kilometre", "kilometer", "kilometers"])]
    Kilometres,
    #[value(aliases = ["ft", "foot"])]
    Feet,
    #[value(aliases = ["mi", "mile"])]
    Miles,
}

impl LengthUnit {
    pub fn metres(self) -> f64 {
        match self {
            Self::Metres => 1.0,
            Self::Kilometres => 1000.0,
            Self::Feet => 0.3048,
            Self::Miles => 1609.344,
        }
    }

    pub fn name(self) -> String {
        format!("{self:?}").to_lowercase()
    }

    pub fn is_imperial(self) -> bool {
        matches!(self, Self::Feet | Self::Miles)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum SpeedUnit {
    #[value(aliases = ["kmh", "km/h", "kmph", "km/hr"])]
    Kph,
    #[value(aliases = ["mi/h", "mi/hr"])]
    Mph,
    #[value(alias = "m/s")]
    Mps,
}

impl SpeedUnit {
    pub fn metres_a_second(self) -> f64 {
        match self {
            Self::Kph => LengthUnit::Kilometres.metres() / 3600.0,
            Self::Mph => LengthUnit::Miles.metres() / 3600.0,
            Self::Mps => 1.0,
        }
    }

    pub fn name(self) -> String {
        format!("{self:?}").to_lowercase()
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct TimeUnit {
    pub seconds: f64,
}

impl TimeUnit {
    pub const SECONDS: Self = Self { seconds: 1.0 };
    pub const MINUTES: Self = Self { seconds: 60.0 };
    pub const HOURS: Self = Self { seconds: 3600.0 };
    pub const USUAL: [Self; 3] = [Self::MINUTES, Self::HOURS, Self::SECONDS];

    pub fn named(name: &str) -> Option<Self> {
        match name {
            "s" | "sec" | "second" | "seconds" => Some(Self::SECONDS),
            "min" | "minute" | "minutes" => Some(Self::MINUTES),
            "h" | "hr" | "hour" | "hours" => Some(Self::HOURS),
            _ => None,
        }
    }

    pub fn name(self) -> String {
        let name = ["seconds", "minutes", "hours"].into_iter().find(|name| Self::named(name) == Some(self));
        name.map_or_else(|| format!("units of {} s", self.seconds), String::from)
    }
}

/// Reads `HH:MM`, `HH:MM:SS` or a number of seconds. Fractions of a second are dropped.
pub fn parse_time(text: &str) -> Option<Time> {
    let whole = text.split('.').next()?;
    parse_clock(whole)
        .or_else(|| whole.parse::<Time>().ok()?.checked_mul(1000))
        .filter(|&time| time <= LATEST)
}
