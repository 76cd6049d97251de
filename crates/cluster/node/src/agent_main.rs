//! The agent process.
//!
//! It has three sets of threads, so that slow work never delays urgent work:
//! - the **main** thread runs the state machine, with the control lanes and the workers' sockets;
//! - **transfer** threads serve the bulk lanes and the API, and their blocking threads do the work that blocks;
//! - **background** threads, which give way to workers, stream rows to readers.

use std::fs::File;
use std::hash::BuildHasher;
use std::io::{self, IsTerminal};
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context as _;
use tidewarp_agent::{Agent, AgentInput, Saved};
use tidewarp_checkpoint::{ClusterId, PieceStore};
use tidewarp_credentials::Credentials;
use tidewarp_kernel::Catalog;
use tidewarp_messages::{AgentConfig, CoreSet};
use tidewarp_model::hash::mix;
use tokio::runtime::Builder;
use tokio::signal::unix::{SignalKind, signal};
use tracing::level_filters::LevelFilter;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::layer::SubscriberExt;
use tracing_subscriber::util::SubscriberInitExt;

use crate::agent::{
    AgentOptions, Builders, Coordination, Driver, Greeting, Handle, Io, Links, LogFormat, Reach, Site,
    TaskThreads, Workers,
};
use crate::http::{Context, Server};
use crate::listener;
use crate::os::spool::RealSpool;
use crate::os::{SharedStorage, build, data_folder, room, speed};
use crate::saved::{Home, Portion, WrongLine, open_volume, unreadable_catalog};
use crate::transport::doors::Doors;
use crate::transport::net;
use crate::transport::siblings::{self, Lender};

/// How long an agent's last life may take to let go of its folder and its port.
const HANDOVER: Duration = Duration::from_secs(5);

/// Those of half a second, if 250 runs are submitted in each.
const CHANGES_IN_RECORD: usize = 128;
const UNREADABLE: &str = "cannot read what this agent has saved";

