//! The requests that a client makes.

use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use reqwest::Method;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tidewarp_api::{
    AgentStatus, Cancellation, ClusterStatus, Declaration, ForeignRun, INCOMPLETE_HEADER, Overview,
    PartsKept, Resumption, RunStatus, Submission, TimelineRow, Trace,
};
use tidewarp_checkpoint::{
    CheckpointId, Lineage, Manifest, PieceId, PieceRef, RunId, Settings, SettingsPatch,
};
use tidewarp_format::{MANIFEST, SUBMISSION, TIMELINE, TRACE};
use tidewarp_model::Scenario;
use tidewarp_results::is_plain_name;

use crate::agents::Question;
use crate::{Agents, Error};

/// How long an agent holds a request for a newer manifest. Short, since it delays noticing a frozen agent.
const LONG_POLL: Duration = Duration::from_millis(500);
/// With many runs it is longer, so that they make no more requests than a few would.
const LONG_POLL_FOR_EACH: Duration = Duration::from_millis(15);
const LONGEST_POLL: Duration = Duration::from_secs(5);
/// For what is only watched, and can be asked for again later.
const BRIEF_PATIENCE: Duration = Duration::from_secs(1);
const COMMAND_NEEDS: Duration = Duration::from_secs(1);
const TRACE_NEEDS: Duration = Duration::from_secs(10);

/// The runs that a cluster remembers.
pub struct RunList {
    /// Oldest first.
    pub runs: Vec<RunStatus>,
    /// The hosts that may know of other runs, or of deletions. The list is certain only if there is none.
    pub unheard: Option<String>,
}

/// An object store has to copy the files. A try that is given up goes on there, and the next takes up from it.
const LONGEST_ADOPTION: Duration = Duration::from_secs(10);

impl Agents {
    pub async fn runs(&self) -> Result<RunList, Error> {
        let answer = self.ask_with_headers(&Question::get("/runs".into()), self.patience()).await?;
        let unheard = answer.headers.get(INCOMPLETE_HEADER);
        let unheard = unheard.map(|hosts| String::from_utf8_lossy(hosts.as_bytes()).into());
        Ok(RunList { runs: from_json(&answer.body)?, unheard })
    }

    pub async fn foreign_runs(&self, patience: Duration) -> Result<Vec<ForeignRun>, Error> {
        from_json(&self.ask(&Question::get("/foreign".into()), patience).await?)
    }

    /// Takes in another cluster's runs, and gives them all, with any that were refused.
    pub async fn adopt(&self, from: &str) -> Result<Vec<ForeignRun>, Error> {
        let question = Question::get(format!("/foreign/{from}/adopt"));
        let question = Question { method: Method::POST, needs: LONGEST_ADOPTION, ..question };
        from_json(&self.ask(&question, self.patience()).await?)
    }

    /// That of the cluster's present record.
    pub async fn lineage(&self) -> Result<Lineage, Error> {
        let text = self.ask(&Question::get("/lineage".into()), self.patience()).await?;
        String::from_utf8_lossy(&text).parse().map_err(garbled)
    }

    /// What the first agent to answer says of itself.
    pub async fn agent(&self) -> Result<AgentStatus, Error> {
        let agent: AgentStatus =
            from_json(&self.ask(&Question::get("/agent".into()), self.patience()).await?)?;
        self.learn(&agent.hosts);
        Ok(agent)
    }

    pub async fn status(&self) -> Result<ClusterStatus, Error> {
        from_json(&self.ask(&Question::get("/cluster".into()), self.patience()).await?)
    }

    /// Declares machines gone for good. It returns once a power cut cannot undo that.
    pub async fn retire(&self, machines: &[String]) -> Result<(), Error> {
        self.check_none_answers(machines).await?;
        for some in machines.chunks(Declaration::MOST_GUESTS) {
            self.ask(&declaration("/retire", some)?, self.patience()).await?;
        }
        Ok(())
    }

    /// A client may reach hosts that the agent which it asks is cut off from.
    async fn check_none_answers(&self, names: &[String]) -> Result<(), Error> {
        let hosts = self.agent().await?.hosts;
        let is_named = |host: &str| {
            let bare = host.rsplit_once(':').map_or(host, |(name, _)| name.trim_matches(['[', ']']));
            names.iter().any(|name| name == host || name.trim_matches(['[', ']']) == bare)
        };
        let question = &Question { needs: Declaration::TIME_TO_ANSWER, ..Question::get("/agent".into()) };
        let checks = hosts.iter().filter(|host| is_named(host)).map(|host| async move {
            let answer = self.ask_only(host, question).await;
            answer.map_or(Ok(()), |_| Err(Error::Refused(Declaration::refusal(host))))
        });
        futures_util::future::try_join_all(checks).await.map(drop)
    }
}

