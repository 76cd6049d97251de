//! A cluster within this machine: agents as child processes on loopback, each with a data folder.

mod agent_process;
pub mod checkpoints;
pub mod files;
mod janitor;

use std::convert::Infallible;
use std::fs::{self, File, Permissions};
use std::io;
use std::net::{Ipv4Addr, TcpListener};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use tidewarp_checkpoint::RunId;
use tidewarp_client::Agents;
use tidewarp_credentials::{Credentials, TOKEN_FILE, Token};
use tidewarp_results::{Folder, Writer};
use tokio::time::{sleep, timeout};

use self::agent_process::AgentProcess;
use self::files::{CREDENTIALS, LOGS};
use self::janitor::Janitor;
use super::cluster_file::{ClusterFile, Machine};
use crate::access::Access;
use crate::progress::note;
use crate::request::Job;

const FILE_INTERVAL: Duration = Duration::from_millis(50);
const AGENT_LIMIT: Duration = Duration::from_millis(500);
/// How long agents get, at the end, to finish the streams that other clients are reading.
const DRAIN_LIMIT: Duration = Duration::from_secs(5);

/// Dropping it ends every process, and waits until they are gone.
pub struct LocalCluster {
    folder: Arc<Writer>,
    file: ClusterFile,
    agent_processes: Vec<AgentProcess>,
    /// Tells other commands that the ports are still this one's, so it is dropped before them.
    _launch_lock: File,
    /// They listen from first to last, and each life of an agent is handed its own. A port that was free for a moment
    /// could be taken by any user of the machine, who would then be sent the token.
    ports: Vec<TcpListener>,
    /// A machine may have no shell.
    _janitor: Option<Janitor>,
}

impl LocalCluster {
    pub fn start(folder: &Arc<Writer>, machines: u32, job: &Job) -> anyhow::Result<Self> {
        note(format_args!(
            "A local run: its {} copies of each checkpoint share this host, and would be lost with it.",
            job.settings.copies
        ));
        let root = std::path::absolute(folder.path())?;
        let ports = (0..machines)
            .map(|_| TcpListener::bind((Ipv4Addr::LOCALHOST, 0)))
            .collect::<Result<Vec<_>, _>>()?;
        let hosts = ports
            .iter()
            .map(|port| Ok(port.local_addr()?.to_string()))
            .collect::<anyhow::Result<Vec<_>>>()?;

        // Each command has new credentials, so a token that got out is soon worth nothing.
        folder.remove(ClusterFile::NAME).ok();
        [files::MACHINES, LOGS].iter().try_for_each(|name| folder.make_folder(name))?;
        files::make_way_for_agents(folder)?;
        fs::set_permissions(folder.place(files::SHARED), Permissions::from_mode(0o700))?;
        folder.remove_all(CREDENTIALS)?;
        let token = Credentials::create(&folder.place(CREDENTIALS), &[Ipv4Addr::LOCALHOST.to_string()])?
            .token()
            .reveal()
            .into();

        let _launch_lock =
            File::options().read(true).write(true).open(folder.place(CREDENTIALS).join(TOKEN_FILE))?;
        _launch_lock.lock()?;

        let file = ClusterFile { token, salt: Token::random().reveal().into(), machines: Vec::new() };
        let _janitor = Janitor::start(&folder.place(""), &file.token).ok();
        let mut cluster =
            Self { folder: folder.clone(), file, agent_processes: Vec::new(), _launch_lock, ports, _janitor };
        let budget = agents_budget(&folder.place(""));
        for (index, name) in hosts.iter().enumerate() {
            let data = Path::new(files::MACHINES).join(index.to_string());
            let log = File::options()
                .create(true)
                .append(true)
                .open(folder.place(LOGS).join(format!("{index}.log")))?;
            let mut agent = Command::new(std::env::current_exe()?);
            // With paths from there, it keeps to the folder if that is moved.
            agent.current_dir(folder.place(""));
            agent.args(["agent", "--hosts", &hosts.join(","), "--address", name, "--listener-on-stdin"]);
            agent
                .arg("--data")
                .arg(&data)
                .arg("--credentials")
                .arg(CREDENTIALS)
                .arg("--local")
                .arg(files::REGISTER);
            agent.args(["--follow-no-links", "--memory", &budget.to_string()]);
            agent.args(["--parent", &std::process::id().to_string()]);
            agent.stdout(log.try_clone()?).stderr(log);
            let agent_process = AgentProcess::start(agent, cluster.ports[index].try_clone()?)?;
            let (agent_pid, run_url) = (agent_process.pid(), run_url(name, job.run));
            cluster.file.machines.push(Machine {
                name: name.clone(),
                data: root.join(data).to_string_lossy().into(),
                agent_pid,
                worker_pids: Vec::new(),
                run_url,
            });
            cluster.agent_processes.push(agent_process);
        }
        Ok(cluster)
    }