/// Serves until the process is killed or gets SIGTERM. It returns only if it cannot start. Workers are started as
/// this same program with the one argument `worker`, which must lead to [`crate::run_worker`]. Likewise `builder` must
/// lead to [`crate::run_builder`].
pub fn run_agent(options: AgentOptions, catalog: Catalog) -> anyhow::Result<()> {
    options.parent.map(tidewarp_process::die_with_parent).transpose()?;
    tidewarp_process::allow_many_files()?;
    let cores = std::thread::available_parallelism()?.get();
    tidewarp_process::reuse_large_blocks(cores, options.memory.as_u64());
    start_logging(options.log_format);
    let identity = options.identity()?;
    let mut credentials = Credentials::load(&options.credentials)?;
    if options.local.is_none() {
        // Its own name only, so that no handshake grows with the list of hosts.
        credentials = credentials.for_hosts(&[&identity.address])?;
    }
    let _lock = take_data_folder(&options, &identity.address)
        .with_context(|| format!("cannot take {}", options.data.display()))?;
    let listener = if options.listener_on_stdin {
        net::inherit_listener(identity.listen)
    } else {
        retry_while(io::ErrorKind::AddrInUse, || net::listen(identity.listen))
    };
    let listener = listener.with_context(|| format!("cannot listen on {}", identity.listen))?;
    let volume = open_volume(&options.data, options.store.as_deref(), &identity.address)?;
    let suffixes = volume.suffixes().unwrap_or_else(|_| vec![String::new()]);
    suffixes.iter().filter_map(|it| volume.path_of(it)).for_each(|it| data_folder::make_private(&it));
    // A local run's disks never leave it, and its ports differ at each launch.
    let (is_local, line) = (options.local.is_some(), identity.line);
    let home = (!is_local).then(|| Home::open(volume.clone(), line).map(Arc::new)).transpose();
    let home =
        home.map_err(|error| if error.is::<WrongLine>() { error } else { error.context(UNREADABLE) })?;
    let coordination = Arc::new(Coordination::start(&options, &identity, &credentials, home.as_ref())?);
    let disk: SharedStorage = match &home {
        Some(home) => home.clone(),
        None if options.follow_no_links => {
            Arc::new(crate::RealDisk::inside(&options.data).following_no_links())
        }
        None => volume.open(""),
    };
    if home.is_some() {
        unreadable_catalog::set_aside_if_others_serve(&*disk, &identity, &credentials).context(UNREADABLE)?;
    }
    if let Some(Err(error)) = home.as_ref().map(|home| home.finish_adoption(&identity.address)) {
        tracing::warn!(%error, "cannot finish an adoption that was cut short; repeat `tidewarp adopt`");
    }
    let saved = Saved::recover(&*disk, &identity.address).context(UNREADABLE)?;
    let portions = home.as_ref().map(|home| home.portions()).transpose()?.unwrap_or_default();
    let others = Vec::from_iter(portions.iter().flat_map(|it| it.folders.clone())).join(", ");
    if let Some(home) = home.as_ref().filter(|_| !others.is_empty()) {
        tracing::info!("this agent serves the folder {}, which must stay, and not {others}", home.name());
    }
    let provenance = Portion::provenance(&portions);
    for Portion { owner, .. } in portions.iter().filter(|it| it.at_stake().next().is_some()) {
        match owner.filter(|&it| it != line.cluster()) {
            Some(other) => tracing::warn!(
                "this machine holds runs of the cluster {other}. If that is this one under new hosts, add `--cluster-id {other}` \
                 to the line of every agent. Otherwise `tidewarp adopt --from {other}` takes them in"
            ),
            None => tracing::info!("this machine holds runs in another folder; `tidewarp runs` says more"),
        }
    }
    // A new record awaits all of these.
    let awaited = [&identity.address].into_iter().chain(identity.hosts.iter().take(5));
    let awaited =
        Vec::from_iter(awaited.chain(saved.catalog.catalog.guests()).chain(&identity.hosts).cloned());
    let core_set = crate::os::host_sample::core_set(chassis());
    let config = AgentConfig {
        clock_origin: std::time::UNIX_EPOCH.elapsed().unwrap_or_default(),
        cluster: home.as_ref().map(|_| line.cluster()),
        is_original: home
            .as_ref()
            .is_some_and(|home| home.is_original || home.had_hosts_among(&awaited, options.name_in_etcd())),
        address: identity.address.clone(),
        hosts: identity.hosts.clone(),
        incarnation: std::hash::RandomState::new().hash_one(Instant::now()),
        build: build::identify()?,
        cores: options.cores.unwrap_or(cores as u32),
        zone: options.zone.as_deref().map(Into::into),
        chassis: chassis(),
        store: options.store.as_deref().map(store_id),
        // Agents of a cluster must first prove that they share one.
        core_set: core_set.filter(|_| is_local),
        machine_timeout: options.machine_timeout(),

        is_voter: coordination.is_one_of_few_voters,
        memory_bytes: Some(tidewarp_process::machine_bytes()).filter(|&bytes| bytes > 0).unwrap_or(u64::MAX),
        budget_bytes: options.memory.as_u64(),
        changes_in_record: CHANGES_IN_RECORD,
        keep: options.keep,
        hold: tidewarp_process::hold::time,
    };
    let greeting = Greeting {
        etcd_trail: Vec::new(),
        address: config.address.clone(),
        incarnation: config.incarnation,
        build: config.build,
        cluster: ClusterId(line.hash.0 ^ mix(line.shift()) ^ mix(0)),
        etcd: None,
    };
    let unreadable_runs = PieceStore(&*disk).contents()?.unreadable;
    for (run, unreadable) in &unreadable_runs {
        let reader = unreadable.reader();
        tracing::warn!(
            "{unreadable}; the files of run {run} are left untouched, and {reader} can salvage its results"
        );
    }

    let main = Builder::new_current_thread().enable_all().build()?;
    let transfer = Builder::new_multi_thread()
        .thread_name("transfer")
        .worker_threads(cores.clamp(2, 4))
        .enable_all()
        .build()?;
    let tasks = Arc::new(TaskThreads::new(cores)?);
    let background = Builder::new_multi_thread()
        .thread_name("background")
        .worker_threads(cores.min(4))
        .max_blocking_threads(cores.min(4))
        .on_thread_start(tidewarp_process::lower_priority)
        .enable_all()
        .build()?;

    let (handle, inbox) = Handle::new(RealSpool::new(&options.data, options.memory.as_u64())?);
    let links = Links::new(
        greeting,
        Some(coordination.clone()),
        handle.clone(),
        &credentials,
        main.handle().clone(),
        transfer.handle().clone(),
    );
    let position = identity.hosts.iter().position(|host| *host == identity.address).unwrap_or(0);
    let neighbours = tidewarp_messages::neighbours(&identity.hosts, position, 0);
    neighbours.iter().filter(|&host| *host != identity.address).for_each(|host| links.introduce(host));
    let doors = Doors::default();
    let reach = match &options.local {
        Some(folder) => Reach::Local(folder.clone()),
        None => Reach::Relay(doors.clone(), links.clone()),
    };
    let register = coordination.register.clone();
    tracing::info!(address = %identity.address, listen = %identity.listen, cluster = %line.cluster(), "agent started");

    let context = Context {
        identity: identity.clone(),
        agent: handle.clone(),
        disk: disk.clone(),
        room: room::watch(&options.data, options.store.as_deref())?,
        home: home.clone(),
        unreadable_runs,
        coordination: coordination.clone(),
        credentials: credentials.clone(),
        local: options.local.is_some(),
        cores: config.cores,
        budget_bytes: options.memory.as_u64(),
        foreground: transfer.handle().clone(),
        background: background.handle().clone(),
    };
    transfer.spawn(room::report(context.room.clone(), handle.clone()));
    let server = Arc::new(Server::new(context)?);
    let lender = Lender::default();
    if let Some(looks) = core_set.filter(|_| !is_local) {
        let _runtime = transfer.enter();
        if let Err(error) = lender.open(config.incarnation, &credentials) {
            tracing::warn!(%error, "cannot share memory with other agents on this computer");
        } else {
            let (agent, credentials) = (handle.clone(), credentials.clone());
            transfer.spawn(async move {
                let id = siblings::recognise(looks.id ^ mix(config.build), &credentials).await;
                agent.tell(AgentInput::CoreSet(CoreSet { id, ..looks })).await;
                tracing::info!(computer = %format_args!("{id:016x}"), "this agent has found its computer");
            });
        }
    }
    let site = Site {
        archive: server.archive(),
        transfer: transfer.handle().clone(),
        credentials: credentials.clone(),
        reach,
        lender,
        budget_bytes: options.memory.as_u64(),
    };
    transfer.block_on(async {
        tokio::spawn(listener::accept_all(
            tokio::net::TcpListener::from_std(listener)?,
            links.clone(),
            doors,
            server.clone(),
        ));
        // With a handler, a write past a limit on file size fails like one to a full disk, and does not kill.
        drop(signal(SignalKind::from_raw(rustix::process::Signal::XFSZ.as_raw()))?);
        let (mut terminated, server) = (signal(SignalKind::terminate())?, server.clone());
        let drain_timeout = if options.local.is_some() { Duration::ZERO } else { options.drain_timeout };
        tokio::spawn(async move {
            terminated.recv().await;
            let asked_again = async {
                tokio::time::sleep(tidewarp_process::SIGNALS_ECHO).await;
                signal(SignalKind::terminate()).ok()?.recv().await
            };
            tokio::select! {
                () = server.drain_before_exit(drain_timeout) => {}
                Some(()) = asked_again => {}
            }
            server.let_streams_end().await;
            // Nothing needs saving: whatever was promised is already synced.
            std::process::exit(0)
        });
        io::Result::Ok(())
    })?;
    if home.is_some() {
        transfer.spawn(speed::remember(handle.clone(), options.data.clone(), config.cores));
    }
    transfer.spawn(async move {
        tracing::error!("{}", coordination.watch_etcd().await);
        std::process::exit(WrongLine::EXIT_CODE)
    });
    transfer.spawn(server.clone().look_for_leftovers());
    transfer.spawn(server.clone().attend_to_drains());
    let mut agent = Agent::new(config, saved, Duration::ZERO);
    agent.handle(Duration::ZERO, AgentInput::Provenance(provenance));
    main.block_on(async {
        let workers = Workers::new(handle.clone(), site)?;
        let builders = Arc::new(Builders::new(is_local));
        let (tasks, transfer) = (tasks.clone(), transfer.handle().clone());
        let outputs = Io { handle, links, workers, builders, register, disk, catalog, tasks, transfer };
        Driver::new(agent, outputs).run(inbox).await;
        unreachable!("the driver never ends")
    })
}

