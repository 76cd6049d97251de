//! Gets a question answered by whichever agent can, without waiting long for any one of them.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::fs::{File, TryLockError};
use std::mem::replace;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use reqwest::header::{HeaderMap, HeaderValue};
use reqwest::{Method, Response, StatusCode, Url};
use tidewarp_api::{CLUSTER_HEADER, ErrorBody};
use tidewarp_checkpoint::{Address, PieceRef};
use tidewarp_credentials::{ClientCredentials, Token};
use tokio::time::{Instant, sleep, timeout};

use crate::Error;

const DEFAULT_PORT: u16 = 7400;
/// How late an answer may be before another agent is asked as well.
const HEDGE: Duration = Duration::from_millis(500);
/// Before an agent that failed is asked again.
const RETRY_PAUSE: Duration = Duration::from_millis(20);
/// How long one agent may take to begin its answer, beyond what the question needs.
const ANSWER_LIMIT: Duration = Duration::from_secs(20);
/// The system would try for minutes, ever more rarely, and so be slow to find a machine that has come back.
const CONNECT_LIMIT: Duration = Duration::from_secs(4);
/// How long an answer that has begun may stand still. It grows with the time already waited.
const STALL_LIMIT: Duration = Duration::from_secs(1);
/// How long an agent that failed is asked last.
const SUSPICION: Duration = Duration::from_secs(10);
const NOTABLE_DELAY: Duration = Duration::from_secs(3);
const FAILURES_SHOWN: usize = 8;

/// How the client and the agents know each other.
pub enum Trust {
    /// A local run: plain HTTP, and only to the agents named.
    Loopback(Token),
    /// TLS, to any machine that holds the cluster's credentials.
    Cluster(ClientCredentials),
}

/// The agents of one cluster. Clones share what is learnt about them.
#[derive(Clone)]
pub struct Agents(Arc<Shared>);

struct Shared {
    http: reqwest::Client,
    trust: Trust,
    patience: Duration,
    /// Told what is wrong when a question that has the full patience is long in being answered.
    tell_of_delay: fn(&str),
    roster: Mutex<Roster>,
    /// The launcher of a local run keeps this locked for as long as it keeps the agents' ports.
    launch_lock: OnceLock<File>,
}

#[derive(Default)]
struct Roster {
    known: Vec<Address>,
    /// How many of the first were named by the user. The rest were learnt, and may since have joined another cluster.
    named: usize,
    /// As a named agent last gave it.
    cluster: Option<HeaderValue>,
    failed_at: HashMap<Address, Instant>,
}

pub(crate) struct Question<'a> {
    pub method: Method,
    pub path: String,
    pub body: Option<(&'static str, Bytes)>,
    /// How long a healthy agent may need.
    pub needs: Duration,
    /// If it asks for a piece. Another agent may have what one lacks or has damaged.
    pub piece: Option<&'a PieceRef>,
}

pub(crate) struct Answer {
    pub headers: HeaderMap,
    pub body: Bytes,
}

impl Question<'_> {
    pub fn get(path: String) -> Self {
        Self { method: Method::GET, path, body: None, needs: Duration::ZERO, piece: None }
    }
}

impl Agents {
    /// Takes URLs, or just `HOST[:PORT]`. A question fails once no agent has answered it for `patience`.
    pub fn new(
        urls: &[impl AsRef<str>],
        trust: Trust,
        patience: Duration,
        tell_of_delay: fn(&str),
    ) -> Result<Self, Error> {
        let known = urls.iter().map(|url| address(url.as_ref(), &trust)).collect::<Result<_, _>>()?;
        let http = reqwest::Client::builder()
            .no_proxy()
            .connect_timeout(CONNECT_LIMIT)
            .redirect(reqwest::redirect::Policy::none());
        let http = match &trust {
            Trust::Cluster(credentials) => {
                http.use_preconfigured_tls(Arc::unwrap_or_clone(credentials.api_client()))
            }
            Trust::Loopback(_) => {
                // The library builds TLS settings even if it never uses them, and panics without a provider.
                Arc::unwrap_or_clone(tidewarp_credentials::provider()).install_default().ok();
                http
            }
        };
        let roster = Mutex::new(Roster { known, named: urls.len(), ..Roster::default() });
        Ok(Self(Arc::new(Shared {
            http: http.build().map_err(Error::local)?,
            trust,
            patience,
            tell_of_delay,
            roster,
            launch_lock: OnceLock::new(),
        })))
    }

    /// Sends nothing more once nobody has this file locked, since the ports may then be anyone's.
    #[must_use]
    pub fn only_while_locked(self, launch_lock: File) -> Self {
        self.0.launch_lock.set(launch_lock).ok();
        self
    }

    pub fn patience(&self) -> Duration {
        self.0.patience
    }

    /// A path on the first agent that was named.
    pub fn url(&self, path: &str) -> Option<String> {
        Some(format!("{}://{}{path}", self.0.trust.scheme(), self.roster().known.first()?))
    }