    /// The agents of the command that is at work in a folder, for another command. After a power cut, its
    /// `cluster.json` stays, and names ports that may now be anyone's.
    pub fn agents_in(folder: &Folder, access: &Access) -> anyhow::Result<Option<Agents>> {
        let Some(file) = ClusterFile::read(folder)? else { return Ok(None) };
        let Ok(lock) = File::open(folder.path().join(CREDENTIALS).join(TOKEN_FILE)) else { return Ok(None) };
        if io::read_to_string(&lock)?.trim() != file.token || lock.try_lock_shared().is_ok() {
            return Ok(None);
        }
        Ok(Some(access.local_agents(&file.run_urls(), &file.token)?.only_while_locked(lock)))
    }

    pub fn logs(folder: &Folder) -> PathBuf {
        folder.path().join(LOGS)
    }

    pub fn run_urls(&self) -> Vec<String> {
        self.file.run_urls()
    }

    pub fn token(&self) -> &str {
        &self.file.token
    }

    pub async fn keep_file_current(&self, run: RunId, access: &Access) -> anyhow::Result<Infallible> {
        let alone = |url| access.local_agents(&[url], self.token());
        let agents = self.run_urls().into_iter().map(alone).collect::<anyhow::Result<Vec<_>>>()?;
        let (mut file, mut written) = (self.file.clone(), None);
        file.machines.iter_mut().for_each(|machine| machine.run_url = run_url(&machine.name, run));
        loop {
            let answers = join_all(agents.iter().map(|agent| timeout(AGENT_LIMIT, agent.agent()))).await;
            for ((machine, agent_process), answer) in
                file.machines.iter_mut().zip(&self.agent_processes).zip(answers)
            {
                let pid = agent_process.pid();
                match answer {
                    Ok(Ok(agent)) if agent.pid == pid => machine.worker_pids = agent.worker_pids,
                    // An agent that is only paused still has its workers.
                    _ if machine.agent_pid == pid => {}
                    _ => machine.worker_pids.clear(),
                }
                machine.agent_pid = pid;
            }
            // On a full disk the run itself says what is wrong, and this is tried again.
            if written.as_ref() != Some(&file)
                && self.folder.write_private_json(ClusterFile::NAME, &file).is_ok()
            {
                written = Some(file.clone());
            }
            sleep(FILE_INTERVAL).await;
        }
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        self.agent_processes.iter().for_each(AgentProcess::ask_to_end);
        let deadline = Instant::now() + DRAIN_LIMIT;
        while !self.agent_processes.iter().all(AgentProcess::has_ended) && Instant::now() < deadline {
            // Those that remain ask the others whether they still have readers.
            self.agent_processes.iter().filter(|it| it.has_ended()).for_each(AgentProcess::turn_callers_away);
            std::thread::sleep(Duration::from_millis(1));
        }
        self.agent_processes.drain(..).for_each(AgentProcess::end);
        // Its process ids may soon be somebody else's.
        self.folder.remove(ClusterFile::NAME).ok();
        self.folder.remove_all(CREDENTIALS).ok();
    }
}

/// An agent takes a scenario of up to a quarter of its budget. This one's files are in the folder, and so are the tables
/// that a chain may send along with it. The budget also decides how many parts are made at once.
fn agents_budget(folder: &Path) -> u64 {
    const BYTES_FOR_A_CORE: u64 = 64 << 20;
    fn bytes_under(path: &Path) -> u64 {
        match path.symlink_metadata() {
            Ok(found) if found.is_dir() => {
                path.read_dir().into_iter().flatten().flatten().map(|it| bytes_under(&it.path())).sum()
            }
            found => found.map_or(0, |file| file.len()),
        }
    }
    let tables = if folder.join(Folder::CHAIN).exists() { bytes_under(&folder.join("runs")) } else { 0 };
    let scenario = bytes_under(&folder.join(crate::request::FILES)) + tables;
    let cores = std::thread::available_parallelism().map_or(1, |cores| cores.get() as u64);
    let for_parts = (cores * BYTES_FOR_A_CORE).min(tidewarp_process::machine_bytes() / 8);
    tidewarp_node::USUAL_BUDGET.max(8 * scenario).max(for_parts)
}

fn run_url(agent: &str, run: RunId) -> String {
    format!("http://{agent}/runs/{run}")
}
