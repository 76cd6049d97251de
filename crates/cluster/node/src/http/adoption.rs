//! Lists the runs that lie in other clusters' folders, and takes them in at an operator's word.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::Duration;

use axum::Json;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use futures_util::{StreamExt, TryStreamExt, stream};
use tidewarp_agent::{Agent, AgentInput, Saved};
use tidewarp_api::{Adoption, ForeignRun, UNLABELLED};
use tidewarp_catalog::{Decisions, Grounds, Witness};
use tidewarp_checkpoint::{Address, Machines, RunId};
use tidewarp_coordinator::{Attendance, NoAnswer};
use tidewarp_messages::Command;
use tokio::time::{Instant, sleep};

use super::budget::{DiskJob, Size, Source};
use super::peers::BufferedRequest;
use super::{Api, Failure, Shared};
use crate::saved::{Account, ForeignCopy, Home, Kinship, Order, Owner, Portion};

const MOST_ASKED_AT_ONCE: usize = 32;
/// A machine links the files of so many at a time.
const MOST_RUNS_IN_AN_ORDER: usize = 400;
const REVIEW_INTERVAL: Duration = Duration::from_millis(250);

struct Found {
    from: Owner,
    run: RunId,
    scenario: u64,
    machines: Vec<Address>,
    /// See [`ForeignRun::folders`].
    folders: BTreeMap<Address, Vec<String>>,
    /// An error if the cluster cannot yet tell whether the id is taken.
    adoption: Result<Adoption, NoAnswer>,
    /// If this cluster has a run with its id and its scenario.
    kinship: Option<Kinship>,
    /// Not if its own cluster has deleted it, or neither has a manifest of it in reach.
    is_listed: bool,
    /// That cluster's deletion, if it holds for this cluster's run.
    deletion: Option<Witness>,
}

/// What the machines say of one cluster's run.
#[derive(Default)]
struct Held {
    machines: Vec<Address>,
    scenarios: BTreeSet<u64>,
    has_manifest: bool,
    /// An operator removes a folder whose runs are adopted, so that takes the word of each machine that holds one.
    kinship: Option<Kinship>,
}

/// What the machines say of one cluster's deletion of a run.
#[derive(Default)]
struct Deletion {
    machines: BTreeSet<Address>,
    grounds: Vec<Grounds>,
    /// From that cluster's disks that have missed it.
    missed_by: Vec<Witness>,
}

impl Deletion {
    /// A cluster uses no id twice, so a deletion that notes no grounds has superseded whatever its other disks show.
    fn witnesses(&self) -> impl Iterator<Item = &Witness> {
        let has_no_grounds = self.grounds.iter().all(|it| *it == Grounds::Unknown);
        let noted = self
            .grounds
            .iter()
            .filter_map(|it| if let Grounds::Command(it) = it { Some(&**it) } else { None });
        noted.chain(self.missed_by.iter().filter(move |_| has_no_grounds))
    }
}

/// The runs that lose nothing if these machines' folders of that cluster are lost.
type Spared = Vec<(Owner, RunId, Vec<Address>)>;

fn name_of(owner: Owner) -> String {
    owner.map_or(UNLABELLED.into(), |cluster| cluster.to_string())
}

fn describe(found: Vec<Found>) -> Response {
    let describe = |Found { from, run, machines, folders, adoption, .. }| ForeignRun {
        from: name_of(from),
        run: run.to_string(),
        adoption: adoption.unwrap_or(Adoption::Waiting),
        machines,
        folders,
    };
    Json(Vec::from_iter(found.into_iter().filter(|it| it.is_listed).map(describe))).into_response()
}

pub(super) async fn list(State(api): Shared, request: BufferedRequest) -> Result<Response, Failure> {
    match api.pass_on(&request).await? {
        Some(response) => Ok(response),
        None => {
            let _turn = api.budget.answers.turn(Source::Published, Size::Any).await?;
            api.find_foreign_runs(&api.machines().await?).await.map(describe)
        }
    }
}

