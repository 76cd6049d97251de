//! Where this cluster keeps its record: a locked file, the operator's etcd, or an etcd that the agents run.

use std::sync::Arc;
use std::time::Duration;

use tidewarp_credentials::Credentials;
use tidewarp_register::{EtcdTls, History, Host, Register, Supervision, SupervisionSettings, find_etcd};
use tokio::sync::Notify;

use super::options::{AgentOptions, Identity, split};
use crate::saved::{EtcdTie, Home, Tie, Trail};

/// The hosts that run etcd until some are declared dead.
const FIRST_VOTERS: usize = 5;
/// Between readings that only find out which etcd answers.
const INQUIRY_INTERVAL: Duration = Duration::from_millis(500);

pub(crate) struct Coordination {
    pub register: Register,
    /// Whether this host runs a member of etcd, and some other does not.
    pub is_one_of_few_voters: bool,
    supervision: Option<Supervision>,
    /// With the operator's etcd.
    tie: Option<Arc<EtcdTie>>,
    doubt: Notify,
}

impl Coordination {
    pub(crate) fn start(
        options: &AgentOptions,
        identity: &Identity,
        credentials: &Credentials,
        home: Option<&Arc<Home>>,
    ) -> anyhow::Result<Self> {
        let unsupervised = |register| Self {
            register,
            is_one_of_few_voters: false,
            supervision: None,
            tie: None,
            doubt: Notify::new(),
        };
        Supervision::remove_left_keys(&options.data.join("etcd"));
        if let Some(folder) = &options.local {
            return Ok(unsupervised(Register::file(tidewarp_process::Place {
                path: folder.clone(),
                follows_links: !options.follow_no_links,
            })?));
        }
        if let Some(home) = home.filter(|_| !options.etcd.is_empty()) {
            let AgentOptions { etcd_ca: authority, etcd_cert: certificate, etcd_key: key, .. } =
                options.clone();
            let register = Register::etcd(
                &options.etcd,
                &EtcdTls { authority, certificate, key },
                &options.etcd_name,
                match options.etcd_quota {
                    Some(quota) => History::KeepWithin { quota_bytes: quota.as_u64() },
                    None if options.etcd_compact => History::Compact,
                    None => History::Keep,
                },
            )?;
            let tie = Arc::new(EtcdTie::read(home.clone(), identity.line.cluster(), &options.etcd)?);
            let checker = tie.clone();
            let register = register.checked_by(Arc::new(move |etcd, record| checker.check(etcd, record)));
            return Ok(Self { tie: Some(tie), ..unsupervised(register) });
        }
        let host = |address| {
            split(address).map(|(name, port)| Host { name: name.into(), port: port.saturating_add(1) })
        };
        let me = identity.hosts.iter().position(|host| *host == identity.address);
        let etcd = match find_etcd() {
            Err(_) if me.is_none_or(|me| me >= FIRST_VOTERS && options.zone.is_none()) => "etcd".into(),
            found => found?,
        };
        let supervision = Supervision::start(SupervisionSettings {
            hosts: identity.hosts.iter().map(|address| host(address)).collect::<anyhow::Result<_>>()?,
            cluster: identity.line.shift(),
            me,
            zone: options.zone.clone(),
            listen: identity.listen.ip(),
            folder: options.data.join("etcd"),
            credentials: credentials.clone(),
            etcd,
        })?;
        let is_one_of_few_voters =
            identity.hosts.len() > FIRST_VOTERS && me.is_some_and(|me| me < FIRST_VOTERS);
        let register = supervision.register();
        Ok(Self { is_one_of_few_voters, supervision: Some(supervision), ..unsupervised(register) })
    }

    /// The id of the operator's etcd, once that is known, or 0 with any other register.
    pub(crate) fn etcd_id(&self) -> Option<u64> {
        let Some(tie) = &self.tie else { return Some(0) };
        if let Tie::To(etcd) = *tie.state.borrow() { Some(etcd) } else { None }
    }

    /// The operator's etcds that this machine has used.
    pub(crate) fn etcd_trail(&self) -> Trail {
        self.tie.as_ref().map_or_else(Trail::new, |tie| tie.trail())
    }

    /// For that of another agent of this cluster.
    pub(crate) fn take_etcd_trail(&self, trail: &Trail) {
        self.tie.iter().for_each(|tie| tie.take_trail(trail));
    }

    /// For when another agent names another etcd, which may have taken the place of this one's.
    pub(crate) fn doubt_etcd_id(&self) {
        self.doubt.notify_one();
    }

    /// Keeps that id current. It ends only if the command line turns out to name another etcd than the cluster's, and says so.
    pub(crate) async fn watch_etcd(&self) -> String {
        let Some(tie) = &self.tie else { return std::future::pending().await };
        let mut state = tie.state.subscribe();
        loop {
            if let Tie::Refused(refusal) = &*state.borrow_and_update() {
                return refusal.clone();
            }
            tokio::select! {
                _ = state.changed() => {}
                () = self.doubt.notified() => {
                    self.register.read().await.ok();
                    tokio::time::sleep(INQUIRY_INTERVAL).await;
                }
            }
        }
    }

    pub(crate) fn etcd_pid(&self) -> Option<u32> {
        self.supervision.as_ref()?.member_pid()
    }

    /// The positions of the hosts that run members of etcd. An operator's etcd has none.
    pub(crate) fn voters(&self) -> Vec<usize> {
        self.supervision.as_ref().map_or(Vec::new(), Supervision::voters)
    }

    pub(crate) async fn member_serves(&self, host: usize) -> bool {
        let Some(supervision) = &self.supervision else { return false };
        supervision.member_serves(host).await
    }

    /// Adds to a complaint what the operator can do about it.
    pub(crate) fn explain(&self, complaint: impl std::fmt::Display) -> String {
        match &self.supervision {
            Some(supervision) => format!("{complaint} ({})", supervision.requirement()),
            None => complaint.to_string(),
        }
    }

    /// A supervised etcd is compacted, and is never full.
    pub(crate) async fn lack_in_operators_etcd(&self) -> Option<tidewarp_register::Lack> {
        if self.supervision.is_none() { self.register.lack().await } else { None }
    }

    /// The operator's own etcd is the operator's to repair, so there this does nothing.
    pub(crate) async fn declare_dead(&self, hosts: &[usize]) -> tidewarp_register::Result<()> {
        match &self.supervision {
            Some(supervision) => supervision.declare_dead(hosts).await,
            None => Ok(()),
        }
    }
}
