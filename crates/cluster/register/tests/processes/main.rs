//! The register across real processes, and with the real etcd (see scripts/fetch-etcd.sh).

mod folder;
mod full_disk;
mod history;
mod host;
mod network;
mod operators_etcd;
mod rig;
mod stopped;
mod supervised;
