//! Gets a question answered by whichever agent can, without waiting long for any one of them.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::fs::{File, TryLockError};
use std::mem::replace;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::future::{OptionFuture, select_ok};
use futures_util::stream::FuturesUnordered;
use reqwest::header::{HeaderMap, HeaderValue};
use reqwest::{Method, Response, StatusCode, Url};
use serde::{Deserialize, Serialize};
use tidewarp_api::{CLUSTER_HEADER, ErrorBody};
use tidewarp_checkpoint::{Address, PieceRef};
use tidewarp_credentials::{ClientCredentials, Token};
use tokio::sync::{OnceCell, Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep};

use crate::Error;
use crate::headway::{Headway, until};
use crate::window::{Place, Window};

const DEFAULT_PORT: u16 = 7400;
/// How late an answer may be before another agent is asked as well.
const HEDGE: Duration = Duration::from_millis(500);
/// Before an agent that failed is asked again.
const RETRY_PAUSE: Duration = Duration::from_millis(20);
/// How long one try may stand still before it is given up, beyond what the question needs.
const ANSWER_LIMIT: Duration = Duration::from_secs(20);
/// The system would try for minutes, ever more rarely, and so be slow to find a machine that has come back.
const CONNECT_LIMIT: Duration = Duration::from_secs(4);
/// How long an answer that has begun may stand still before another agent is asked as well. It grows with the time already waited.
const STALL_LIMIT: Duration = Duration::from_secs(1);
/// How long an agent that failed is asked last.
const SUSPICION: Duration = Duration::from_secs(10);
const NOTABLE_DELAY: Duration = Duration::from_secs(3);
/// A longer body may take a slow link more time than an agent has to answer.
const LONG_BODY_BYTES: usize = 16 << 10;
/// At once. The coordinator would refuse many more, and each would then be sent to it again and again.
const MOST_SUBMISSIONS: usize = 16;
const FAILURES_SHOWN: usize = 8;
/// Any one of them leads to the rest.
const MOST_HOSTS_KEPT: usize = 5;

/// How the client and the agents know each other.
pub enum Trust {
    /// A local run: plain HTTP, and only to the agents named.
    Loopback(Token),
    /// TLS, to any machine that holds the cluster's credentials.
    Cluster(ClientCredentials),
}

/// What a command has learnt of its cluster, for later ones to find it by.
#[derive(Clone, Serialize, Deserialize)]
pub struct KnownCluster {
    id: String,
    hosts: Vec<Address>,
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
    /// The cluster's, which are learnt before its first question.
    hosts: OnceCell<Vec<Address>>,
    /// Of all pieces that are being fetched, since they share the link.
    downloads: Headway,
    window: Window,
    /// When the cluster last carried out a command or published a manifest. A question is not given up while it does.
    progress: Headway,
    /// See [`MOST_SUBMISSIONS`].
    submissions: Semaphore,
    /// It is shared by those that wait for manifests, and so counts them.
    watchers: Arc<()>,
    /// The launcher of a local run keeps this locked for as long as it keeps the agents' ports.
    launch_lock: OnceLock<File>,
}

