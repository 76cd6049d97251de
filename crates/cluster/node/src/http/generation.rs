//! Finds out from the first hosts which generation this agent is to serve. See [`crate::saved`].

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures_util::future::join_all;
use tidewarp_agent::{Agent, AgentInput};
use tidewarp_checkpoint::{Address, ClusterId};
use tidewarp_messages::Message;
use tokio::time::{Instant, sleep, timeout};

use super::Api;
use crate::agent::Links;
use crate::saved::{Descent, Home, Loan, Premises, Seat, Tenant, Verdict};

const SHORT_PAUSE: Duration = Duration::from_millis(50);
const LONG_PAUSE: Duration = Duration::from_secs(2);
const FIRST_ANSWER_LIMIT: Duration = Duration::from_secs(2);
/// How long an offshoot waits for the old hosts to tell what they have deleted.
const GRACE: Duration = Duration::from_secs(3);
/// Agents that are started together take less than this to hear each other.
const BRIEF_WAIT: Duration = Duration::from_secs(1);
/// After this an agent with an empty disk takes the other hosts for dead, since their runs must then be stopped.
const LONGEST_DOUBT: Duration = Duration::from_secs(20);
const DISPUTE_INTERVAL: Duration = Duration::from_secs(10);

type Origins = Vec<Option<Vec<Tenant>>>;

pub(super) struct Inquiry<'a> {
    api: &'a Api,
    links: &'a Arc<Links>,
    premises: &'a Arc<Premises>,
    home: Option<&'a Arc<Home>>,
    began: Instant,
    was_confirmed: bool,
    grace_ends: Option<Instant>,
    disputed_at: Option<Instant>,
    /// Those that the home has taken, or did not need.
    loans: BTreeSet<Loan>,
}

impl<'a> Inquiry<'a> {
    pub(super) fn new(api: &'a Api, links: &'a Arc<Links>) -> Self {
        let (premises, home, began) = (&api.context.premises, api.context.home.as_ref(), Instant::now());
        let loans = home.map(|it| it.loans().clone()).unwrap_or_default();
        Self {
            api,
            links,
            premises,
            home,
            began,
            was_confirmed: false,
            grace_ends: None,
            disputed_at: None,
            loans,
        }
    }

