//! Which generation a list of hosts serves, and which folders are its own. These are pure functions of what disks hold.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tidewarp_catalog::Decisions;
use tidewarp_checkpoint::{Address, HistoryId, Lineup, RunId};
use tidewarp_model::Time;

use super::{Descent, Loan};

/// One folder that has a label.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Tenant {
    pub descent: Descent,
    /// Whether it shows any run, kept or deleted.
    pub has_history: bool,
    /// Whether an operator has had it adopt runs, and so called it another cluster than theirs.
    pub has_adopted: bool,
    /// Among its disk's folders, a higher one has been served later.
    #[serde(default)]
    pub turn: u32,
    /// The first hosts of its latest generation. Earlier releases noted none.
    pub hosts: Vec<Address>,
    /// Whether its agent serves it, with the word of most of the first hosts.
    pub is_confirmed: bool,
    /// Whether its agent serves it, and has ruled out a later generation.
    #[serde(default)]
    pub is_vouched_for: bool,
}

impl Tenant {
    pub(crate) fn empty(descent: Descent) -> Self {
        Self {
            descent,
            has_history: false,
            has_adopted: false,
            turn: 0,
            hosts: Vec::new(),
            is_confirmed: false,
            is_vouched_for: false,
        }
    }

    pub(crate) fn is_interim(&self, lineup: Lineup) -> bool {
        !self.has_adopted && self.descent == Descent::interim(lineup)
    }

    /// An agent with an empty disk makes such a folder before it has heard anyone.
    fn is_blank(&self, lineup: Lineup) -> bool {
        !self.has_history && self.descent == Descent::first(lineup)
    }

    /// The next generation. If it has most of this one's first hosts, this one cannot be going on elsewhere.
    pub(crate) fn heir(&self, lineup: Lineup, first_hosts: &[Address]) -> Descent {
        self.descent.then(lineup, self.is_mostly_among(first_hosts))
    }

    pub(crate) fn is_mostly_among(&self, first_hosts: &[Address]) -> bool {
        2 * self.hosts.iter().filter(|host| first_hosts.contains(host)).count() > self.hosts.len()
    }

    pub(super) fn is_any_interim(&self) -> bool {
        !self.has_adopted && self.descent.is_interim()
    }

    /// Whether it took runs while most of these hosts waited for one that never came.
    pub(crate) fn was_interim_of(&self, first_hosts: &[Address]) -> bool {
        let shared = self.hosts.iter().filter(|host| first_hosts.contains(host)).count();
        // The other half are no majority, so it cannot be going on among them.
        let is_half = 2 * shared == self.hosts.len() && 2 * shared > first_hosts.len();
        self.is_any_interim() && (is_half || self.is_mostly_among(first_hosts))
    }

    /// Whether it is part of that generation, whatever either has deleted.
    pub(crate) fn belongs_to(&self, served: &Descent, lineup: Lineup) -> bool {
        let own = &self.descent;
        own.latest.id == served.latest.id
            || self.is_blank(lineup)
            || served.continues(own)
            || (own.continues(served) && lineup.has(own.latest.id))
    }

    /// Whether it may be part of that generation, or else of a cluster that has been running apart.
    pub(crate) fn is_akin_to(&self, served: &Descent, lineup: Lineup) -> bool {
        served.follows(&self.descent) || lineup.has(self.descent.latest.id)
    }

    /// A run that one side has deleted and the other may mean to keep. A folder that is akin joins if there is none.
    pub(crate) fn dispute(&self, own: &UsedIds, served: &Descent, theirs: &UsedIds) -> Option<RunId> {
        let is_under_own_hosts = self.descent.latest.id.shares_hosts_with(served.latest.id);
        // An earlier release did not hand a deletion on, so nothing would carry it out on a disk that has missed it.
        let is_disputed = |run: &RunId| {
            (is_under_own_hosts && theirs.deleted.contains(run))
                || (served.was_formerly(&self.descent) && theirs.retired.contains(run))
        };
        own.living().find(is_disputed).or_else(|| theirs.living().find(|run| own.deleted.contains(run)))
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct UsedIds {
    /// Those with an entry or a manifest.
    pub held: BTreeSet<RunId>,
    pub deleted: BTreeSet<RunId>,
    /// Those that the cluster's forebears had deleted.
    pub retired: BTreeSet<RunId>,
    /// Of those with an entry.
    #[serde(default)]
    pub work: BTreeMap<RunId, Work>,
    /// Likewise.
    #[serde(default)]
    pub histories: BTreeSet<HistoryId>,
    #[serde(default)]
    pub finished: BTreeSet<RunId>,
}

/// What has been done to a run. Its outcome and stamps are left out, since the mere absence of machines changes them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Work {
    pub gvt: Time,
    pub cancels: Decisions,
}

impl Work {
    fn add(&mut self, other: &Self) {
        self.gvt = self.gvt.max(other.gvt);
        self.cancels.merge(&other.cancels);
    }

