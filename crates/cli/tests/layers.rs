//! Holds the direction of the edges between the workspace's crates. `ARCHITECTURE.md` gives the reasons.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::process::Command;

use serde_json::Value;

/// A crate may depend on those of its own folder, and of the folders before it.
const LAYERS: [&str; 7] = [
    "crates/engine",
    "crates/cluster",
    "crates/runs",
    "crates/tidewarp",
    "crates/models",
    "crates/cli",
    "testing",
];

struct Crate {
    layer: usize,
    /// Leaves out what only its tests and examples use.
    dependencies: Vec<String>,
}

fn workspace() -> BTreeMap<String, Crate> {
    let output = Command::new(env!("CARGO")).args(["metadata", "--format-version=1", "--no-deps"]).output();
    let metadata: Value = serde_json::from_slice(&output.unwrap().stdout).unwrap();
    let text = |value: &Value| value.as_str().unwrap().to_owned();
    let root = text(&metadata["workspace_root"]);
    let describe = |package: &Value| {
        // The web pages are served by agents and read results folders, so they count with the cluster.
        let manifest = text(&package["manifest_path"]).replace("crates/web", "crates/cluster/web");
        let folder = Path::new(&manifest).strip_prefix(&root).unwrap();
        let layer = LAYERS.iter().position(|layer| folder.starts_with(layer)).expect("a crate in no layer");
        let linked = package["dependencies"].as_array().unwrap().iter().filter(|edge| edge["kind"] != "dev");
        (
            text(&package["name"]),
            Crate { layer, dependencies: linked.map(|edge| text(&edge["name"])).collect() },
        )
    };
    metadata["packages"].as_array().unwrap().iter().map(describe).collect()
}

/// The workspace's crates that a crate links, directly or not.
fn linked_by(name: &str, workspace: &BTreeMap<String, Crate>) -> BTreeSet<String> {
    let own = workspace[name].dependencies.iter().filter(|&name| workspace.contains_key(name));
    own.flat_map(|name| linked_by(name, workspace).into_iter().chain([name.clone()])).collect()
}

#[test]
fn no_crate_depends_on_a_later_layer() {
    let workspace = workspace();
    for (name, Crate { layer, .. }) in &workspace {
        for linked in linked_by(name, &workspace) {
            assert!(workspace[&linked].layer <= *layer, "{name} links {linked}");
        }
    }
}

#[test]
fn the_kernel_and_the_sequential_engine_need_only_the_model_api() {
    let workspace = workspace();
    for name in ["tidewarp-kernel", "tidewarp-sequential"] {
        assert_eq!(Vec::from_iter(linked_by(name, &workspace)), ["tidewarp-model"], "{name}");
    }
}

#[test]
fn the_client_and_the_checkpoints_link_no_kernel_protocol_or_balancer() {
    let workspace = workspace();
    for name in ["tidewarp-client", "tidewarp-checkpoint"] {
        let linked = linked_by(name, &workspace);
        for unwanted in ["tidewarp-kernel", "tidewarp-messages", "tidewarp-balance"] {
            assert!(
                workspace.contains_key(unwanted) && !linked.contains(unwanted),
                "{name} links {unwanted}"
            );
        }
    }
}

#[test]
fn a_worker_and_the_coordinator_know_each_other_only_by_their_messages() {
    let (workspace, pair) = (workspace(), ["tidewarp-worker", "tidewarp-coordinator"]);
    for name in pair {
        assert!(pair.iter().all(|&other| !linked_by(name, &workspace).contains(other)), "{name}");
    }
}

#[test]
fn the_engine_uses_no_library_for_sockets_or_processes() {
    for (name, Crate { dependencies, .. }) in workspace().iter().filter(|(_, member)| member.layer == 0) {
        for library in ["tokio", "mio", "rustix", "reqwest", "socket2"] {
            assert!(!dependencies.iter().any(|name| name == library), "{name} uses {library}");
        }
    }
}