    /// Ends when the agent is to serve something else, or with `None` if it is to stop serving and wait.
    pub(super) async fn run(mut self) -> Option<Seat> {
        let (api, identity) = (self.api, &self.api.context.identity);
        let (mut callers, mut last) = (self.links.callers(), vec![None; identity.first_hosts().len()]);
        let (mut pause, mut limit) = (SHORT_PAUSE, FIRST_ANSWER_LIMIT);
        loop {
            let known = callers.borrow_and_update().clone();
            let witnesses = self.witnesses(&known);
            let (hosts, others) =
                tokio::join!(self.origins(identity.first_hosts(), limit), self.origins(&witnesses, limit));
            let asked = identity.first_hosts().iter().chain(&witnesses).zip(hosts.iter().chain(&others));
            let heard = Vec::from_iter(asked.filter(|it| it.1.is_some()).map(|it| it.0.clone()));
            // An old disk elsewhere must not keep the hosts from becoming another cluster's.
            let later = others.into_iter().flatten().flatten().filter(|it| it.descent.latest.number > 0);
            let later = later.filter(|it| identity.lineup.has(it.descent.latest.id));
            let interim =
                api.is_pressed.load(SeqCst).then(|| Tenant::empty(Descent::interim(identity.lineup)));
            let elsewhere = Vec::from_iter(later.chain(api.origin()).chain(interim));
            let verdict = self.decide(Verdict::of(identity.lineup, &hosts, &elsewhere)).await;
            let hears_most = 2 * hosts.iter().flatten().count() > hosts.len();
            let is_agreed = matches!(&verdict, Verdict::Serve(it) if self.serves(it));
            match &verdict {
                Verdict::Serve(descent) => match self.admit(descent, descent.latest.id, &heard).await {
                    Some(seat) if !is_agreed => return Some(seat),
                    Some(mut seat) if !seat.admitted.is_empty() || self.would_gain_by(&seat.loans).await => {
                        let is_kept = |it: &String| self.home.is_some_and(|home| home.has_admitted(it));
                        seat.admitted.extend(api.tenants().into_keys().filter(is_kept));
                        seat.loans.append(&mut self.loans);
                        return Some(seat);
                    }
                    None if !is_agreed && self.home.is_some() => return None,
                    _ => {}
                },
                _ if self.home.is_some_and(|home| !self.was_confirmed || !home.has_history()) => return None,
                Verdict::Succeed(last) => {
                    if let Some(seat) = self.succeed(last, &known).await {
                        return Some(seat);
                    }
                }
                Verdict::Tie(..) | Verdict::Wait => {}
            }
            let unheard =
                Vec::from_iter(identity.first_hosts().iter().filter(|it| !heard.contains(it)).cloned());
            let has_adopted =
                hosts.iter().flatten().flatten().any(|it| it.has_adopted && self.serves(&it.descent));
            api.doubt.review_interim(&unheard, has_adopted);
            let is_lasting = hears_most && verdict == Verdict::Wait && self.began.elapsed() >= BRIEF_WAIT;
            api.awaited.send_replace(super::waiting::Awaited { hosts: unheard, is_lasting });
            let dead = self.home.map(|home| home.dead()).unwrap_or_default();
            if heard.iter().any(|host| dead.contains(host)) {
                api.note_dead(Vec::new(), heard.clone()).await;
            }
            if is_agreed && !api.doubt.is_over() {
                let (mut sure, is_vouched_for) =
                    (identity.first_hosts().to_vec(), self.is_vouched_for(&hosts).await);
                sure.retain(|host| is_vouched_for || heard.contains(host));
                api.doubt.hear(&sure);
                // A guest that is alone cannot go by a declaration from before it was off.
                if api.doubt.awaited().is_empty() {
                    api.doubt.rule_out(&Vec::from_iter(dead));
                }
            }
            self.confirm(is_agreed && hears_most, &hosts).await;
            self.hail_strangers(&hosts, &last);
            pause = if hosts == last { LONG_PAUSE.min(pause * 5 / 4) } else { SHORT_PAUSE };
            (last, limit) = (hosts, super::peers::ANSWER_LIMIT.min(2 * limit));

            // A cluster at rest asks nothing.
            let is_settled = is_agreed
                && hears_most
                && api.doubt.interim_awaits().is_empty()
                && self.disputed_at.is_none();
            sleep(SHORT_PAUSE).await;
            while timeout(if is_settled { LONG_PAUSE } else { pause }, callers.changed()).await.is_err()
                && is_settled
                && api.context.agent.inspect(Agent::is_led).await
            {}
        }
    }

    async fn decide(&self, verdict: Verdict) -> Verdict {
        let Verdict::Tie(old, offshoot) = verdict else { return verdict };
        let first = self.api.context.identity.first_hosts();
        let ids_of = async |it: &Descent| {
            let (ids, answered) = self.api.used_ids_on(first.to_vec(), |id| id == it.latest.id).await;
            (answered.len() == first.len()).then_some(ids)
        };
        match (ids_of(&old).await, ids_of(&offshoot.descent).await) {
            (Some(olds), Some(offshoots)) => Verdict::break_tie(old, &olds, offshoot, &offshoots),
            _ => Verdict::Wait,
        }
    }

    /// See [`super::vouching`]. An agent that has lived on since the hosts were heard can speak for them.
    async fn is_vouched_for(&self, hosts: &Origins) -> bool {
        let vouches = |origins: &Origins| {
            origins.iter().flatten().flatten().any(|it| it.is_vouched_for && self.serves(&it.descent))
        };
        2 * hosts.iter().flatten().count() >= hosts.len()
            || vouches(hosts)
            || vouches(&self.origins(self.api.coordinator().await.as_slice(), FIRST_ANSWER_LIMIT).await)
    }

    fn serves(&self, descent: &Descent) -> bool {
        self.home.is_some_and(|home| home.descent().latest.id == descent.latest.id)
    }

