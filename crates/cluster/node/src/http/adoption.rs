//! Lists the runs that lie in other clusters' folders, and takes them in at an operator's word.

use std::collections::{BTreeMap, BTreeSet};

use axum::Json;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tidewarp_agent::{Agent, AgentInput, Saved};
use tidewarp_api::{Adoption, ForeignRun, UNLABELLED};
use tidewarp_catalog::files::Stored;
use tidewarp_checkpoint::{Address, HistoryId, RunId};
use tidewarp_coordinator::{NoAnswer, Record};

use super::budget::{Size, Source};
use super::peers::BufferedRequest;
use super::{Api, Failure, Shared};
use crate::saved::{ForeignCopy, Home, Kinship, Owner};

const MOST_ASKED_AT_ONCE: usize = 32;
/// So many ids fit the body of a request.
const MOST_RUNS_IN_AN_ORDER: usize = 10_000;

/// From the coordinator to a machine: see [`Home::adopt`].
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Order {
    from: Owner,
    /// Each with its scenario.
    runs: BTreeMap<RunId, u64>,
    /// Those that the catalog lacks, and so takes from the other cluster's.
    new: BTreeSet<RunId>,
    with_manifests: bool,
}

struct Found {
    from: Owner,
    run: RunId,
    scenario: u64,
    machines: Vec<Address>,
    /// An error if the cluster cannot yet tell whether the id is taken.
    adoption: Result<Adoption, NoAnswer>,
    /// If this cluster has a run with its id and its scenario.
    kinship: Option<Kinship>,
}

fn name_of(owner: Owner) -> String {
    owner.map_or(UNLABELLED.into(), |cluster| cluster.to_string())
}

fn describe(found: Vec<Found>) -> Response {
    let describe = |Found { from, run, machines, adoption, .. }| ForeignRun {
        from: name_of(from),
        run: run.to_string(),
        adoption: adoption.unwrap_or(Adoption::Waiting),
        machines,
    };
    Json(Vec::from_iter(found.into_iter().map(describe))).into_response()
}

