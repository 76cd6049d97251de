//! Finds the etcd binary, and runs one member with it.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::net::TcpListener;
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;

use tidewarp_credentials::{AUTHORITY_FILE, CERTIFICATE_FILE};
use tidewarp_process::die_with_this_thread;

use super::SupervisionSettings;
use super::hosts::{member_name, peer_urls};
use super::private_folder::PrivateFolder;
use super::room::{DATA_FOLDER, PRIVATE_FOLDER, Room};
use super::sockets::{CLIENT_SOCKET, PEER_SOCKET};
use crate::etcd::supervisor::Identity;
use crate::{Error, Result};

/// Looks at `TIDEWARP_ETCD`, then in a `.tools` folder above this program, then on the `PATH`.
pub fn find_etcd() -> Result<PathBuf> {
    if let Some(path) = std::env::var_os("TIDEWARP_ETCD") {
        return fs::canonicalize(&path).map_err(Error::at(path.as_ref()));
    }
    let program = std::env::current_exe().unwrap_or_default();
    // Only in a checkout: anyone might own a `.tools` in a shared folder further up.
    let checkouts = program.ancestors().filter(|folder| folder.join("Cargo.lock").is_file()).take(1);
    let search_path = std::env::var_os("PATH").unwrap_or_default();
    let folders = checkouts.map(|folder| folder.join(".tools")).chain(std::env::split_paths(&search_path));
    folders.map(|folder| folder.join("etcd")).find(|path| path.is_absolute() && path.is_file()).ok_or_else(
        || {
            Error::Settings(
                "no etcd found: install etcd-server, run scripts/fetch-etcd.sh or set TIDEWARP_ETCD".into(),
            )
        },
    )
}

/// The reasons for these are in journal/coordination.md.
const TUNING: [&str; 11] = [
    "--heartbeat-interval=50",
    "--election-timeout=400",
    "--pre-vote",
    // No member ever reads its disk again, so syncing would only make it wait behind checkpoints.
    "--unsafe-no-fsync",
    // The check refuses to add a member while another is down, and for 5 s after.
    "--strict-reconfig-check=false",
    "--snapshot-count=500",
    "--max-wals=2",
    "--enable-grpc-gateway=false",
    "--grpc-keepalive-interval=30s",
    "--logger=zap",
    // A member warns of every message to a dead peer and of every stranger, and would fill the disk.
    "--log-level=error",
];

const LONGEST_LOG: u64 = 1 << 20;

/// What each of a host's members is given.
pub(super) struct Outfit {
    pub keys: [String; 3],
    /// One that the next agent must take. A folder that is gone cannot show that agent that the member still runs.
    pub port: Option<TcpListener>,
}

/// Killed when dropped, and by the kernel when the thread that started it ends.
pub(super) struct MemberProcess {
    child: Child,
    /// A full disk may not even take an empty file.
    log: Option<File>,
    pub has_answered: bool,
    private: PrivateFolder,
    room: Room,
}

impl MemberProcess {
    pub fn start(
        settings: &SupervisionSettings,
        outfit: &Outfit,
        room: Room,
        me: Identity,
        members: &[Identity],
        founding: bool,
    ) -> io::Result<Self> {
        let private = PrivateFolder::prepare(room.path().join(PRIVATE_FOLDER), &outfit.keys)?;
        let urls = |identity| peer_urls(&settings.hosts, identity).ok_or(io::Error::other("unknown host"));
        let mut cluster = Vec::new();
        for &member in members {
            cluster
                .extend(urls(member)?.map(|url| format!("{}={url}", member_name(&settings.hosts, member))));
        }

        let mut command = Command::new(&settings.etcd);
        command.current_dir(&private.path).env_clear().env("GOMAXPROCS", "2").args(TUNING);
        command
            .args(["--name", &member_name(&settings.hosts, me)])
            .arg("--data-dir")
            .arg(room.path().join(DATA_FOLDER));
        // The cluster's id is a hash of these URLs, and so differs from that of every earlier etcd.
        command.args(["--initial-cluster", &cluster.join(",")]);
        command.args(["--initial-cluster-state", if founding { "new" } else { "existing" }]);
        command.args(["--initial-advertise-peer-urls", &urls(me)?.join(",")]);
        command.arg(format!("--listen-peer-urls=unix://{PEER_SOCKET}"));
        command.args(["--peer-trusted-ca-file", AUTHORITY_FILE]);
        command.args(["--peer-cert-file", CERTIFICATE_FILE, "--peer-key-file", &private.key_path()]);
        command
            .args(["listen", "advertise"].map(|verb| format!("--{verb}-client-urls=unix://{CLIENT_SOCKET}")));
        let log = settings.folder.join("etcd.log");
        let _ = fs::rename(&log, settings.folder.join("etcd.previous.log"));
        let log = File::options().create(true).append(true).open(log).ok();
        let stderr = log.as_ref().map(File::try_clone).transpose()?.map_or_else(Stdio::null, Stdio::from);
        let port = outfit.port.as_ref().map(TcpListener::try_clone).transpose()?.map(OwnedFd::from);
        command.stdin(port.map_or_else(Stdio::null, Stdio::from)).stdout(Stdio::null()).stderr(stderr);
        die_with_this_thread(&mut command);
        Ok(Self { child: command.spawn()?, log, has_answered: false, private, room })
    }

    pub fn id(&self) -> u32 {
        self.child.id()
    }

    pub fn private_folder(&self) -> Arc<File> {
        self.private.descriptor.clone()
    }

    /// It would seem to serve over the connections that it has, until it needs another or takes its next snapshot.
    pub fn has_lost_files(&self) -> bool {
        let private = |name| self.private.path.join(name);
        let own = [private(CLIENT_SOCKET), private(PEER_SOCKET), self.room.path().join(DATA_FOLDER)];
        let mut wanted = own
            .into_iter()
            .filter(|_| self.has_answered)
            .chain([AUTHORITY_FILE, CERTIFICATE_FILE].map(private));
        wanted.any(|path| path.try_exists().is_ok_and(|exists| !exists))
    }

    /// A member without a quorum logs every request that it fails, for as long as that lasts.
    pub fn trim_log(&self) {
        if let Some(log) = &self.log
            && log.metadata().is_ok_and(|file| file.len() > LONGEST_LOG)
        {
            let _ = log.set_len(0);
        }
    }

    pub fn has_ended(&mut self) -> bool {
        matches!(self.child.try_wait(), Ok(Some(_)))
    }
}

impl Drop for MemberProcess {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

pub(super) fn remove_folder(folder: &Path) -> io::Result<()> {
    match fs::remove_dir_all(folder) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        outcome => outcome,
    }
}