    /// A machine for each other generation that has called, since the first hosts may all be dead or have new disks.
    fn witnesses(&self, callers: &BTreeMap<Address, ClusterId>) -> Vec<Address> {
        let identity = &self.api.context.identity;
        let known =
            [identity.lineup.first_id(), identity.lineup.id_while_waiting(), self.api.context.generation.id];
        let others = callers
            .iter()
            .filter(|(machine, id)| !known.contains(id) && !identity.first_hosts().contains(machine));
        BTreeMap::from_iter(others.map(|(machine, id)| (id, machine.clone()))).into_values().collect()
    }

    async fn origins(&self, machines: &[Address], limit: Duration) -> Origins {
        let ask = |machine: Address| async move {
            match machine == self.api.context.identity.address {
                true => Some(self.api.origin()),
                false => timeout(limit, self.api.ask_peer(&machine, "/disk/origin")).await.ok().flatten(),
            }
        };
        join_all(machines.iter().cloned().map(ask)).await
    }

    /// The greeting is refused, and makes that host ask again.
    fn hail_strangers(&self, hosts: &Origins, before: &Origins) {
        let identity = &self.api.context.identity;
        for ((host, origin), before) in identity.first_hosts().iter().zip(hosts).zip(before) {
            let is_stranger = origin.as_ref().is_some_and(|it| !it.iter().any(|it| self.serves(&it.descent)));
            if is_stranger && origin != before && *host != identity.address {
                self.links.send(host, Message::Hail);
            }
        }
    }

    async fn confirm(&mut self, is_confirmed: bool, hosts: &Origins) {
        let Some(home) = self.home else { return };
        self.was_confirmed |= is_confirmed;
        self.api.was_confirmed.store(self.was_confirmed, SeqCst);
        let mut title = home.title();
        (title.is_confirmed, title.forerunners) = (is_confirmed, self.forerunners(hosts));
        title.may_be_outdated &= !self.was_confirmed && self.began.elapsed() < LONGEST_DOUBT;
        self.api.context.agent.tell(AgentInput::Title(title)).await;
    }

    /// See [`tidewarp_messages::Title::forerunners`].
    fn forerunners(&self, hosts: &Origins) -> BTreeSet<ClusterId> {
        let first = self.api.context.identity.first_hosts();
        let is_on_most = |of: &Tenant| {
            let holds =
                |folders: &&Vec<Tenant>| folders.iter().any(|it| it.descent.latest == of.descent.latest);
            2 * hosts.iter().flatten().filter(holds).count() > hosts.len()
        };
        let is_forerunner = |it: &&Tenant| {
            it.was_interim_of(first)
                || (self.api.is_interim() && (it.is_mostly_among(first) || is_on_most(it)))
        };
        let folders = hosts.iter().flatten().flatten().filter(is_forerunner);
        folders.flat_map(|it| it.descent.ancestors().chain([it.descent.latest.id])).collect()
    }