    fn has_news_for(&self, other: &Self) -> bool {
        let mut both = other.clone();
        both.add(self);
        both != *other
    }
}

impl UsedIds {
    pub(crate) fn add(&mut self, other: &Self) {
        self.held.extend(&other.held);
        self.deleted.extend(&other.deleted);
        self.retired.extend(&other.retired);
        self.histories.extend(&other.histories);
        self.finished.extend(&other.finished);
        other.work.iter().for_each(|(&run, work)| self.work.entry(run).or_default().add(work));
    }

    fn has_news_for(&self, other: &Self) -> bool {
        let mut kept = self.work.iter().filter(|(run, _)| !other.deleted.contains(run));
        !self.deleted.is_subset(&other.deleted)
            || !self.held.is_subset(&(&other.held | &other.deleted))
            || kept.any(|(run, work)| work.has_news_for(other.work.get(run).unwrap_or(&Work::default())))
    }

    /// What a folder with these ids lends to a cluster with those: the runs that neither has ever deleted.
    /// One that the cluster has not finished must be adopted, or any later parts would pass for the cluster's and get no copies.
    pub(crate) fn loans_to(&self, theirs: &Self, suffix: &str) -> Vec<Loan> {
        let gone = [&self.deleted, &self.retired, &theirs.deleted, &theirs.retired];
        let shared = theirs.histories.iter().filter(|it| gone.iter().all(|ids| !ids.contains(&it.run)));
        let lend = |&history: &HistoryId| {
            let both = self.work.get(&history.run).zip(theirs.work.get(&history.run));
            let with_manifests = both.is_none_or(|(own, theirs)| !own.has_news_for(theirs));
            Loan { suffix: suffix.into(), history, with_manifests }
        };
        // The cluster stops a finished run once it has missed pieces for long enough, but keeps its GVT.
        let has_ended = |run: &RunId| {
            let gvt = |ids: &Self| ids.work.get(run).map(|it| it.gvt);
            theirs.finished.contains(run) || (self.finished.contains(run) && gvt(self) == gvt(theirs))
        };
        shared.filter(|it| has_ended(&it.run)).map(lend).collect()
    }