/// It answers 503 until the record lists the runs, and may be repeated.
pub(super) async fn adopt(
    State(api): Shared,
    Path(from): Path<String>,
    request: BufferedRequest,
) -> Result<Response, Failure> {
    if let Some(response) = api.pass_on(&request).await? {
        return Ok(response);
    }
    let machines = api.machines().await?;
    let mut found = api.find_foreign_runs(&machines).await?;
    found.retain(|it| name_of(it.from) == from);
    // An earlier try of this request may have taken over all that there was.
    let has_deletions = found.iter().any(|it| it.adoption == Ok(Adoption::DeletedHere));
    found.retain(|it| it.is_listed);
    let is_new = |it: &Found| it.adoption == Ok(Adoption::Waiting) && it.kinship.is_none();
    if !machines.silent.is_empty() && (found.is_empty() || found.iter().any(is_new)) {
        return Err(Failure::unsure(format!(
            "{} may know that some of these runs were cancelled or deleted. Bring them back, or declare them dead",
            Machines::from_iter(machines.silent)
        )));
    }
    if found.is_empty() && !has_deletions {
        return Err(Failure::not_found(format!("no machine that is up holds a run from {from}")));
    }
    if let Some(doubt) = found.iter().find_map(|it| it.adoption.as_ref().err()) {
        return Err(Failure::unsure(doubt));
    }
    let wanted = Vec::from_iter(
        found
            .iter()
            .filter(|it| it.adoption == Ok(Adoption::Waiting) && it.kinship != Some(Kinship::Unknown)),
    );
    let mut left_out = Vec::new();
    for some in wanted.chunks(MOST_RUNS_IN_AN_ORDER) {
        let new = some.iter().filter(|it| is_new(it)).map(|it| it.run).collect();
        let runs = some.iter().map(|it| (it.run, it.scenario)).collect();
        let give = |machine, order| api.give_order(machine, order);
        let order = Order { from: some[0].from, runs, entries: None };
        left_out.extend(order.carry_out(new, machines.up.clone(), give).await?);
    }
    let deletions = Vec::from_iter(found.iter().filter_map(|it| it.deletion.clone()));
    let adopt_deletion = |witness| api.obey(Command::AdoptDeletion(witness));
    let answers = stream::iter(deletions).map(adopt_deletion).buffer_unordered(MOST_ASKED_AT_ONCE);
    let answers = answers.map(IntoResponse::into_response).collect::<Vec<_>>().await;
    if let Some(refusal) = answers.into_iter().find(|it| !it.status().is_success()) {
        // The next try will find what has overtaken it.
        let is_overtaken = refusal.status() == StatusCode::CONFLICT;
        return if is_overtaken { Err(Failure::unsure("a run has just had a command")) } else { Ok(refusal) };
    }
    found
        .iter_mut()
        .filter(|it| it.deletion.is_some())
        .for_each(|it| it.adoption = Ok(Adoption::DeletedHere));
    if let Some((run, machine)) = left_out.first() {
        return Err(Failure::unsure(format!(
            "{machine} cannot read a manifest of run {run} that no other machine has. The other runs have been taken"
        )));
    }
    if let Some(Found { run, .. }) = found.iter().find(|it| it.kinship == Some(Kinship::Unknown)) {
        return Err(Failure::unsure(format!(
            "it is not yet known whether this cluster's run {run} needs those folders: its manifests are out of reach, or its files are still being read"
        )));
    }
    if found.iter().any(|it| it.adoption == Ok(Adoption::Waiting)) {
        return Err(Failure::unsure("the runs are being entered in the record"));
    }
    Ok(describe(found))
}