    /// The answer to a `GET` of this path, if some agent gives one soon.
    pub async fn glance(&self, path: &str) -> Result<Bytes, Error> {
        self.ask(&Question::get(path.into()), NOTABLE_DELAY).await
    }

    /// Adds machines that the cluster has named, to turn to if the present ones are lost.
    pub(crate) fn learn<'a>(&self, machines: impl IntoIterator<Item = &'a Address>) {
        // On loopback, a port that an earlier agent had may now be anyone's, and must not get the token.
        if matches!(self.0.trust, Trust::Cluster(_)) {
            let known = &mut self.roster().known;
            for machine in machines {
                if !known.contains(machine) {
                    known.push(machine.clone());
                }
            }
        }
    }

    pub(crate) fn known(&self) -> Vec<Address> {
        self.roster().known.clone()
    }

    /// Asks one agent, once, and gives up where [`Agents::ask`] would turn to another.
    pub(crate) async fn ask_only(&self, agent: &str, question: &Question<'_>) -> Result<Bytes, Error> {
        let response = timeout(question.needs + HEDGE, self.send(agent, question, Duration::ZERO)).await;
        let response = response.unwrap_or_else(|_| Err("no answer".into()));
        Ok(receive(response, question, STALL_LIMIT).await.map_err(Error::Unanswered)??.body)
    }

    /// Asks one agent after another, and takes the first good answer. It is empty for "204 No Content".
    pub(crate) async fn ask(&self, question: &Question<'_>, patience: Duration) -> Result<Bytes, Error> {
        Ok(self.ask_with_headers(question, patience).await?.body)
    }

    pub(crate) async fn ask_with_headers(
        &self,
        question: &Question<'_>,
        patience: Duration,
    ) -> Result<Answer, Error> {
        let mut unasked = self.candidates(question.piece);
        let mut attempts = FuturesUnordered::new();
        let (mut failures, mut has_told) = (BTreeMap::new(), false);
        let (mut waited, mut hedge) = (Duration::ZERO, question.needs + HEDGE);
        while waited < patience + question.needs {
            let (began, latest) = (Instant::now(), unasked.pop_front());
            if let Some(agent) = latest.clone() {
                let pause = if failures.contains_key(&agent) { RETRY_PAUSE } else { Duration::ZERO };
                failures.entry(agent.clone()).or_insert_with(|| "no answer".to_string());
                attempts.push(async move { (self.send(&agent, question, pause).await, agent) });
            }
            let failed = tokio::select! {
                Some((response, agent)) = attempts.next() => {
                    let failure = match receive(response, question, STALL_LIMIT + waited).await {
                        // An agent with less memory may refuse a submission that another is about to accept.
                        Ok(Err(refusal @ Error::Refused(_))) if question.method == Method::PUT => {
                            while let Some((response, _)) = attempts.next().await {
                                if let Ok(Ok(answer)) = receive(response, question, STALL_LIMIT + waited).await {
                                    return Ok(answer);
                                }
                            }
                            return Err(refusal);
                        }
                        Ok(answer) => return answer,
                        Err(failure) => failure,
                    };
                    failures.insert(agent.clone(), failure);
                    unasked.push_back(agent.clone());
                    Some(agent)
                }
                () = sleep(hedge) => latest,
            };
            self.roster().failed_at.extend(failed.map(|agent| (agent, Instant::now())));
            // Time for which this process was itself paused is not held against the cluster.
            waited += began.elapsed().min(hedge + STALL_LIMIT);
            hedge = HEDGE;
            if patience == self.0.patience
                && waited > question.needs + NOTABLE_DELAY
                && !replace(&mut has_told, true)
            {
                (self.0.tell_of_delay)(&describe(&failures));
            }
        }
        Err(Error::Unanswered(describe(&failures)))
    }

    fn candidates(&self, piece: Option<&PieceRef>) -> VecDeque<Address> {
        // Many pieces have the same holders, so their hashes choose who is asked first.
        let mut holders = piece.map_or(Vec::new(), |piece| piece.holders.clone());
        let first = piece.and_then(|piece| (piece.id.hash as usize).checked_rem(holders.len()));
        holders.rotate_left(first.unwrap_or(0));
        let roster = self.roster();
        let is_suspect =
            |agent: &Address| roster.failed_at.get(agent).is_some_and(|at| at.elapsed() < SUSPICION);
        let rank = |agent: &Address| holders.iter().position(|holder| holder == agent).unwrap_or(usize::MAX);
        let mut agents = roster.known.clone();
        agents.sort_by_cached_key(|agent| {
            (is_suspect(agent), rank(agent), roster.failed_at.get(agent).copied())
        });
        agents.into()
    }

    async fn send(&self, agent: &str, question: &Question<'_>, pause: Duration) -> Result<Response, String> {
        if !pause.is_zero() {
            sleep(pause).await;
        }
        if self.0.launch_lock.get().is_some_and(|file| !is_locked(file)) {
            return Err("the command that started it has ended".into());
        }
        let token = match &self.0.trust {
            Trust::Loopback(token) => token,
            Trust::Cluster(credentials) => credentials.token(),
        };
        let url = format!("{}://{agent}{}", self.0.trust.scheme(), question.path);
        let mut request = self.0.http.request(question.method.clone(), url).bearer_auth(token.reveal());
        if let Some((content_type, body)) = &question.body {
            request = request.header(reqwest::header::CONTENT_TYPE, *content_type).body(body.clone());
        }
        let (is_named, cluster) = {
            let Roster { known, named, cluster, .. } = &*self.roster();
            (known[..*named].iter().any(|it| **it == *agent), cluster.clone())
        };
        if let Some(cluster) = cluster.filter(|_| !is_named) {
            request = request.header(CLUSTER_HEADER, cluster);
        }
        let response = timeout(question.needs + ANSWER_LIMIT, request.send()).await;
        let response = response.map_err(|_| "no answer")?.map_err(root_cause)?;
        if is_named && response.status().is_success() {
            self.roster().cluster = response.headers().get(CLUSTER_HEADER).cloned();
        }
        Ok(response)
    }

    fn roster(&self) -> MutexGuard<'_, Roster> {
        self.0.roster.lock().expect("nothing panics while it holds the roster")
    }
}

