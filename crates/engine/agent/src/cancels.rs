//! What a command's ticket is made from.

use tidewarp_catalog::{Date, Decisions, Item};
use tidewarp_checkpoint::RunId;
use tidewarp_coordinator::{Census, NoAnswer, Record};

use crate::Agent;

impl Agent {
    /// Those that the record knows of.
    pub fn decisions(&self, record: &Record, run: RunId) -> Result<Decisions, NoAnswer> {
        let (held, own) = (record.held(run), self.catalog.replica.catalog.get(run));
        match held.as_ref().or(own) {
            _ if record.census == Census::NotTaken => Err(NoAnswer::CensusUnderWay),
            _ if held.is_none() && !self.has_the_rest(record, own.is_some()) => Err(NoAnswer::CopyBehind),
            item => Ok(item.and_then(Item::decisions).cloned().unwrap_or_default()),
        }
    }

    /// The latest that it has heard of the register reaching.
    pub fn date(&self) -> Date {
        self.catalog.replica.position.map_or(Date::default(), |it| Date::new(it.lineage, it.revision))
    }
}