pub(super) async fn obey(State(api): Shared, request: BufferedRequest) -> Result<Vec<u8>, Failure> {
    let order = postcard::from_bytes(&request.body).map_err(Failure::bad_input)?;
    let account = api.give_order(api.context.identity.address.clone(), order).await?;
    postcard::to_stdvec(&account).map_err(Failure::unsure)
}

pub(super) async fn portions(State(api): Shared) -> Result<Json<Vec<Portion>>, Failure> {
    api.portions().await.map(Json)
}

pub(super) async fn spared(State(api): Shared) -> Result<Json<Spared>, Failure> {
    api.spared().await.map(Json)
}

impl Api {
    /// For as long as the machine is draining, and its other folders may be needed.
    pub(super) async fn review_foreign_runs_while_draining(&self) {
        loop {
            let began = Instant::now();
            if self.context.agent.inspect(Agent::is_draining).await {
                self.review_foreign_runs().await;
            }
            sleep(REVIEW_INTERVAL.max(4 * began.elapsed())).await;
        }
    }

    /// A drain spares a run just when `adopt` shows it as here already, or as deleted.
    pub(super) async fn review_foreign_runs(&self) -> Option<()> {
        self.context.agent.inspect(Agent::unadopted).await?;
        let (coordinator, here) = (self.coordinator().await?, &self.context.identity.address);
        let spared = match coordinator == *here {
            true => self.spared().await.ok()?,
            false => self.ask_peer::<Spared>(&coordinator, "/disk/spared").await?,
        };
        let spared =
            BTreeSet::from_iter(spared.iter().filter(|it| it.2.contains(here)).map(|it| (it.0, it.1)));
        let portions = self.at_home(Home::portions).await.ok()?;
        let at_stake = portions.iter().flat_map(|it| it.at_stake().map(|run| (it.owner, run)));
        let unadopted = at_stake.filter(|it| !spared.contains(it)).map(|(_, run)| run).collect();
        self.context.agent.tell(AgentInput::Unadopted(unadopted)).await;
        Some(())
    }

    async fn spared(&self) -> Result<Spared, Failure> {
        let mut found = self.find_foreign_runs(&self.machines().await?).await?;
        found.retain(|it| {
            matches!(it.adoption, Ok(Adoption::Adopted | Adoption::DeletedHere | Adoption::DeletedThere))
        });
        Ok(found.into_iter().map(|it| (it.from, it.run, it.machines)).collect())
    }

    async fn machines(&self) -> Result<Attendance, Failure> {
        let machines = self.as_coordinator(Agent::machines).await?;
        machines.ok_or_else(|| Failure::unsure("the coordinator has yet to hear from the machines"))
    }