fn declaration(path: &str, dead: &[String]) -> Result<Question<'static>, Error> {
    let body = serde_json::to_vec(&Declaration { dead: dead.into() }).map_err(Error::local)?;
    Ok(Question {
        method: Method::POST,
        body: Some(("application/json", body.into())),
        needs: COMMAND_NEEDS + Declaration::TIME_TO_ANSWER,
        ..Question::get(path.into())
    })
}

/// Stands for the commands that a run has had. Every try of the next one quotes it, so that one which is held up undoes no later one.
pub struct Ticket {
    query: String,
}

/// One run on one cluster.
#[derive(Clone)]
pub struct Run {
    pub agents: Agents,
    pub id: RunId,
}

impl Run {
    /// `lineage` is the cluster's from before anyone first tried. If its record has been made anew since, the run may not be new.
    pub async fn submit(
        &self,
        scenario: &Scenario,
        settings: &Settings,
        leaves_copies: bool,
        lineage: Lineage,
    ) -> Result<(), Error> {
        let body = SUBMISSION.encode(&Submission { scenario: scenario.clone(), settings: settings.clone() });
        let _turn = self.agents.turn_to_submit().await;
        self.command(
            Method::PUT,
            &format!("?lineage={lineage}&default_copies={leaves_copies}"),
            "application/octet-stream",
            body.into(),
        )
        .await
    }

    /// `dead` names hosts whose etcd members are gone for good.
    pub async fn resume(
        &self,
        settings: SettingsPatch,
        recompute: bool,
        dead: &[String],
    ) -> Result<(), Error> {
        if !dead.is_empty() {
            self.agents.check_none_answers(dead).await?;
            self.ask_if_known(&declaration("/dead", dead)?).await?;
        }
        self.post("/resume", &Resumption { settings: Some(settings), recompute, dead: dead.into() }).await
    }

    /// Shows that the run is still wanted, so that no deletion which is adopted later holds for it. It changes nothing else.
    pub async fn remind(&self) -> Result<(), Error> {
        self.post("/remind", &()).await
    }

    /// The same, but a run that has stopped or been cancelled is resumed.
    pub async fn remind_or_resume(&self) -> Result<(), Error> {
        // A ticket that quotes no command gets a resumption taken only if there is nothing to do, and then it needs no epoch.
        let path = format!("/resume?after={}", RandomState::new().hash_one(self.id) as u32);
        match self.command(Method::POST, &path, "application/json", Bytes::new()).await {
            Err(Error::Refused(_)) => self.post("/resume", &Resumption::default()).await,
            answer => answer,
        }
    }

    /// [Holds](Settings::held) a finished run, or leaves it to the agents' `--keep`.
    pub async fn set_held(&self, is_held: bool) -> Result<(), Error> {
        self.resume(SettingsPatch { held: Some(is_held), ..SettingsPatch::default() }, false, &[]).await
    }

    pub async fn cancel(&self, reason: &str) -> Result<(), Error> {
        self.post("/cancel", &Cancellation { reason: Some(reason.into()) }).await
    }

    /// Frees the disk space of a run that is finished or stopped, unless it has had a command since the ticket was read.
    /// So read that before whatever shows that the run may go.
    pub async fn delete(&self, after: &Ticket) -> Result<(), Error> {
        self.command(Method::DELETE, &after.query, "application/json", Bytes::new()).await
    }

    pub async fn ticket(&self) -> Result<Ticket, Error> {
        let seen = self.ask_if_known(&self.get("/cancels")).await?;
        let seen =
            seen.map(|text| String::from_utf8_lossy(&text).parse::<u64>()).transpose().map_err(garbled)?;
        Ok(Ticket { query: seen.map_or(String::new(), |seen| format!("?after={seen}")) })
    }

    /// Whether this failure says that the run has been deleted, which is final.
    pub fn is_deleted_by(&self, failure: &Error) -> bool {
        failure.to_string().contains(&self.deletion())
    }

    pub(crate) fn deletion(&self) -> String {
        format!("run {} has been deleted", self.id)
    }

    pub async fn status(&self) -> Result<RunStatus, Error> {
        from_json(&self.agents.ask(&self.get(""), self.agents.patience()).await?)
    }

    /// The published manifest.
    pub async fn manifest(&self) -> Result<Manifest, Error> {
        self.read_manifest(&self.agents.ask(&self.get("/manifest"), self.agents.patience()).await?)
    }

    pub(crate) async fn manifest_if_at_hand(&self) -> Result<Manifest, Error> {
        self.read_manifest(&self.agents.ask(&self.get("/manifest"), BRIEF_PATIENCE).await?)
    }

