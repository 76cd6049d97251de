//! What a client may be told of the runs. The record must come from a read that began after the client asked.

use tidewarp_catalog::{Entry, Item, Place};
use tidewarp_checkpoint::{Address, RunId};
use tidewarp_coordinator::{Census, NoAnswer, Record};

use crate::Agent;

#[derive(Clone, Debug, PartialEq)]
pub struct RunList {
    /// Oldest first.
    pub entries: Vec<Entry>,
    /// Machines that may hold other runs.
    pub unheard: Vec<Address>,
}

impl Agent {
    pub fn published(&self, record: &Record, run: RunId) -> Result<Entry, NoAnswer> {
        let (held, own) = (record.held(run), self.catalog.replica.catalog.get(run));
        match held.as_ref().or(own) {
            _ if self.catalog.is_deleted(run) => Err(NoAnswer::Deleted),
            Some(Item::Deleted(..)) => Err(NoAnswer::Deleted),
            _ if record.census == Census::NotTaken => Err(NoAnswer::CensusUnderWay),
            _ if held.is_none() && !self.has_the_rest(record, own.is_some()) => Err(NoAnswer::CopyBehind),
            Some(Item::Run(entry)) => self.vouch_for(record, entry),
            _ if self.holdings.is_unentered(record, run) => Err(NoAnswer::CensusUnderWay),
            _ => Err(record.explain_absence()),
        }
    }

    /// The term and the incarnation in the record, if this agent takes itself for the coordinator.
    pub fn office(&self) -> Option<(u64, u64)> {
        self.election.coordinator().map(|it| (it.record().term, it.record().incarnation))
    }

    /// Whether it has adopted files that the coordinator may not yet know of.
    pub fn has_untold_adoptions(&self) -> bool {
        self.holdings_told < self.holdings_adopted
    }

    /// The machines that its copy of the catalog knows to have joined, whether or not they have left.
    pub fn guests(&self) -> Vec<Address> {
        let address =
            |it: &Item| if let Item::Guest(guest) = it { Some(guest.address.clone()) } else { None };
        self.catalog.replica.catalog.items().filter_map(address).collect()
    }

    pub fn all_published(&self, record: &Record) -> Result<RunList, NoAnswer> {
        self.page_published(record, None, usize::MAX)
    }

    /// A new record may lack some runs, and a list without them would take back what was said before. So there is no
    /// list until the machines that are up have been heard, and then it names those that are not.
    pub fn page_published(
        &self,
        record: &Record,
        after: Option<Place>,
        limit: usize,
    ) -> Result<RunList, NoAnswer> {
        let unheard = match &record.census {
            Census::Complete => Vec::new(),
            Census::Incomplete { unheard } if !unheard.is_empty() => unheard.clone(),
            _ => return Err(NoAnswer::CensusUnderWay),
        };
        let own = &self.catalog.replica.catalog;
        if !self.has_the_rest(record, !own.is_empty()) {
            return Err(NoAnswer::CopyBehind);
        }
        let all = record.laid_over(own);
        let is_unentered = |run| !all.accounts_for(run) && self.holdings.is_unentered(record, run);
        if self.holdings.lately_changed().any(is_unentered) {
            return Err(NoAnswer::CensusUnderWay);
        }
        let kept = all.entries_after(after).filter(|entry| !own.is_deleted(entry.run())).take(limit);
        Ok(RunList {
            entries: kept.map(|entry| self.vouch_for(record, entry)).collect::<Result<_, _>>()?,
            unheard,
        })
    }

    /// Whether its copy shows what the record leaves out, and nothing that the record is yet to hear of.
    pub(crate) fn has_the_rest(&self, record: &Record, shows_something: bool) -> bool {
        record.is_completed_by(self.catalog.replica.position) || (record.floor == 0 && !shows_something)
    }

    fn vouch_for(&self, record: &Record, entry: &Entry) -> Result<Entry, NoAnswer> {
        let entry = entry.clone().under(record.lineage());
        if self.holdings.is_ahead_of(&entry) { Err(NoAnswer::DiskAhead) } else { Ok(entry) }
    }
}
