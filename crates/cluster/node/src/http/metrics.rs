//! Prometheus metrics, gathered when they are asked for.

use std::time::Duration;

use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use tidewarp_agent::{Agent, CopyStatus};
use tidewarp_telemetry::Overview;

use super::{Failure, Shared};
use crate::agent::Handle;
use tidewarp_messages::timing::TICK;
use tokio::time::{Instant, sleep};

pub(super) async fn scrape(State(api): Shared) -> Result<impl IntoResponse, Failure> {
    let (agent, mut registry) = (&api.context.agent, Registry::with_prefix("tidewarp"));
    let coordinates = api.coordinator().await.as_ref() == Some(&api.context.identity.address);
    gauge(&mut registry, "coordinator", "Whether this agent coordinates the cluster", coordinates.into());
    let is_draining = agent.inspect(Agent::is_draining).await;
    gauge(&mut registry, "draining", "Whether this machine is draining or drained", is_draining.into());
    gauge(
        &mut registry,
        "workers",
        "Worker processes under this agent",
        agent.worker_pids.lock().len() as u64,
    );
    gauge(
        &mut registry,
        "agent_resident_bytes",
        "This agent's resident memory",
        tidewarp_process::resident_bytes().0,
    );
    gauge(&mut registry, "stream_cache_bytes", "Rows encoded for readers", api.encoded_parts.weighted_size());
    registry.register("input_bytes", "Rows of earlier runs fetched for workers", api.input_bytes.clone());
    registry.register("open_streams", "Readers of tables", api.open_streams.clone());
    registry.register(
        "agent_cpu_seconds",
        "CPU time of this agent",
        ConstCounter::new(tidewarp_process::cpu_ns() as f64 / 1e9),
    );
    registry.register(
        "link_messages_received",
        "Messages from other agents",
        agent.traffic.messages_received.clone(),
    );
    registry.register("link_bytes_sent", "Bytes sent to other agents", agent.traffic.bytes_sent.clone());
    registry.register(
        "link_breaks",
        "Times that a link to an agent failed",
        agent.traffic.links_broken.clone(),
    );

    if let Some(runs) = once_all_are_heard(agent, Agent::runs_in_breach).await {
        gauge(&mut registry, "runs_to_repair", "Runs that may be short of copies or zones", runs as u64);
    }
    let mut copies = agent.inspect(Agent::copy_status).await;
    copies.scrub_pass_age = copies.scrub_pass_age.max(api.context.disk.longest_vouched());
    describe_copies(&mut registry, copies);
    if let Some(room) = *api.context.room.borrow() {
        gauge(&mut registry, "disk_free_bytes", "The room on this agent's disk", room.free_bytes);
        gauge(&mut registry, "disk_bytes", "The size of that disk", room.bytes);
        gauge(&mut registry, "disk_nearly_full", "Whether it needs room", room.is_short().into());
    }

    // Each name may be registered only once, so the figures are those of the run that began its epoch last.
    let overviews = agent.inspect(|agent| agent.overviews()).await;
    if let Some(overview) = overviews.into_iter().max_by_key(|overview| overview.epoch) {
        let published = agent.published.borrow().clone().filter(|manifest| manifest.run() == overview.run);
        let of_run = registry
            .sub_registry_with_prefix("run")
            .sub_registry_with_label(("run".into(), overview.run.to_string().into()));
        if let Some(gvt) = published.and_then(|manifest| manifest.published_gvt()) {
            gauge(of_run, "published_gvt", "The published GVT, in the model's ticks", gvt);
        }
        describe_run(of_run, &overview);
    }
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry).map_err(Failure::unsure)?;
    Ok(([(header::CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")], text))
}

fn describe_copies(registry: &mut Registry, status: CopyStatus) {
    let CopyStatus { scrub_age, scrub_pass_age, bad_files } = status;
    let help = "For how long a file here may have been gone or overwritten unseen";
    gauge(registry, "scrub_age_seconds", help, scrub_age.as_secs());
    let help = "For how long a file here may have been decayed unseen";
    gauge(registry, "scrub_pass_age_seconds", help, scrub_pass_age.as_secs());
    gauge(registry, "bad_files", "Files that should be here, and are missing or damaged", bad_files as u64);
}

/// For a count of copies, so that a machine which has just gone does not pass for a holder. `look` is given the time of asking,
/// and says whether it is still in doubt. Only the coordinator knows.
pub(super) async fn once_all_are_heard<T: Send + 'static>(
    agent: &Handle,
    look: fn(&Agent, Duration) -> Option<(T, bool)>,
) -> Option<T> {
    let (asked, interval) = agent.inspect(|it| (it.time(), it.heartbeat_interval())).await;
    let deadline = Instant::now() + 2 * interval;
    loop {
        let (seen, is_in_doubt) = agent.inspect(move |agent| look(agent, asked)).await?;
        if !is_in_doubt || Instant::now() >= deadline {
            return Some(seen);
        }
        sleep(TICK / 2).await;
    }
}

fn describe_run(registry: &mut Registry, overview: &Overview) {
    let statistics = &overview.statistics;
    gauge(registry, "gvt", "The live GVT, in the model's ticks", overview.gvt);
    gauge(registry, "epoch", "The cluster's epoch", overview.epoch);
    gauge(registry, "events_committed", "Events before the live GVT", overview.events_committed);
    gauge(registry, "workers", "Workers in the run", statistics.workers.into());
    gauge(registry, "machines", "Machines in the run", statistics.machines.into());
    registry.register("checkpoints", "Checkpoints published", ConstCounter::new(statistics.checkpoints));
    registry.register("recoveries", "Returns to a checkpoint", ConstCounter::new(statistics.recoveries));
    registry.register("gvt_rounds", "Rounds of GVT", ConstCounter::new(statistics.gvt_rounds));
    // These are gauges because a new coordinator goes back to the amounts of the last checkpoint.
    for (name, amount) in serde_json::json!(statistics.counters).as_object().into_iter().flatten() {
        gauge(registry, name, "Over all workers, since the run began", amount.as_u64().unwrap_or(0));
    }
}

fn gauge(registry: &mut Registry, name: &str, help: &str, value: u64) {
    registry.register(name, help, ConstGauge::new(value));
}