impl Trust {
    fn scheme(&self) -> &'static str {
        if matches!(self, Self::Loopback(_)) { "http" } else { "https" }
    }
}

fn is_locked(file: &File) -> bool {
    matches!(file.try_lock_shared(), Err(TryLockError::WouldBlock))
}

/// Gives the last word on a question, or else why it should be asked again.
async fn receive(
    response: Result<Response, String>,
    question: &Question<'_>,
    stall_limit: Duration,
) -> Result<Result<Answer, Error>, String> {
    let mut response = response?;
    let mut body = Vec::with_capacity(response.content_length().unwrap_or(0).min(64 << 20) as usize);
    while let Some(chunk) =
        timeout(stall_limit, response.chunk()).await.map_err(|_| "it stalled")?.map_err(root_cause)?
    {
        body.extend_from_slice(&chunk);
    }
    let status = response.status();
    if status.is_success() {
        let is_intact = question.piece.is_none_or(|piece| piece.id.matches(&body));
        let answer = Answer { headers: std::mem::take(response.headers_mut()), body: body.into() };
        return if is_intact { Ok(Ok(answer)) } else { Err("its copy is damaged".into()) };
    }
    let message =
        serde_json::from_slice(&body).map_or_else(|_| status.to_string(), |ErrorBody { error }| error);
    match status {
        _ if question.piece.is_some() => Err(message),
        StatusCode::NOT_FOUND => Ok(Err(Error::NotFound(message))),
        StatusCode::GONE => Ok(Err(Error::Stopped(message))),
        StatusCode::REQUEST_TIMEOUT | StatusCode::TOO_MANY_REQUESTS => Err(message),
        _ if status.is_client_error() => Ok(Err(Error::Refused(message))),
        _ => Err(message),
    }
}

fn address(url: &str, trust: &Trust) -> Result<Address, Error> {
    let scheme = trust.scheme();
    let refusal = || Error::Refused(format!("`{url}` is not an agent's URL; expected {scheme}://HOST:PORT"));
    let rest = url.strip_prefix(&format!("{scheme}://")).unwrap_or(url);
    // Under a scheme that has no default port, 443 stays as written.
    let parsed =
        Url::parse(&format!("agent://{rest}")).ok().filter(|_| !rest.contains("://")).ok_or_else(refusal)?;
    Ok(format!("{}:{}", parsed.host_str().ok_or_else(refusal)?, parsed.port().unwrap_or(DEFAULT_PORT)).into())
}

/// The outer layers of a network error only repeat the URL.
fn root_cause(error: reqwest::Error) -> String {
    let causes = std::iter::successors(Some(&error as &dyn std::error::Error), |error| error.source());
    causes.last().map(ToString::to_string).unwrap_or_default()
}

fn describe(failures: &BTreeMap<Address, String>) -> String {
    let mut agents_by_failure = BTreeMap::<&str, Vec<&str>>::new();
    failures.iter().for_each(|(agent, failure)| agents_by_failure.entry(failure).or_default().push(agent));
    let line = |(failure, agents): (&str, Vec<&str>)| match agents.split_at_checked(FAILURES_SHOWN) {
        Some((shown, more @ [_, ..])) => format!("{} and {} more: {failure}", shown.join(", "), more.len()),
        _ => format!("{}: {failure}", agents.join(", ")),
    };
    format!(
        "no agent could answer ({})",
        agents_by_failure.into_iter().map(line).collect::<Vec<_>>().join("; ")
    )
}
