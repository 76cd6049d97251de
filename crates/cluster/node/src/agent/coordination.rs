//! Where this cluster keeps its record: a locked file, the operator's etcd, or an etcd that the agents run.

use tidewarp_credentials::Credentials;
use tidewarp_register::{EtcdTls, History, Host, Register, Supervision, SupervisionSettings, find_etcd};

use super::options::{AgentOptions, Identity, split};

/// The hosts that run etcd until some are declared dead.
const FIRST_VOTERS: usize = 5;

pub(crate) struct Coordination {
    pub register: Register,
    /// Whether this host runs a member of etcd, and some other does not.
    pub is_one_of_few_voters: bool,
    supervision: Option<Supervision>,
}

impl Coordination {
    pub(crate) fn start(
        options: &AgentOptions,
        identity: &Identity,
        credentials: &Credentials,
    ) -> anyhow::Result<Self> {
        let unsupervised = |register| Ok(Self { register, is_one_of_few_voters: false, supervision: None });
        Supervision::remove_left_keys(&options.data.join("etcd"));
        if let Some(folder) = &options.local {
            return unsupervised(Register::file(tidewarp_process::Place {
                path: folder.clone(),
                follows_links: !options.follow_no_links,
            })?);
        }
        if !options.etcd.is_empty() {
            let AgentOptions { etcd_ca: authority, etcd_cert: certificate, etcd_key: key, .. } =
                options.clone();
            return unsupervised(Register::etcd(
                &options.etcd,
                &EtcdTls { authority, certificate, key },
                &options.etcd_name,
                match options.etcd_quota {
                    Some(quota) => History::KeepWithin { quota_bytes: quota.as_u64() },
                    None if options.etcd_compact => History::Compact,
                    None => History::Keep,
                },
            )?);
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
        Ok(Self { register: supervision.register(), is_one_of_few_voters, supervision: Some(supervision) })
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