    async fn find_foreign_runs(&self, machines: &Attendance) -> Result<Vec<Found>, Failure> {
        if !machines.knows_of_others {
            return Ok(Vec::new());
        }
        // A machine that has none may know that one was deleted.
        let ask = |machine: Address| async move {
            let portions = match machine == self.context.identity.address {
                true => Some(self.portions().await?),
                false => self.ask_peer(&machine, "/disk/foreign").await,
            };
            let silence = format!("{machine} does not say what it holds of other clusters");
            portions.map(|portions| (machine, portions)).ok_or_else(|| Failure::unsure(silence))
        };
        let answers =
            stream::iter(machines.up.clone()).map(ask).buffered(MOST_ASKED_AT_ONCE).try_collect::<Vec<_>>();
        let mut held = BTreeMap::<_, Held>::new();
        let mut decisions = BTreeMap::<_, Decisions>::new();
        let (mut deletions, mut witnesses) = (BTreeMap::<_, Deletion>::new(), Vec::new());
        let (mut inherited, mut deleted, mut retired) = (Vec::new(), BTreeSet::new(), BTreeSet::new());
        let mut folders = BTreeMap::new();
        let answers = answers.await?;
        let all =
            || answers.iter().flat_map(|(machine, portions)| portions.iter().map(move |it| (machine, it)));
        for (machine, portion) in all().filter(|(_, it)| !it.failing.is_empty()) {
            let stands_in =
                |it: &Portion| it.owner == portion.owner && !it.folders.is_empty() && it.failing.is_empty();
            if !all().any(|(_, it)| stands_in(it)) {
                let file = &portion.failing[0];
                return Err(Failure::unsure(format!(
                    "{machine} cannot read {file}, and no other machine has that catalog whole"
                )));
            }
        }
        for (machine, portions) in answers {
            // A run that lies beside its parent's tombstone is a later one with that id. Any other may have missed it.
            for (portion, parent) in portions.iter().filter_map(|it| Some((it, Some(it.parent?)))) {
                let is_later = |run| portions.iter().any(|it| it.owner == parent && it.deleted.contains(run));
                inherited.extend(
                    portion.runs.keys().filter(|run| !is_later(run)).map(|&run| (portion.owner, parent, run)),
                );
            }
            for portion in portions {
                folders.insert((portion.owner, machine.clone()), portion.folders);
                retired.extend(portion.retired);
                for (history, known) in &portion.decisions {
                    decisions.entry((portion.owner, *history)).or_default().merge(known);
                }
                for witness in portion.witnesses {
                    // Unlabelled folders need not be of one cluster, and an heir may have used an id again.
                    witnesses
                        .extend(portion.owner.filter(|_| portion.parent.is_none()).map(|it| (it, witness)));
                }
                for (run, grounds) in portion.grounds {
                    let deletion = deletions.entry((portion.owner, run)).or_default();
                    deletion.machines.insert(machine.clone());
                    deletion.grounds.push(grounds);
                    held.entry((portion.owner, run)).or_default();
                }
                deleted.extend(portion.deleted.into_iter().map(|run| (portion.owner, run)));
                for (run, scenarios) in portion.runs {
                    let held = held.entry((portion.owner, run)).or_default();
                    held.machines.push(machine.clone());
                    held.scenarios.extend(scenarios);
                    held.has_manifest |= portion.with_manifests.contains(&run);
                    held.kinship =
                        held.kinship.max(portion.kinships.get(&run).copied().or(Some(Kinship::Unknown)));
                }
            }
        }
        for (owner, witness) in witnesses {
            deletions.entry((Some(owner), witness.history.run)).and_modify(|it| it.missed_by.push(witness));
        }
        inherited.retain(|&(_, parent, run)| deleted.contains(&(parent, run)));
        deleted.extend(inherited.into_iter().map(|(heir, _, run)| (heir, run)));
        let record = self.record().await?;
        let judge = move |agent: &Agent, ((from, run), mut held): (_, Held)| {
            let (published, is_deleted) = (agent.published(&record, run), deleted.contains(&(from, run)));
            let own = published.as_ref().ok().map(|it| it.history.scenario);
            let scenario = own.or(held.scenarios.first().copied()).unwrap_or_default();
            let is_same = held.scenarios.iter().all(|&it| it == scenario);
            let lacks_commands = published.as_ref().is_ok_and(|own| {
                decisions.get(&(from, own.history)).is_some_and(|theirs| own.clone().with(theirs) != *own)
            });
            let kinship = held.kinship.max(lacks_commands.then_some(Kinship::Needed));
            let kinship = kinship.filter(|_| own.is_some() && is_same);
            let deletion =
                deletions.get(&(from, run)).zip(published.as_ref().ok()).and_then(|(deletion, own)| {
                    let witness = deletion.witnesses().find(|it| it.covers(own))?;
                    held.machines = Vec::from_iter(&deletion.machines | &held.machines.drain(..).collect());
                    Some(witness.clone())
                });
            let adoption = match (published, kinship) {
                _ if deletion.is_some() => Ok(Adoption::DeletedThere),
                _ if is_deleted => Ok(Adoption::DeletedHere),
                (_, Some(Kinship::Redundant)) => Ok(Adoption::Adopted),
                (_, Some(Kinship::Needed | Kinship::Unknown)) => Ok(Adoption::Waiting),
                (Err(NoAnswer::UnknownRun), _) if retired.contains(&run) => Ok(Adoption::DeletedHere),
                (Err(NoAnswer::UnknownRun), _) if is_same => Ok(Adoption::Waiting),
                (Ok(_) | Err(NoAnswer::UnknownRun), _) => Ok(Adoption::IdTaken),
                (Err(NoAnswer::Deleted), _) => Ok(Adoption::DeletedHere),
                (Err(doubt), _) => Err(doubt),
            };
            let is_listed = deletion.is_some() || (!is_deleted && (held.has_manifest || kinship.is_some()));
            let folders_on = |it: &Address| Some((it.clone(), folders.get(&(from, it.clone()))?.clone()));
            let (folders, machines) = (held.machines.iter().filter_map(folders_on).collect(), held.machines);
            Found { from, run, scenario, machines, folders, adoption, kinship, is_listed, deletion }
        };
        Ok(self
            .context
            .agent
            .inspect(move |agent| held.into_iter().map(|it| judge(agent, it)).collect())
            .await)
    }

