//! How many events a worker has sent to each other one by work that is not yet committed.
//!
//! Those events fill the receiver's memory, but only the sender can take them back. So it is the sender that must count them.

use tidewarp_model::{Time, WorkerId};

#[derive(Default)]
pub struct Outstanding {
    /// By receiver.
    accounts: Vec<Account>,
    most: usize,
}

struct Account {
    weight: usize,
    /// Events less anti-messages, with those that are still in the outbox.
    events: usize,
    /// The latest send time in each batch that has left, and its events.
    batches: Vec<(Time, usize)>,
    /// The sum of those.
    in_batches: usize,
}

impl Outstanding {
    pub fn weigh(&mut self, weights: &[usize]) {
        self.accounts.resize_with(self.accounts.len().max(weights.len()), Account::new);
        self.accounts.iter_mut().zip(weights).for_each(|(account, &weight)| account.weight = weight);
    }

    /// For any one receiver, times its weight.
    pub fn most(&self) -> usize {
        self.most
    }

    #[inline]
    pub fn count(&mut self, to: WorkerId, is_anti: bool) {
        if self.accounts.len() <= to as usize {
            self.accounts.resize_with(to as usize + 1, Account::new);
        }
        let Account { events, weight, .. } = &mut self.accounts[to as usize];
        *events = events.saturating_add_signed(if is_anti { -1 } else { 1 });
        self.most = self.most.max(*events * *weight);
    }

    /// The receiver's outbox has left, with nothing in it that was sent after `latest`.
    pub fn note_batch(&mut self, to: WorkerId, latest: Time) {
        let account = &mut self.accounts[to as usize];
        account.write_off_cancelled();
        if account.events > account.in_batches {
            account.batches.push((latest, account.events - account.in_batches));
            account.in_batches = account.events;
        }
    }

    /// Forgets what was sent before `gvt`. No work after `latest` still stands.
    pub fn settle(&mut self, gvt: Time, latest: Time) {
        for account in &mut self.accounts {
            account.write_off_cancelled();
            account.batches.iter_mut().for_each(|(time, _)| *time = latest.min(*time));
            let committed = account.batches.extract_if(.., |(time, _)| *time < gvt);
            let events: usize = committed.map(|(_, events)| events).sum();
            account.events -= events;
            account.in_batches -= events;
        }
        self.most = self.accounts.iter().map(|account| account.events * account.weight).max().unwrap_or(0);
    }
}

impl Account {
    fn new() -> Self {
        Self { weight: 1, events: 0, batches: Vec::new(), in_batches: 0 }
    }

    /// It is the newest work that is undone, as a rule.
    fn write_off_cancelled(&mut self) {
        while self.in_batches > self.events
            && let Some((time, events)) = self.batches.pop()
        {
            let cancelled = events.min(self.in_batches - self.events);
            self.in_batches -= cancelled;
            self.batches.extend((events > cancelled).then_some((time, events - cancelled)));
        }
    }
}