pub(super) async fn list(State(api): Shared, request: BufferedRequest) -> Result<Response, Failure> {
    match api.pass_on(&request).await? {
        Some(response) => Ok(response),
        None => {
            let _turn = api.budget.answers.turn(Source::Published, Size::Any).await?;
            api.find_foreign_runs().await.map(describe)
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
    let mut found = api.find_foreign_runs().await?;
    found.retain(|it| name_of(it.from) == from);
    if found.is_empty() {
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
    // A run is found by its manifests, so those come only once all its pieces have.
    for with_manifests in [false, true] {
        for some in wanted.chunks(MOST_RUNS_IN_AN_ORDER) {
            let new = some.iter().filter(|it| it.kinship.is_none()).map(|it| it.run).collect();
            let order = Order {
                from: some[0].from,
                runs: some.iter().map(|it| (it.run, it.scenario)).collect(),
                new,
                with_manifests,
            };
            let holders = BTreeSet::from_iter(some.iter().flat_map(|it| it.machines.clone()));
            let give = |machine| api.give_order(machine, order.clone());
            stream::iter(holders).map(give).buffer_unordered(MOST_ASKED_AT_ONCE).try_collect::<()>().await?;
        }
    }
    if let Some(Found { run, .. }) = found.iter().find(|it| it.kinship == Some(Kinship::Unknown)) {
        return Err(Failure::unsure(format!(
            "the manifests that would show whether run {run} is this cluster's run with that id are out of reach"
        )));
    }
    if found.iter().any(|it| it.adoption == Ok(Adoption::Waiting)) {
        return Err(Failure::unsure("the runs are being entered in the record"));
    }
    Ok(describe(found))
}

pub(super) async fn obey(State(api): Shared, request: BufferedRequest) -> Result<StatusCode, Failure> {
    let order = serde_json::from_slice(&request.body).map_err(Failure::bad_input)?;
    api.give_order(api.context.identity.address.clone(), order).await.map(|()| StatusCode::NO_CONTENT)
}

pub(super) async fn kinships(State(api): Shared) -> Result<Json<Vec<(Owner, RunId, Kinship)>>, Failure> {
    api.own_kinships().await.map(Json)
}

impl Api {
    async fn find_foreign_runs(&self) -> Result<Vec<Found>, Failure> {
        let machines = self.context.agent.inspect(Agent::machines).await;
        let machines =
            machines.ok_or_else(|| Failure::unsure("the coordinator has yet to hear from the machines"))?;
        if machines.iter().all(|(_, has_foreign_runs)| !has_foreign_runs) {
            return Ok(Vec::new());
        }
        // A machine that has none may know that one was deleted.
        let ask = |(machine, _)| async move {
            self.portions_of(&machine).await.map(|portions| (machine, portions))
        };
        let answers = stream::iter(machines).map(ask).buffered(MOST_ASKED_AT_ONCE).try_collect::<Vec<_>>();
        let (mut held, mut deleted) = (BTreeMap::<_, BTreeSet<u64>>::new(), BTreeSet::new());
        let (mut inherited, mut holders) = (Vec::new(), BTreeMap::<_, Vec<Address>>::new());
        let mut retired = BTreeSet::new();
        for (machine, portions) in answers.await.map_err(Failure::unsure)? {
            // A run that lies beside its parent's tombstone is a later one with that id. Any other may have missed it.
            for (portion, parent) in portions.iter().filter_map(|it| Some((it, Some(it.parent?)))) {
                let is_later = |run| portions.iter().any(|it| it.owner == parent && it.deleted.contains(run));
                inherited.extend(
                    portion.runs.keys().filter(|run| !is_later(run)).map(|&run| (portion.owner, parent, run)),
                );
            }
            for portion in portions {
                retired.extend(portion.retired);
                deleted.extend(portion.deleted.into_iter().map(|run| (portion.owner, run)));
                for &run in BTreeSet::from_iter(portion.runs.keys().chain(&portion.with_pieces)) {
                    holders.entry((portion.owner, run)).or_default().push(machine.clone());
                }
                for (run, scenarios) in portion.runs {
                    held.entry((portion.owner, run)).or_default().extend(scenarios);
                }
            }
        }
        inherited.retain(|&(_, parent, run)| deleted.contains(&(parent, run)));
        deleted.extend(inherited.into_iter().map(|(heir, _, run)| (heir, run)));
        held.retain(|key, _| !deleted.contains(key));
        let record = self.record().await?;
        let judge = move |agent: &Agent| {
            let judge = |((from, run), scenarios): (_, BTreeSet<u64>)| {
                let machines = holders.remove(&(from, run)).unwrap_or_default();
                let scenario = scenarios.first().copied().unwrap_or_default();
                let is_same = |own: HistoryId| scenarios.iter().all(|&scenario| scenario == own.scenario);
                let adoption = match agent.published(&record, run) {
                    Ok(entry) if is_same(entry.history) => Ok(Adoption::Adopted),
                    Err(NoAnswer::UnknownRun) if retired.contains(&run) => Ok(Adoption::DeletedHere),
                    Err(NoAnswer::UnknownRun) if scenarios.len() <= 1 => Ok(Adoption::Waiting),
                    Ok(_) | Err(NoAnswer::UnknownRun) => Ok(Adoption::IdTaken),
                    Err(NoAnswer::Deleted) => Ok(Adoption::DeletedHere),
                    Err(doubt) => Err(doubt),
                };
                Found { from, run, scenario, machines, adoption, kinship: None }
            };
            (held.into_iter().map(judge).collect(), record)
        };
        let (mut found, record): (Vec<Found>, _) = self.context.agent.inspect(judge).await;
        self.compare_files(found.iter_mut().filter(|it| it.adoption == Ok(Adoption::Adopted)).collect())
            .await?;
        Ok(self.hold_back_half_entered(found, record).await)
    }

    /// An entry that was made from some of a run's disks may call a finished run stopped. By now the holders of each adopted
    /// run have said that the coordinator knows their files.
    async fn hold_back_half_entered(&self, mut found: Vec<Found>, record: Record) -> Vec<Found> {
        let judge = move |agent: &Agent| {
            for it in found.iter_mut().filter(|it| it.adoption == Ok(Adoption::Adopted)) {
                if agent.published(&record, it.run).is_ok_and(|entry| agent.is_entering(&entry)) {
                    it.adoption = Err(NoAnswer::CensusUnderWay);
                }
            }
            found
        };
        self.context.agent.inspect(judge).await
    }

    /// An operator removes a folder whose runs are adopted, so that takes the word of each machine that holds one.
    async fn compare_files(&self, namesakes: Vec<&mut Found>) -> Result<(), Failure> {
        let holders = BTreeSet::from_iter(namesakes.iter().flat_map(|it| it.machines.clone()));
        let ask = |machine: Address| async move {
            let kinships = match machine == self.context.identity.address {
                true => self.own_kinships().await?,
                false => self.ask_peer(&machine, "/disk/kinship").await.unwrap_or_default(),
            };
            let by_run = kinships.into_iter().map(|(from, run, kinship)| ((from, run), kinship));
            Ok::<_, Failure>((machine, BTreeMap::from_iter(by_run)))
        };
        let answers: BTreeMap<_, _> =
            stream::iter(holders).map(ask).buffer_unordered(MOST_ASKED_AT_ONCE).try_collect().await?;
        for found in namesakes {
            let of =
                |machine| answers[machine].get(&(found.from, found.run)).copied().unwrap_or(Kinship::Unknown);
            found.kinship = found.machines.iter().map(of).max();
            found.adoption = Ok(match found.kinship {
                Some(Kinship::Redundant) => Adoption::Adopted,
                Some(Kinship::Rival) => Adoption::IdTaken,
                _ => Adoption::Waiting,
            });
        }
        Ok(())
    }

    /// For each run in this machine's other folders whose id the cluster has.
    async fn own_kinships(&self) -> Result<Vec<(Owner, RunId, Kinship)>, Failure> {
        let portions = self.at_home(Home::portions).await.map_err(Failure::unsure)?;
        let record = self.record().await?;
        let look_up = move |agent: &Agent| {
            let runs = portions.into_iter().flat_map(|it| it.runs.into_keys().chain(it.with_pieces));
            BTreeMap::from_iter(runs.filter_map(|run| Some((run, agent.published(&record, run).ok()?))))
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
                    published.map_or(Kinship::Unknown, |it| copy.kinship_with(&it))
                }
            };
            (copy.from, copy.run, kinship)
        };
        let copies = stream::iter(copies.await.map_err(Failure::unsure)?);
        let mut kinships: Vec<_> = copies.map(judge).buffer_unordered(MOST_ASKED_AT_ONCE).collect().await;
        if self.context.agent.inspect(Agent::has_untold_adoptions).await {
            kinships.iter_mut().for_each(|(.., kinship)| *kinship = Kinship::Unknown.max(*kinship));
        }
        // Two folders may have one owner, and the last word counts.
        kinships.sort();
        Ok(kinships)
    }

    async fn give_order(&self, machine: Address, order: Order) -> Result<(), Failure> {
        if machine != self.context.identity.address {
            return self.post_to(&machine, "/disk/adopt", &order).await;
        }
        let adopt = move |home: &Home| {
            home.adopt(order.from, &order.runs, order.with_manifests)?;
            if !order.with_manifests {
                return Ok(None);
            }
            let Saved { mut runs, .. } = Saved::read(home, &machine)?;
            runs.shares.retain(|it| order.runs.contains_key(&it.manifest.history.run));
            runs.with_pieces.retain(|run| order.runs.contains_key(run));
            let catalog = Stored { catalog: home.entries_of(order.from, &order.new)?, ..Stored::default() };
            Ok(Some(Saved { runs, catalog }))
        };
        if let Some(gained) = self.at_home(adopt).await.map_err(Failure::unsure)? {
            self.context.agent.tell(AgentInput::Gained(gained.into())).await;
            let left = self.at_home(Home::provenance).await;
            self.context.agent.tell(AgentInput::Provenance(left.map_err(Failure::unsure)?)).await;
        }
        Ok(())
    }
}