#[derive(Default)]
struct Roster {
    known: Vec<Address>,
    /// How many of the first were named by the user. The rest were learnt, and may since have joined another cluster.
    named: usize,
    /// As a named agent last gave it, or as an earlier command knew it.
    cluster: Option<HeaderValue>,
    /// Whether even the named agents must be of that cluster.
    is_bound: bool,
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
            hosts: OnceCell::new(),
            downloads: Headway::default(),
            window: Window::new(),
            progress: Headway::default(),
            submissions: Semaphore::new(MOST_SUBMISSIONS),
            watchers: Arc::default(),
            launch_lock: OnceLock::new(),
        })))
    }

    /// Sends nothing more once nobody has this file locked, since the ports may then be anyone's.
    #[must_use]
    pub fn only_while_locked(self, launch_lock: File) -> Self {
        self.0.launch_lock.set(launch_lock).ok();
        self
    }

    /// For agents that were named some time ago. While any agent of that cluster answers, no other is believed.
    #[must_use]
    pub fn once_of(self, cluster: &KnownCluster) -> Self {
        self.learn(&cluster.hosts);
        self.roster().cluster = HeaderValue::try_from(&cluster.id).ok();
        self
    }

    /// For questions about the named agents themselves, which no other may answer.
    #[must_use]
    pub fn only_these(self) -> Self {
        self.0.hosts.set(Vec::new()).ok();
        self
    }

    /// Once some agent has answered.
    pub fn cluster(&self) -> Option<KnownCluster> {
        let hosts = self.0.hosts.get()?.iter().take(MOST_HOSTS_KEPT).cloned().collect();
        Some(KnownCluster { id: self.roster().cluster.as_ref()?.to_str().ok()?.into(), hosts })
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

    pub(crate) fn note_progress(&self) {
        self.0.progress.note();
    }

    pub(crate) async fn turn_to_submit(&self) -> SemaphorePermit<'_> {
        self.0.submissions.acquire().await.expect("it is never closed")
    }

    /// Its count of references is one more than the number of watchers.
    pub(crate) fn count_watcher(&self) -> Arc<()> {
        self.0.watchers.clone()
    }

    /// Waits until the link has room for the question, if that is a download.
    async fn place_for(&self, question: &Question<'_>) -> Option<Place<'_>> {
        OptionFuture::from(question.piece.map(|_| self.0.window.enter(&self.0.downloads))).await
    }

    /// Asks one agent, once, and gives up where [`Agents::ask`] would turn to another.
    pub(crate) async fn ask_only(&self, agent: &str, question: &Question<'_>) -> Result<Bytes, Error> {
        let (place, headway) = (self.place_for(question).await, Headway::default());
        let answer = tokio::select! {
            answer = self.attempt(agent, question, &headway) => answer,
            () = self.standstill(question, &headway, question.needs + HEDGE, STALL_LIMIT) => Err("no answer".into()),
        };
        let answer = answer.map_err(Error::Unanswered)??;
        place.into_iter().for_each(Place::note_arrival);
        Ok(answer.body)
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
        if matches!(self.0.trust, Trust::Cluster(_)) {
            self.0.hosts.get_or_try_init(|| self.find_hosts(patience)).await?;
        }
        self.ask_in_turn(question, patience).await
    }

    /// An agent names the hosts even while it is cut off from them, and can answer nothing else.
    async fn find_hosts(&self, patience: Duration) -> Result<Vec<Address>, Error> {
        #[derive(Default, Deserialize)]
        struct Listed {
            hosts: Vec<Address>,
        }
        let question = Question::get("/agent".into());
        if self.roster().cluster.is_some() {
            self.roster().is_bound = true;
            let question = Question { needs: CONNECT_LIMIT.min(patience), ..Question::get("/agent".into()) };
            let known = self.known();
            let tries = known.iter().map(|agent| Box::pin(self.ask_only(agent, &question)));
            let is_there = !known.is_empty() && select_ok(Vec::from_iter(tries)).await.is_ok();
            self.roster().is_bound = is_there;
        }
        let answer = self.ask_in_turn(&question, patience).await?;
        let Listed { hosts } = serde_json::from_slice(&answer.body).unwrap_or_default();
        self.learn(&hosts);
        Ok(hosts)
    }

    async fn ask_in_turn(&self, question: &Question<'_>, patience: Duration) -> Result<Answer, Error> {
        let mut place = self.place_for(question).await;
        let (mut unasked, headway) = (self.candidates(question.piece), &Headway::default());
        let mut attempts = FuturesUnordered::new();
        let (mut failures, mut has_told) = (BTreeMap::new(), false);
        let (mut waited, mut hedge) = (Duration::ZERO, question.needs + HEDGE);
        while waited < patience + question.needs {
            let (began, latest) = (Instant::now(), unasked.pop_front());
            if let Some(agent) = latest.clone() {
                let pause = failures.contains_key(&agent).then(|| sleep(RETRY_PAUSE));
                failures.entry(agent.clone()).or_insert_with(|| "no answer".to_string());
                attempts.push(async move {
                    OptionFuture::from(pause).await;
                    (self.attempt(&agent, question, headway).await, agent)
                });
            }
            let failed = tokio::select! {
                Some((outcome, agent)) = attempts.next() => {
                    let failure = match outcome {
                        // An agent with less memory may refuse a submission that another is about to accept.
                        Ok(Err(refusal @ Error::Refused(_))) if question.method == Method::PUT => {
                            while let Some((outcome, _)) = attempts.next().await {
                                if let Ok(Ok(answer)) = outcome {
                                    return Ok(answer);
                                }
                            }
                            return Err(refusal);
                        }
                        Ok(answer) => return answer.inspect(|_| place.into_iter().for_each(Place::note_arrival)),
                        Err(failure) => failure,
                    };
                    // The search for a missing piece must not hold up the others.
                    place = None;
                    failures.insert(agent.clone(), failure);
                    unasked.push_back(agent.clone());
                    Some(agent)
                }
                () = self.standstill(question, headway, hedge, STALL_LIMIT + waited) => latest,
            };
            self.roster().failed_at.extend(failed.map(|agent| (agent, Instant::now())));
            // Time for which this process was itself paused is not held against the cluster.
            waited += began.elapsed().min(hedge + STALL_LIMIT);
            hedge = HEDGE;
            // The cluster is only busy, and to ask every agent would make it more so.
            if patience == self.0.patience && self.0.progress.latest_since(began) > began {
                (hedge, waited) = (HEDGE * (1 << attempts.len().min(4)), waited.min(NOTABLE_DELAY));
            }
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

    /// Ends once it is time to ask another agent as well: after `hedge` with no answer, or `stall` with no more of one.
    async fn standstill(&self, question: &Question<'_>, headway: &Headway, hedge: Duration, stall: Duration) {
        let began = Instant::now();
        let hedge = question.piece.map_or(hedge, |_| hedge.max(self.0.window.usual_pause()));
        until(|| {
            let own = headway.latest_since(began);
            // Other downloads may be crowding it out, but they do not excuse a silent agent for ever.
            let moved = self.on_the_link(question, own).min(own + ANSWER_LIMIT);
            moved + if own == began { hedge } else { stall.max(hedge) }
        })
        .await;
    }

    fn on_the_link(&self, question: &Question<'_>, own_move: Instant) -> Instant {
        if question.piece.is_some() { self.0.downloads.latest_since(own_move) } else { own_move }
    }

    /// Gives one agent's last word on a question, or else why it should be asked again.
    async fn attempt(
        &self,
        agent: &str,
        question: &Question<'_>,
        of_question: &Headway,
    ) -> Result<Result<Answer, Error>, String> {
        let (began, own) = (Instant::now(), Headway::default());
        let note_move = || [&own, of_question].into_iter().for_each(Headway::note);
        let exchange = async {
            let mut response = self.send(agent, question).await?;
            let mut body = Vec::with_capacity(response.content_length().unwrap_or(0).min(64 << 20) as usize);
            // A body shows its progress only record by record, which may be seconds apart.
            let downloads =
                question.piece.filter(|_| response.status().is_success()).map(|_| &self.0.downloads);
            downloads.inspect(|it| it.note());
            while let Some(chunk) = response.chunk().await.map_err(root_cause)? {
                body.extend_from_slice(&chunk);
                note_move();
                downloads.inspect(|it| it.note());
            }
            judge(response, body, question)
        };
        // Buffers on the way hide how far an upload has come. The agent sees that, and refuses one that stands still.
        let upload = async {
            while question.body.as_ref().is_some_and(|(_, body)| body.len() > LONG_BODY_BYTES) {
                sleep(HEDGE / 2).await;
                if let Ok(response) = self.send(agent, &Question::get("/agent".into())).await {
                    response.bytes().await.inspect(|_| note_move()).ok();
                }
            }
            std::future::pending().await
        };
        let deadline = || self.on_the_link(question, own.latest_since(began)) + question.needs + ANSWER_LIMIT;
        tokio::select! {
            biased;
            outcome = exchange => outcome,
            never = upload => never,
            () = until(deadline) => Err("no answer".into()),
        }
    }

    async fn send(&self, agent: &str, question: &Question<'_>) -> Result<Response, String> {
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
            let Roster { known, named, cluster, is_bound, .. } = &*self.roster();
            (!is_bound && known[..*named].iter().any(|it| **it == *agent), cluster.clone())
        };
        if let Some(cluster) = cluster.filter(|_| !is_named) {
            request = request.header(CLUSTER_HEADER, cluster);
        }
        let response = request.send().await.map_err(root_cause)?;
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

fn judge(
    mut response: Response,
    body: Vec<u8>,
    question: &Question<'_>,
) -> Result<Result<Answer, Error>, String> {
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
