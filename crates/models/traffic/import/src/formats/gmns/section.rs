//! The lanes across a road, at one place and time.

use tidewarp_traffic::rules::Classes;

use super::uses::Purpose;

#[derive(Clone, Copy)]
pub struct Lane {
    pub number: i8,
    /// Its place among its link's rows of `lane.csv`.
    pub row: Option<usize>,
    pub purpose: Purpose,
    pub admitted: Classes,
    /// In lanes. It is 0 for one that is not counted, and may be a fraction.
    pub width: f64,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Side {
    Left,
    Right,
}

/// The *general* lanes are those for all of a link's traffic, or else the most that are for the same classes.
/// Every other lane for motor vehicles is *reserved*.
#[derive(Clone)]
pub struct Section {
    pub lanes: Vec<Lane>,
    /// The classes that the link admits.
    traffic: Classes,
}

impl Lane {
    pub fn for_all(number: i8, width: f64) -> Self {
        Self { number, row: None, purpose: Purpose::Traffic, admitted: Classes::ALL, width }
    }

    pub fn is_for_motors(&self) -> bool {
        self.purpose > Purpose::NoTraffic
    }
}

impl Section {
    pub fn new(lanes: Vec<Lane>, traffic: Classes) -> Self {
        Self { lanes, traffic }
    }

    pub fn width(&self, is_meant: impl Fn(&Lane) -> bool) -> f64 {
        self.lanes.iter().filter(|lane| is_meant(lane)).map(|lane| lane.width).sum()
    }

    pub fn motors(&self) -> f64 {
        self.width(Lane::is_for_motors)
    }

    pub fn general(&self) -> f64 {
        self.width(self.is_general())
    }

    pub fn reserved(&self) -> f64 {
        self.motors() - self.general()
    }

    pub fn is_like(&self, other: &Self) -> bool {
        self.motors() == other.motors() && self.groups(self.traffic) == other.groups(self.traffic)
    }

    /// How many lanes there are for each set of these classes, with the largest sets first.
    pub fn groups(&self, among: Classes) -> Vec<(Classes, f64)> {
        let mut groups = Vec::<(Classes, f64)>::new();
        for lane in self.lanes.iter().filter(|lane| lane.purpose >= Purpose::Buses && lane.width > 0.0) {
            match groups.iter_mut().find(|(classes, _)| *classes == lane.admitted.among(among)) {
                Some((_, width)) => *width += lane.width,
                None => groups.push((lane.admitted.among(among), lane.width)),
            }
        }
        groups.sort_by_key(|(classes, _)| std::cmp::Reverse(classes.count()));
        groups
    }

    pub fn is_general(&self) -> impl Fn(&Lane) -> bool + use<> {
        let traffic = self.traffic;
        let rank = |&(classes, width): &(Classes, f64)| {
            (classes == traffic, classes != Classes::NONE, width.to_bits(), classes.count())
        };
        let general = self.groups(traffic).into_iter().max_by_key(rank).map(|(classes, _)| classes);
        move |lane| lane.purpose >= Purpose::Buses && Some(lane.admitted.among(traffic)) == general
    }

    pub fn set_general(&mut self, width: f64) {
        let (more, is_general) = (width - self.general(), self.is_general());
        match self.lanes.iter_mut().find(|lane| is_general(lane) && lane.width > 0.0) {
            _ if more <= 0.0 => self.take_away(-more, Side::Right, is_general),
            Some(lane) => lane.width += more,
            None => self.lanes.push(Lane::for_all(i8::MAX, more)),
        }
    }

    pub fn take_away(&mut self, mut width: f64, side: Side, is_meant: impl Fn(&Lane) -> bool) {
        self.lanes.sort_by_key(|lane| if side == Side::Left { lane.number } else { !lane.number });
        for lane in self.lanes.iter_mut().filter(|lane| lane.is_for_motors() && is_meant(lane)) {
            let taken = width.min(lane.width);
            (lane.width, width) = (lane.width - taken, width - taken);
        }
    }

    /// Lets those of these classes that have no lane use the general ones, of which there are at least `least` then.
    pub fn open_to(&mut self, classes: Classes, least: f64) {
        let left_out = self.groups(classes).iter().fold(classes, |left, &(own, _)| left.without(own));
        if left_out != Classes::NONE && self.general() == 0.0 {
            self.lanes.retain(|lane| !lane.is_for_motors());
            self.set_general(least);
        }
        let is_general = self.is_general();
        for lane in self.lanes.iter_mut().filter(|lane| is_general(lane)) {
            lane.admitted = lane.admitted.with(left_out);
        }
    }
}
