//! A figure that changes at a few moments of the day.

use tidewarp_model::Time;

/// Each value with the moment from which it holds. The first holds from 0, and no two in a row are equal.
#[derive(Clone, Debug)]
pub struct Timeline<Value>(Vec<(Time, Value)>);

impl<Value: PartialEq> Timeline<Value> {
    /// `changes` has every moment at which the value may change, in any order.
    pub fn new(changes: impl IntoIterator<Item = Time>, at: impl Fn(Time) -> Value) -> Self {
        let moments = std::collections::BTreeSet::from_iter(changes.into_iter().chain([0]));
        let moments = moments.into_iter().filter(|&time| time < super::Hours::ALWAYS.to.into());
        let mut spells = Vec::from_iter(moments.map(|time| (time, at(time))));
        spells.dedup_by(|later, earlier| later.1 == earlier.1);
        Self(spells)
    }

    #[inline]
    fn position(&self, time: Time) -> usize {
        self.0[1..].partition_point(|&(from, _)| from <= time)
    }

    #[inline]
    pub fn at(&self, time: Time) -> &Value {
        &self.0[self.position(time)].1
    }

    /// When the value that holds at `time` began to.
    pub fn since(&self, time: Time) -> Time {
        self.0[self.position(time)].0
    }

    /// When it ceases to.
    pub fn until(&self, time: Time) -> Time {
        self.0.get(self.position(time) + 1).map_or(Time::MAX, |&(from, _)| from)
    }

    pub fn changes(&self) -> impl Iterator<Item = Time> {
        self.0.iter().map(|&(from, _)| from)
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.0)
    }
}
