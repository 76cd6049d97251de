//! Real networks, from the user's files to results that equal the sequential engine's.

use std::fs;
use std::path::{Path, PathBuf};

use tidewarp_model::hash::mix;

use crate::cluster::Machines;
use crate::rig::Rig;

const SIDE: u32 = 16;

/// Imports a congested grid of two-way streets into `town`, and closes one of them for a while.
pub fn import_town(rig: &Rig) {
    let mut nodes = String::from("node_id,x_coord,y_coord\n");
    let mut links =
        String::from("link_id,from_node_id,to_node_id,directed,length,free_speed,capacity,lanes\n");
    let mut demand = String::from("o_zone_id,d_zone_id,volume\n");
    for node in 0..SIDE * SIDE {
        let (x, y) = (node % SIDE, node / SIDE);
        nodes += &format!("n{node},{x}00,{y}00\n");
        for (exists, next) in [(x + 1 < SIDE, node + 1), (y + 1 < SIDE, node + SIDE)] {
            // One street in seven has no length, and so takes no time.
            let metres = (node + 3 * next) % 7 * 40;
            links
                .extend(exists.then(|| format!("n{node}-n{next},n{node},n{next},false,{metres},40,600,1\n")));
        }
        demand += &format!("n{node},n{},30.5\n", (node * 37 + 11) % (SIDE * SIDE));
    }
    fs::create_dir(rig.path("files")).unwrap();
    for (name, text) in [("node", nodes), ("link", links), ("demand", demand)] {
        rig.write(&format!("files/{name}.csv"), &text);
    }
    let printed = rig.ok("import gmns files --period 07:00-07:40 --rounds 3 --out town");
    assert!(printed.contains("256 intersections, 960 links and 7808 trips"), "{printed}");
    let closure = "[[incident]]\nlinks = ['n119-n120']\nfrom = '07:10'\nto = '07:20'\ncapacity = 0\n";
    rig.write("town/scenario.toml", &(fs::read_to_string(rig.path("town/scenario.toml")).unwrap() + closure));
}

#[test]
fn an_imported_town_runs_on_many_workers_and_keeps_its_ids() {
    let rig = Rig::new();
    import_town(&rig);
    let expected = rig.sequential("town/scenario.toml");
    rig.ok("run town/scenario.toml --workers 7 --out out");
    rig.assert_results("out", &expected);
    assert!(rig.counter("out", "rollbacks") > 0 && rig.counter("out", "anti_messages") > 0);

    fs::remove_dir_all(rig.path("town")).unwrap();
    rig.ok("verify out");
    let text = |name| fs::read_to_string(rig.path("out").join(name)).unwrap();
    assert!(text("links.csv").contains(",n119-n120,n120,n119,"));
    assert!(text("intersections.csv").contains(",n120,800.0,700.0\n"));
}

#[test]
fn the_client_sends_the_network_to_a_cluster_that_cannot_see_it() {
    let (client, elsewhere) = (Rig::new(), Rig::new());
    let machines = Machines::start(&elsewhere);
    std::os::unix::fs::symlink(elsewhere.path("keys"), client.path("keys")).unwrap();
    import_town(&client);
    let expected = client.sequential("town/scenario.toml");
    client.ok(&format!("run town/scenario.toml --workers 6 {} --out out", machines.through(1)));
    client.assert_results("out", &expected);
}

#[test]
fn a_worker_holds_the_network_only_once() {
    const ID_BYTES: u64 = 48 << 20;
    let rig = Rig::new();
    // An id that does not compress is the cheapest way to a large file.
    let id: String = (0..ID_BYTES / 16).map(|word| format!("{:016x}", mix(word))).collect();
    fs::create_dir(rig.path("files")).unwrap();
    rig.write("files/node.csv", "node_id,x_coord,y_coord\na,0,0\nb,100,0\n");
    rig.write(
        "files/link.csv",
        &format!("link_id,from_node_id,to_node_id,length\nab,a,b,0.1\n{id},b,a,0.1\n"),
    );
    rig.write("files/demand.csv", "o_zone_id,d_zone_id,volume\na,b,10\n");
    rig.ok("import gmns files --out town");
    rig.ok("run town/scenario.toml --workers 1 --memory 80MiB --no-report --out out");
    let peak = rig.summary("out").peak_worker_rss_bytes;
    assert!((ID_BYTES..2 * ID_BYTES).contains(&peak), "a worker reached {peak} bytes");
}

#[test]
fn bad_input_to_an_import_exits_with_2() {
    let rig = Rig::new();
    import_town(&rig);
    rig.start("import gmns files --out town").exits_with(2).says("exists already");
    rig.write("files/links.csv", "the user's own");
    rig.start("import gmns files --out files").exits_with(2).says("links.csv: this file exists already");
    rig.start("import tntp files --out other").exits_with(2).says("found no *_net.tntp");
    rig.start("import gmns files --period 09:00-08:00 --out other").exits_with(2).says("two rising times");
    rig.write("files/demand.csv", "o_zone_id,d_zone_id,volume\nn1,n2,1\nn1,n2,lots\n");
    rig.start("import gmns files --out other").exits_with(2).says("files/demand.csv:3").says("fix:");

    rig.write("town/network.bin", "not a network");
    rig.start("run town/scenario.toml --out other").exits_with(2).says("files.network");
    assert!(!rig.path("other").exists());
}

/// Published networks are not ours to ship, so this needs a folder of them, laid out as `FORMAT/NAME/`.
#[test]
#[ignore = "needs TIDEWARP_NETWORKS; scripts/test.sh runs it when that is set"]
fn every_network_in_the_data_folder_equals_its_sequential_run() {
    let root = std::env::var_os("TIDEWARP_NETWORKS").expect("TIDEWARP_NETWORKS should be set");
    let root = fs::canonicalize(root).expect("TIDEWARP_NETWORKS should name a folder");
    let networks = ["gmns", "matsim", "tntp"].map(|format| (format, folders(&root.join(format))));
    assert!(networks.iter().any(|(_, folders)| !folders.is_empty()), "no networks in {}", root.display());
    for (format, folders) in networks {
        for folder in folders {
            let rig = Rig::new();
            std::os::unix::fs::symlink(&folder, rig.path("files")).unwrap();
            let printed = rig.ok(&format!("import {format} files --rounds 5 --out imported"));
            println!("{}: {printed}", folder.display());
            rig.ok("run imported/scenario.toml --workers 4 --out out");
            assert!(rig.ok("verify out").contains("both digests"));

            let trips = rig.summary("out").rows["trips"];
            assert!(
                trips > 0 && printed.contains(&format!(" and {trips} trips")),
                "not every trip has a row"
            );
            assert!(rig.counter("out", "remote_messages") > 0);
        }
    }
}

fn folders(parent: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(parent).into_iter().flatten().map(|entry| entry.unwrap().path());
    paths.filter(|path| path.is_dir()).collect()
}