    /// Waits until another manifest is published, or the run no longer runs.
    pub async fn manifest_after(&self, seen: CheckpointId) -> Result<Manifest, Error> {
        let watchers = self.agents.count_watcher();
        loop {
            let needs =
                (LONG_POLL_FOR_EACH * Arc::strong_count(&watchers) as u32).clamp(LONG_POLL, LONGEST_POLL);
            let path = format!("/manifest?after={seen}&wait_ms={}", needs.as_millis());
            let question = Question { needs, ..self.get(&path) };
            let answer = self.agents.ask(&question, self.agents.patience()).await?;
            if !answer.is_empty() {
                self.agents.note_progress();
                return self.read_manifest(&answer);
            }
        }
    }

    /// A piece's bytes, checked against its hash: from a holder if possible, and else through any agent.
    pub async fn piece(&self, piece: &PieceRef, patience: Duration) -> Result<Bytes, Error> {
        let question = Question { piece: Some(piece), ..Question::get(format!("/pieces/{}", piece.id)) };
        self.agents.ask(&question, patience).await
    }

    /// Waits a while for one agent to name parts that it has written, published or not.
    pub(crate) async fn parts_kept_by(&self, agent: &str, from: u64) -> Result<PartsKept, Error> {
        let question =
            Question { needs: PartsKept::LONGEST_WAIT, ..self.get(&format!("/parts-kept?from={from}")) };
        from_json(&self.agents.ask_only(agent, &question).await?)
    }

    /// A piece's bytes from one agent's own disk, checked against its hash.
    pub(crate) async fn piece_from(&self, agent: &str, id: PieceId) -> Result<Bytes, Error> {
        let (piece, path) = (id.into(), format!("/pieces/{id}?local=true"));
        self.agents.ask_only(agent, &Question { piece: Some(&piece), ..Question::get(path) }).await
    }

    pub async fn overview(&self) -> Result<Overview, Error> {
        from_json(&self.agents.ask(&self.get("/overview"), BRIEF_PATIENCE).await?)
    }

    /// The present coordinator's timeline, from this position.
    pub async fn timeline(&self, from: usize) -> Result<Vec<TimelineRow>, Error> {
        let question = self.get(&format!("/timeline?from={from}&postcard=true"));
        TIMELINE.unpack(&self.agents.ask(&question, BRIEF_PATIENCE).await?).map_err(garbled)
    }

    /// As far as the present coordinator has it.
    pub async fn trace(&self) -> Result<Trace, Error> {
        let question = Question { needs: TRACE_NEEDS, ..self.get("/trace") };
        TRACE.decode(&self.agents.ask(&question, BRIEF_PATIENCE).await?).map_err(garbled)
    }

    fn get(&self, path: &str) -> Question<'static> {
        Question::get(format!("/runs/{}{path}", self.id))
    }

    async fn post(&self, path: &str, body: &impl Serialize) -> Result<(), Error> {
        let body = serde_json::to_vec(body).map_err(Error::local)?;
        let Ticket { query } = self.ticket().await?;
        self.command(Method::POST, &format!("{path}{query}"), "application/json", body.into()).await
    }

    /// For a request that the agents of an earlier build do not have.
    async fn ask_if_known(&self, question: &Question<'_>) -> Result<Option<Bytes>, Error> {
        match self.agents.ask(question, self.agents.patience()).await {
            Err(Error::NotFound(_)) => Ok(None),
            answer => answer.map(Some),
        }
    }

    async fn command(
        &self,
        method: Method,
        path: &str,
        content_type: &'static str,
        body: Bytes,
    ) -> Result<(), Error> {
        let question =
            Question { method, body: Some((content_type, body)), needs: COMMAND_NEEDS, ..self.get(path) };
        self.agents.ask(&question, self.agents.patience()).await.map(|_| self.agents.note_progress())
    }

    fn read_manifest(&self, bytes: &[u8]) -> Result<Manifest, Error> {
        let manifest: Manifest = MANIFEST.decode(bytes).map_err(garbled)?;
        if [manifest.parts.len(), manifest.tails.len()] != [manifest.spec.tables.len(); 2] {
            return Err(garbled("its tables and parts do not match"));
        }
        if let Some(table) = manifest.spec.tables.iter().find(|table| !is_plain_name(&table.name)) {
            let name = &table.name;
            return Err(Error::Refused(format!(
                "an agent's manifest has a table {name:?}, which no model may have"
            )));
        }
        self.agents.learn(manifest.pieces().flat_map(|piece| &piece.holders));
        Ok(manifest)
    }
}

fn from_json<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Error> {
    serde_json::from_slice(bytes).map_err(garbled)
}

fn garbled(problem: impl std::fmt::Display) -> Error {
    Error::Local(format!(
        "cannot read an agent's answer ({problem}); is it the same version of this program?"
    ))
}