    /// The folders that are to join this generation, and have not, by its runs `as_of` that one. `None` if that cannot be told yet.
    async fn admit(&mut self, served: &Descent, as_of: ClusterId, heard: &[Address]) -> Option<Seat> {
        let (lineup, home) = (self.api.context.identity.lineup, self.home.filter(|_| self.serves(served)));
        let mut folders = self.api.tenants();
        folders.retain(|suffix, _| home.is_none_or(|home| !home.has_admitted(suffix)));
        let (own, mut others): (Vec<_>, Vec<_>) =
            folders.into_iter().partition(|it| it.1.belongs_to(served, lineup));
        let mut seat = Seat::new(served.clone());
        seat.admitted.extend(own.into_iter().map(|(suffix, _)| suffix));
        let first_hosts = self.api.context.identity.first_hosts();
        let is_akin = |it: &Tenant| it.is_akin_to(served, lineup) || it.was_interim_of(first_hosts);
        others.retain(|(_, it)| is_akin(it) || (it.has_history && it.descent.is_related_to(served)));
        if others.is_empty()
            || (home.is_some() && self.disputed_at.is_some_and(|it| it.elapsed() < DISPUTE_INTERVAL))
        {
            return Some(seat);
        }
        let is_news = self.disputed_at.replace(Instant::now()).is_none();
        // A guest that hears no host must still go by what its home knows.
        let here = &self.api.context.identity.address;
        let asked = Vec::from_iter(heard.iter().filter(|it| *it != here).chain([here]).cloned());
        let (theirs, answered) =
            self.api.used_ids_on(asked.clone(), |id| id == as_of || id == served.latest.id).await;
        for (suffix, folder) in others {
            let (own, read) =
                self.api.used_ids_on(vec![here.clone()], |id| id == folder.descent.latest.id).await;
            if is_akin(&folder) {
                (answered.len() == asked.len() && !read.is_empty()).then_some(())?;
                let Some(run) = folder.dispute(&own, served, &theirs) else {
                    seat.admitted.insert(suffix);
                    seat.missed.extend(own.living().filter(|run| theirs.deleted.contains(run)));
                    continue;
                };
                if is_news {
                    tracing::warn!(
                        "`saved{suffix}` and this cluster differ on whether run {run} was deleted, and may have been \
                         running apart. That folder is left untouched, and lends its files of the runs that both keep; \
                         `tidewarp adopt` takes in any others"
                    );
                }
            }
            if !read.is_empty() {
                seat.loans.extend(own.loans_to(&theirs, &suffix));
            }
        }
        Some(seat)
    }

    /// Whether the agent should start again to take these. Each counts once, since the cluster removes what it does not need.
    async fn would_gain_by(&mut self, loans: &BTreeSet<Loan>) -> bool {
        let new = loans - &self.loans;
        if new.is_empty() {
            return false;
        }
        let gains = self.api.at_home(move |home| home.would_gain_by(&new)).await;
        gains.inspect(|_| self.loans.extend(loans.iter().cloned())).unwrap_or(false)
    }

    /// An offshoot takes no deletion from a disk that comes later, so it first gathers those in reach.
    async fn succeed(&mut self, last: &Tenant, callers: &BTreeMap<Address, ClusterId>) -> Option<Seat> {
        let identity = &self.api.context.identity;
        let (first, old) = (identity.first_hosts(), last.descent.latest.id);
        let own = self.premises.tenants.iter().find(|(_, it)| it.descent.latest.id == old);
        let suffix = own.filter(|_| first.contains(&identity.address))?.0.clone();
        let descent = last.heir(identity.lineup, first);
        if !descent.continues(&last.descent) {
            let machines =
                BTreeSet::from_iter(first.iter().chain(&last.hosts).chain(callers.keys()).cloned());
            let is_early = Instant::now() < *self.grace_ends.get_or_insert(Instant::now() + GRACE);
            let (ids, answered) = self
                .api
                .used_ids_on(Vec::from_iter(machines), |id| id == old || id == descent.latest.id)
                .await;
            let mut awaited = first.iter().chain(last.hosts.iter().filter(|_| is_early));
            awaited.all(|host| answered.contains(host)).then_some(())?;
            let (premises, suffix) = (self.premises.clone(), suffix.clone());
            let settled = self.api.survey(move || premises.settle(&suffix, &ids.deleted)).await;
            settled
                .inspect_err(
                    |error| tracing::warn!(%error, "cannot take over what the earlier hosts had saved"),
                )
                .ok()?;
        }
        let mut seat = self.admit(&descent, old, first).await?;
        seat.admitted.insert(suffix);
        Some(seat)
    }
}

impl Api {
    /// See [`Home::dead`]. A disk that fails or hangs must not hold up a declaration.
    pub(super) async fn note_dead(&self, declared: Vec<Address>, heard: Vec<Address>) {
        let noted = self.at_home(move |home| home.note_dead(&declared, &heard));
        if let Ok(Err(error)) = timeout(BRIEF_WAIT, noted).await {
            tracing::warn!(%error, "cannot note on the disk which hosts were declared dead");
        }
    }

    /// See [`Home::note_record`].
    pub(super) async fn note_record(&self) {
        while !self.context.agent.inspect(Agent::is_led).await {
            sleep(2 * SHORT_PAUSE).await;
        }
        self.at_home(Home::note_record).await.ok();
    }
}
