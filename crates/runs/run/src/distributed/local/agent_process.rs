//! Keeps one agent running, and leaves nothing of it behind.
//!
//! The agent leads a process group that holds its workers, so Ctrl-C on a terminal reaches only the command.
//! If the command is killed outright, the system kills the agent, and so its workers.

use std::io;
use std::net::TcpListener;
use std::os::fd::OwnedFd;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::{Arc, Mutex, MutexGuard, mpsc};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use rustix::io::retry_on_intr;
use rustix::process::{self, Pid, Signal, WaitId, WaitIdOptions, WaitOptions};

/// So that an agent that cannot start does not take a whole core to fail.
const RESTART_PAUSE: Duration = Duration::from_millis(200);

pub struct AgentProcess {
    agent: Arc<Mutex<Agent>>,
    thread: JoinHandle<()>,
}

struct Agent {
    pid: Pid,
    port: TcpListener,
    /// Until it is reaped, its id cannot pass to another process, so it is safe to signal.
    is_reaped: bool,
    is_ending: bool,
}

impl AgentProcess {
    /// Each life of the agent gets `port` as its standard input.
    pub fn start(mut command: Command, port: TcpListener) -> io::Result<Self> {
        port.set_nonblocking(true)?;
        command.stdin(OwnedFd::from(port.try_clone()?));
        // The workers of a dead agent become this process's children, so that it can wait for them.
        process::set_child_subreaper(Some(process::getpid()))?;
        tidewarp_process::die_with_this_thread(command.process_group(0));
        let (started, start) = mpsc::channel();
        // An agent dies with the thread that started it, so that thread must be the one that stays.
        let thread = thread::spawn(move || {
            let agent = spawn(&mut command)
                .map(|pid| Arc::new(Mutex::new(Agent { pid, port, is_reaped: false, is_ending: false })));
            let kept = agent.as_ref().ok().cloned();
            started.send(agent).ok();
            kept.inspect(|agent| keep(agent, &mut command));
        });
        Ok(Self { agent: start.recv().map_err(io::Error::other)??, thread })
    }

    pub fn pid(&self) -> u32 {
        lock(&self.agent).pid.as_raw_pid() as u32
    }

    pub fn ask_to_end(&self) {
        lock(&self.agent).is_ending = true;
        self.signal(Signal::TERM);
        self.signal(Signal::CONT);
    }

    pub fn has_ended(&self) -> bool {
        self.thread.is_finished()
    }

    pub fn turn_callers_away(&self) {
        turn_callers_away(&self.agent);
    }

    /// Returns once the agent and its workers are gone.
    pub fn end(self) {
        self.signal(Signal::KILL);
        self.thread.join().ok();
    }

    fn signal(&self, signal: Signal) {
        let agent = lock(&self.agent);
        if !agent.is_reaped {
            process::kill_process(agent.pid, signal).ok();
        }
    }
}

fn keep(agent: &Mutex<Agent>, command: &mut Command) {
    loop {
        let pid = lock(agent).pid;
        retry_on_intr(|| process::waitid(WaitId::Pid(pid), WaitIdOptions::EXITED | WaitIdOptions::NOWAIT))
            .ok();
        process::kill_process_group(pid, Signal::KILL).ok();
        lock(agent).is_reaped = true;
        while retry_on_intr(|| process::waitpgid(pid, WaitOptions::empty())).is_ok() {}
        while lock(agent).is_reaped {
            if lock(agent).is_ending {
                return;
            }
            let restart_at = Instant::now() + RESTART_PAUSE;
            while Instant::now() < restart_at {
                turn_callers_away(agent);
                thread::sleep(Duration::from_millis(1));
            }
            let mut agent = lock(agent);
            if !agent.is_ending
                && let Ok(pid) = spawn(command)
            {
                (agent.pid, agent.is_reaped) = (pid, false);
            }
        }
    }
}

/// While no agent has the port, those who call should learn that at once, as they would from a port that is closed.
fn turn_callers_away(agent: &Mutex<Agent>) {
    /// A flood of them must not keep the agent from being started.
    const AT_A_TIME: usize = 64;
    lock(agent).port.incoming().take(AT_A_TIME).map_while(Result::ok).for_each(drop);
}

fn spawn(command: &mut Command) -> io::Result<Pid> {
    command.spawn().map(|child| Pid::from_child(&child))
}

fn lock(agent: &Mutex<Agent>) -> MutexGuard<'_, Agent> {
    agent.lock().expect("nothing panics while it holds the lock")
}
