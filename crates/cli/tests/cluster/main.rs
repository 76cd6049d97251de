//! Real agents, workers and etcd members on loopback, under the failures that one machine can show.
//!
//! They need etcd: run `scripts/fetch-etcd.sh` once.

mod api;
mod changed_hosts;
mod copies;
mod disks;
mod drains;
mod failures;
mod folder_ahead;
mod formats;
mod full_etcd;
mod greed;
mod intruders;
mod job;
mod late_answers;
mod lineage;
mod long_lists;
mod moved_disks;
mod new_settings;
mod newest_run;
mod object_store;
mod passage;
mod planning;
mod priorities;
mod queue;
mod releases;
mod retiring;
mod returning_disks;
mod rig;
mod run_order;
mod salvaging;
#[path = "../samples/mod.rs"]
mod samples;
mod scenarios;
mod siblings;
mod speeds;
#[path = "../../../cluster/register/tests/processes/stopped.rs"]
mod stopped;
mod studies;
mod two_clusters;
mod upgrades;