    /// This machine's, with the kinship of each run whose id the cluster has.
    async fn portions(&self) -> Result<Vec<Portion>, Failure> {
        let mut portions = self.at_home(Home::portions).await?;
        let runs = Vec::from_iter(portions.iter().flat_map(|it| it.runs.keys().copied()));
        if runs.is_empty() {
            return Ok(portions);
        }
        let record = self.record().await?;
        let look_up = move |agent: &Agent| {
            BTreeMap::from_iter(
                runs.into_iter().filter_map(|run| Some((run, agent.published(&record, run).ok()?))),
            )
        };
        let entries = &self.context.agent.inspect(look_up).await;
        let runs = BTreeMap::from_iter(entries.values().map(|it| (it.run(), it.history.scenario)));
        let copies = self.at_home(move |home| home.foreign_copies(&runs));
        let judge = |copy: ForeignCopy| async move {
            let entry = &entries[&copy.run];
            let kinship = match copy.kinship_by(entry) {
                Some(kinship) => kinship,
                None => {
                    let published = self.manifest(copy.run, entry.manifest).await;
                    published
                        .map_or_else(|_| copy.kinship_without_manifest(entry), |it| copy.kinship_with(&it))
                }
            };
            (copy.from, copy.run, kinship)
        };
        let kinships: Vec<_> =
            stream::iter(copies.await?).map(judge).buffer_unordered(MOST_ASKED_AT_ONCE).collect().await;
        let is_untold = self.context.agent.inspect(Agent::has_untold_adoptions).await;
        // Two folders may have one owner.
        for (from, run, kinship) in kinships {
            let Some(portion) = portions.iter_mut().find(|it| it.owner == from) else { continue };
            let worst =
                portion.kinships.entry(run).or_insert(if is_untold { Kinship::Unknown } else { kinship });
            *worst = kinship.max(*worst);
        }
        Ok(portions)
    }

    pub(super) async fn at_home<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Home) -> io::Result<T> + Send + 'static,
    ) -> Result<T, Failure> {
        let home =
            self.context.home.clone().ok_or_else(|| Failure::unsure("these disks serve no cluster"))?;
        self.budget.disk.run(DiskJob::Survey, move || work(&home)).await.flatten().map_err(Failure::unsure)
    }

    async fn give_order(&self, machine: Address, order: Order) -> Result<Account, Failure> {
        if machine != self.context.identity.address {
            return self.post_to(&machine, "/disk/adopt", &order).await;
        }
        let (agent, runtime) = (self.context.agent.clone(), self.context.foreground.clone());
        let tell = move |gained: Saved| runtime.block_on(agent.tell(AgentInput::Gained(gained.into())));
        self.at_home(move |home| home.obey(&order, &machine, tell)).await
    }
}