/// The kernel's id for this boot, which its containers share. Agents that cannot read theirs count as on one computer.
fn chassis() -> u128 {
    let id = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default();
    u128::from_str_radix(&id.trim().replace('-', ""), 16).unwrap_or(0)
}

/// Folders of one bucket are in one store.
fn store_id(url: &str) -> NonZeroU32 {
    let bucket = url.strip_prefix("s3://").and_then(|rest| rest.split('/').next());
    let hasher = std::hash::BuildHasherDefault::<std::hash::DefaultHasher>::new();
    NonZeroU32::MIN | hasher.hash_one(bucket.unwrap_or(url.trim_end_matches('/'))) as u32
}

fn start_logging(format: LogFormat) {
    let level = std::env::var("TIDEWARP_LOG").ok().and_then(|level| level.parse().ok());
    // A log on a full disk must not end the agent.
    let logs =
        tracing_subscriber::fmt().with_writer(io::stderr).log_internal_errors(false).with_target(false);
    let level = level.unwrap_or(LevelFilter::INFO);
    // The libraries would log every packet.
    let only_own = Targets::new().with_default(LevelFilter::INFO).with_target("tidewarp", level);
    let logs = logs.with_max_level(level);
    match format {
        LogFormat::Text => logs.with_ansi(io::stderr().is_terminal()).finish().with(only_own).init(),
        LogFormat::Json => logs.json().flatten_event(true).finish().with(only_own).init(),
    }
}

fn take_data_folder(options: &AgentOptions, address: &str) -> anyhow::Result<File> {
    // Whoever can read what an agent saves needs no token.
    rustix::process::umask(rustix::fs::Mode::RWXG | rustix::fs::Mode::RWXO);
    let (saved, is_on_cluster) = (options.data.join("saved"), options.local.is_none());
    if is_on_cluster && options.store.is_none() {
        data_folder::check_is_own_disk(&saved)?;
    }
    let lock = data_folder::lock(&options.data, HANDOVER)?;
    if is_on_cluster {
        data_folder::claim(&options.data, address)?;
    }
    Ok(lock)
}

fn retry_while<T>(obstacle: io::ErrorKind, attempt: impl Fn() -> io::Result<T>) -> io::Result<T> {
    let began = Instant::now();
    loop {
        match attempt() {
            Err(error) if error.kind() == obstacle && began.elapsed() < HANDOVER => {}
            outcome => return outcome,
        }
        std::thread::sleep(Duration::from_millis(10));
    }
}