    pub(crate) fn living(&self) -> impl Iterator<Item = RunId> {
        self.held.difference(&self.deleted).copied()
    }
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Verdict {
    Serve(Descent),
    /// The hosts have changed, and one of them that has such a folder is to begin its next generation.
    Succeed(Tenant),
    /// The hosts are back from an offshoot that half of them made of this generation. See [`Verdict::break_tie`].
    Tie(Descent, Tenant),
    /// A host that is unheard may decide it.
    Wait,
}

impl Verdict {
    /// `hosts` has the folders of each of the first hosts that is heard. `elsewhere` are some of other machines.
    pub(crate) fn of(lineup: Lineup, hosts: &[Option<Vec<Tenant>>], elsewhere: &[Tenant]) -> Self {
        let tells = |it: &&Tenant| !it.is_blank(lineup) && !it.is_interim(lineup);
        let is_present = |it: &Tenant| lineup.has(it.descent.latest.id);
        let heard = Vec::from_iter(hosts.iter().flatten().map(|it| Vec::from_iter(it.iter().filter(tells))));
        let (unheard, is_most) = (hosts.len() - heard.len(), |count| 2 * count > hosts.len());
        let witnesses = elsewhere.iter().filter(tells).filter(|it| is_present(it));
        let all = without(heard.iter().flatten().copied().chain(witnesses).collect(), Descent::continues);
        let (present, mut rivals): (Vec<_>, Vec<_>) = all.into_iter().partition(|it| is_present(it));

        let holds = |folders: &[&Tenant], of: &Tenant| {
            folders
                .iter()
                .any(|it| it.descent.latest.id == of.descent.latest.id || of.descent.continues(&it.descent))
        };
        let incumbent = without(present, Descent::follows).into_iter().max_by_key(|it| {
            let (holders, latest) =
                (heard.iter().filter(|folders| holds(folders, it)).count(), it.descent.latest);
            (holders > 0, latest.number > 0, holders, latest, it.descent.ancestors().count())
        });
        let is_confirmed = |of: &Tenant| {
            heard.iter().flatten().any(|it| it.is_confirmed && it.descent.latest.id == of.descent.latest.id)
        };
        let backers = |rival: &Tenant| {
            let is_loyal = |folders: &[&Tenant]| incumbent.is_some_and(|it| holds(folders, it));
            // An earlier release gave a cluster a new id with its hosts. A disk of the old id is its own, unless most are.
            let is_left_behind = |old: &&Tenant| {
                rival.descent.was_formerly(&old.descent)
                    && !is_most(heard.iter().filter(|folders| holds(folders, old)).count())
            };
            // Where a cluster has been before, an empty disk is one of its own.
            let backs = |folders: &&Vec<&Tenant>| {
                (holds(folders, rival) && !is_loyal(folders))
                    || (folders.is_empty() && rival.descent.has_had(lineup))
                    || (incumbent.is_none() && folders.iter().any(is_left_behind))
            };
            heard.iter().filter(backs).count()
        };
        rivals.retain(|rival| {
            let overrules =
                |it: &Tenant| rival.descent.follows(&it.descent) && !(it.is_confirmed && unheard > 0);
            let at_most = backers(rival) + unheard;
            // The other half is no majority either, and must not undo its work just by being older.
            let is_tied = 2 * at_most == hosts.len()
                && rival.descent.ancestors().any(|it| lineup.has(it))
                && incumbent.is_none_or(|it| !is_confirmed(it));
            at_most > unheard && (is_most(at_most) || is_tied) && incumbent.is_none_or(overrules)
        });
        // A mistyped list of hosts leaves folders too, but no history.
        let has_runs_at_stake = rivals.iter().any(|it| it.has_history);
        rivals.retain(|it| it.has_history == has_runs_at_stake);
        let are_all_interim = rivals.iter().all(|it| it.is_any_interim());
        rivals.retain(|it| are_all_interim || !it.is_any_interim());
        let rivals = without(rivals, Descent::follows);
        // Of clusters that share most of the disks, the hosts are those of the one that they served last.
        let has_succeeded = |later: &Tenant, earlier: &Tenant| {
            let turn = |folders: &[&Tenant], of| {
                folders.iter().filter(|it| holds(&[it], of)).map(|it| it.turn).max()
            };
            let orders = heard.iter().filter_map(|it| Some(turn(it, later)?.cmp(&turn(it, earlier)?) as i32));
            orders.sum::<i32>() > 0
        };
        let is_last = |rival: &&Tenant| !rivals.iter().any(|it| has_succeeded(it, rival));
        let rivals = Vec::from_iter(rivals.iter().copied().filter(is_last));
        let is_sole = |one: &&&Tenant| rivals.iter().all(|it| it.descent.latest.id == one.descent.latest.id);
        let knows_too_little =
            incumbent.is_none() && is_most(unheard) && elsewhere.iter().any(|it| it.has_history);
        match rivals.iter().max_by_key(|it| (it.hosts.len(), it.descent.ancestors().count())).filter(is_sole)
        {
            Some(&rival) if unheard == 0 => match incumbent.filter(|_| !is_most(backers(rival))) {
                Some(incumbent) => Self::Tie(incumbent.descent.clone(), rival.clone()),
                None => Self::Succeed(rival.clone()),
            },
            _ if (has_runs_at_stake && unheard > 0) || knows_too_little => {
                let mut all = hosts.iter().flatten().flatten().chain(elsewhere);
                let interim = all.find(|it| it.is_interim(lineup) && incumbent.is_none());
                interim.map_or(Self::Wait, |it| Self::Serve(it.descent.clone()))
            }
            _ => Self::Serve(incumbent.map_or(Descent::first(lineup), |it| it.descent.clone())),
        }
    }

    /// Either half may have gone on working. The old generation stays if only it has, or if its folders could not bring
    /// its work to the offshoot. If neither has, it stays against a lone host, whose one disk the other copies make up for.
    /// Several may have every copy of a part, and a losing offshoot's folders never join.
    pub(crate) fn break_tie(old: Descent, olds: &UsedIds, offshoot: Tenant, offshoots: &UsedIds) -> Self {
        let is_disputed =
            |one: &UsedIds, other: &UsedIds| one.living().any(|run| other.deleted.contains(&run));
        let can_join = !is_disputed(olds, offshoots) && !is_disputed(offshoots, olds);
        let offshoot_wins = match (olds.has_news_for(offshoots), offshoots.has_news_for(olds)) {
            (true, true) => can_join,
            (false, false) => offshoot.hosts.len() > 1,
            (_, has_offshoot_worked) => has_offshoot_worked,
        };
        if offshoot_wins { Self::Succeed(offshoot) } else { Self::Serve(old) }
    }
}

fn without(all: Vec<&Tenant>, outdates: fn(&Descent, &Descent) -> bool) -> Vec<&Tenant> {
    let is_outdated =
        |old: &Descent| all.iter().any(|it| outdates(&it.descent, old) && !outdates(old, &it.descent));
    all.iter().copied().filter(|it| !is_outdated(&it.descent)).collect()
}
