//! The `tidewarp` program: the library's command line, with PHOLD and road traffic.

mod commands;
mod traffic;

use std::process::ExitCode;

use traffic::TrafficHooks;

fn main() -> ExitCode {
    tidewarp::Models::default()
        .with::<tidewarp_phold::Phold>()
        .with_hooks::<tidewarp_traffic::SyntheticTraffic>(&TrafficHooks)
        .with_hooks::<tidewarp_import::ImportedTraffic>(&TrafficHooks)
        .main_with::<commands::TrafficCommand>()
}
