//! Classes of vehicles.

use serde::{Deserialize, Serialize};

/// A position in [`Rules::classes`](super::Rules::classes). Where that is empty, every trip is a car of class 0.
pub type ClassId = u8;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Class {
    pub name: String,
    pub kind: VehicleKind,
    /// In cars: how much of a link's capacity and storage one vehicle takes.
    pub size: f64,
    /// Persons in a vehicle.
    pub occupancy: f64,
    /// What a vehicle would pay to save an hour, in the tolls' currency, if the user said.
    pub value_of_time: Option<f64>,
}

/// What a class is to a format that has words of its own for vehicles.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum VehicleKind {
    Car,
    Truck,
    Bus,
}

impl Class {
    pub const SIZES: std::ops::RangeInclusive<f64> = 0.1..=10.0;
    pub const OCCUPANCIES: std::ops::RangeInclusive<f64> = 0.0..=1000.0;
    pub const VALUES_OF_TIME: std::ops::RangeInclusive<f64> = 0.01..=1e9;
    pub const USUAL_VALUE_OF_TIME: f64 = 20.0;

    /// One car in size. Its kind, and a car pool's occupancy, are those that the name suggests.
    pub fn named(name: &str) -> Self {
        let lower = name.to_lowercase();
        let words = Vec::from_iter(lower.split(|letter: char| !letter.is_alphanumeric()));
        let says = |any: &[&str]| any.iter().any(|word| words.contains(word));
        let kind = if lower.contains("truck") || says(&["trk", "hgv", "lorry", "freight", "sut", "mut"]) {
            VehicleKind::Truck
        } else if says(&["bus", "buses", "coach"]) {
            VehicleKind::Bus
        } else {
            VehicleKind::Car
        };
        let pools = [(&["hov3", "hov3p", "sr3", "sr3p"][..], 3.0), (&["hov", "hov2", "sr2", "carpool"], 2.0)];
        let occupancy = pools.iter().find(|(names, _)| says(names)).map_or(1.0, |&(_, persons)| persons);
        Self { name: name.into(), kind, size: 1.0, occupancy, value_of_time: None }
    }

    /// The whole places on a link that a trip's vehicle takes. Their mean over all trips is the class's size.
    #[inline]
    pub fn places(&self, trip: u32) -> u8 {
        // Multiples of the golden ratio spread evenly over any run of trips.
        if self.size == 1.0 {
            1
        } else {
            (self.size + f64::from(trip.wrapping_mul(0x9e37_79b9)) / 4_294_967_296.0) as u8
        }
    }

    pub fn money_an_hour(&self) -> f64 {
        self.value_of_time.unwrap_or(Self::USUAL_VALUE_OF_TIME)
    }
}

/// A set of classes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Classes(pub(crate) u64);

impl Classes {
    pub const MOST: usize = 64;
    pub const ALL: Self = Self(u64::MAX);
    pub const NONE: Self = Self(0);

    #[inline]
    pub fn has(self, class: ClassId) -> bool {
        self.0 >> class & 1 == 1
    }

    pub fn with(self, others: Self) -> Self {
        Self(self.0 | others.0)
    }

    pub fn among(self, others: Self) -> Self {
        Self(self.0 & others.0)
    }

    pub fn include(self, others: Self) -> bool {
        self.among(others) == others
    }

    pub fn count(self) -> u32 {
        self.0.count_ones()
    }

    pub fn without(self, others: Self) -> Self {
        Self(self.0 & !others.0)
    }
}

impl FromIterator<ClassId> for Classes {
    fn from_iter<I: IntoIterator<Item = ClassId>>(classes: I) -> Self {
        Self(classes.into_iter().fold(0, |set, class| set | 1 << class))
    }
}
