//! What other users of a machine, and those who are only to watch, can get at.

use std::fs::{self, Permissions};
use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use reqwest::Method;

use crate::cluster::Machines;
use crate::deleting::id_of;
use crate::rig::{PHOLD, Rig, SLOWLY, poll};

fn files_under(folder: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    entries.flat_map(|path| if path.is_dir() { files_under(&path) } else { vec![path] }).collect()
}

#[test]
fn no_data_folder_gets_a_key_or_keeps_one_that_an_earlier_build_left() {
    for has_own_etcd in [true, false] {
        let (rig, hosts) = (Rig::new(), Machines::new_hosts());
        let left = rig.path(&hosts[0]).join("etcd/private/ca.key");
        fs::create_dir_all(left.parent().unwrap()).and_then(|()| fs::write(&left, "PRIVATE KEY")).unwrap();
        if !has_own_etcd {
            let absent_etcd = format!("--etcd http://{}:2379", hosts[0]);
            let _machines = Machines::start_on(&rig, hosts, &absent_etcd);
            poll(|| (!left.exists()).then_some(())).unwrap();
            continue;
        }
        let machines = Machines::start_on(&rig, hosts, "");
        rig.ok(&format!("run {PHOLD} --workers 2 {} --out out", machines.through(0)));
        let token = fs::read_to_string(rig.path("keys/token")).unwrap();
        for file in machines.hosts.iter().flat_map(|host| files_under(&rig.path(host))) {
            let text = String::from_utf8_lossy(&fs::read(&file).unwrap_or_default()).into_owned();
            assert!(!text.contains("PRIVATE KEY") && !text.contains(token.trim()), "{file:?}");
        }
    }
}

#[test]
fn only_the_agents_user_can_read_what_it_saves_even_in_a_folder_that_was_open() {
    for has_store in [false, true] {
        let (rig, hosts) = (Rig::new(), Machines::new_hosts());
        let folder_of = |host: &String| {
            rig.path(if has_store { format!("store/{host}:7400") } else { format!("{host}/saved") })
        };
        let folders = hosts.each_ref().map(folder_of);
        fs::create_dir_all(&folders[0]).unwrap();
        // It may be one that the agent leaves to another cluster.
        fs::create_dir_all(&folders[1])
            .and_then(|()| fs::write(folders[1].join("cluster-00000000000000aa"), ""))
            .unwrap();
        fs::set_permissions(&folders[0], Permissions::from_mode(0o755)).unwrap();
        let store = format!("--store file://{}", rig.path("store").display());
        let machines = Machines::start_on(&rig, hosts, if has_store { &store } else { "" });
        rig.ok(&format!("run {PHOLD} --workers 3 --copies 3 {} --out out", machines.through(0)));
        drop(machines);
        for path in [&folders[0], &folders[2]]
            .into_iter()
            .flat_map(|folder| files_under(folder))
            .chain(folders.clone())
        {
            assert_eq!(path.metadata().unwrap().permissions().mode() & 0o077, 0, "{path:?}");
        }
    }
}

/// As `setfacl -d -m g:nogroup:rX` would.
fn open_all_that_is_made_in(folder: &Path) {
    let entries: [(u16, u16, u32); 5] = [(1, 7, !0), (4, 5, !0), (8, 5, 65534), (16, 5, !0), (32, 0, !0)];
    let mut acl = 2u32.to_le_bytes().to_vec();
    for (tag, rights, id) in entries {
        acl.extend([&tag.to_le_bytes()[..], &rights.to_le_bytes(), &id.to_le_bytes()].concat());
    }
    rustix::fs::setxattr(folder, "system.posix_acl_default", &acl, rustix::fs::XattrFlags::empty()).unwrap();
}

#[test]
fn a_default_acl_opens_nothing_that_an_agent_saves() {
    for has_store in [false, true] {
        let (rig, hosts) = (Rig::new(), Machines::new_hosts());
        open_all_that_is_made_in(&rig.path("."));
        let name_of = |host| if has_store { format!("store/{host}:7400") } else { format!("{host}/saved") };
        let mut folders = Vec::from_iter(hosts[..2].iter().map(|host| rig.path(name_of(host))));
        let of_other_cluster = rig.path(format!("{}-00000000000000aa", name_of(&hosts[2])));
        fs::create_dir_all(&of_other_cluster).unwrap();
        fs::write(of_other_cluster.join("cluster-00000000000000aa"), "").unwrap();
        let store = format!("--store file://{}", rig.path("store").display());
        let machines = Machines::start_on(&rig, hosts.clone(), if has_store { &store } else { "" });
        rig.ok(&format!("run {PHOLD} --workers 3 --copies 3 {} --out out", machines.through(0)));
        drop(machines);
        folders.extend(folders.clone().iter().flat_map(|folder| files_under(folder)));
        assert!(folders.len() > 6);
        for path in folders.into_iter().chain([of_other_cluster]) {
            // Under an ACL, the group's bits are the most that any of its entries grants.
            assert_eq!(path.metadata().unwrap().permissions().mode() & 0o077, 0, "{path:?}");
        }
    }
}

#[test]
fn silent_strangers_do_not_shut_the_live_page() {
    let rig = Rig::new();
    let machines = Machines::start(&rig);
    let watch = rig.start(&format!("watch {}", machines.through(1)));
    let address =
        poll(|| Some(watch.complaints().split_once("http://")?.1.split_once("/live")?.0.to_owned()));
    let (address, limit) = (address.unwrap().parse().unwrap(), Duration::from_secs(15));
    let _strangers = Vec::from_iter((0..150).map(|_| TcpStream::connect_timeout(&address, limit).unwrap()));
    Arc::unwrap_or_clone(tidewarp_credentials::provider()).install_default().ok();
    let http = reqwest::blocking::Client::builder().no_proxy().timeout(limit).build().unwrap();
    assert_eq!(http.get(format!("http://{address}/live")).send().unwrap().status(), 200);
}

#[test]
fn a_readers_credentials_show_everything_and_change_nothing() {
    let rig = Rig::new();
    let machines = Machines::start(&rig);
    rig.ok(&format!("run {PHOLD} --workers 2 {} --out out", machines.through(0)));
    rig.ok("credentials readers --read-only-from keys");
    assert_eq!(files_under(&rig.path("readers")).len(), 2);
    let (id, access) = (id_of(&rig, "out"), machines.through(1).replace("keys", "readers"));
    assert!(rig.ok(&format!("follow {access}")) == rig.ok("follow out"));
    for line in [format!("delete {id}"), "cancel".into(), format!("run {PHOLD} --out other")] {
        rig.start(&format!("{line} {access}")).exits_with(2).says("this token only reads");
    }
    rig.start("resume out --copies 3 --credentials readers").exits_with(2).says("this token only reads");
    let list = rig.ok(&format!("runs {access}"));
    assert!(list.contains(&id) && list.lines().count() == 1, "{list}");
}

#[test]
fn the_command_serves_a_clusters_live_page_on_loopback_under_a_token_of_its_own() {
    let rig = Rig::new();
    let machines = Machines::start(&rig);
    let endless = "--set phold.end=1000000000000";
    let mut run = rig.start(&format!("run {PHOLD} {SLOWLY} {endless} {} --out out", machines.through(0)));
    rig.wait_for_parts(&mut run, "out", 1);
    let (id, clusters_token) = (id_of(&rig, "out"), fs::read_to_string(rig.path("keys/token")).unwrap());
    Arc::unwrap_or_clone(tidewarp_credentials::provider()).install_default().ok();
    let http = reqwest::blocking::Client::builder().no_proxy().build().unwrap();
    for mut command in [rig.start(&format!("watch {}", machines.through(1))), rig.start("watch out"), run] {
        let line =
            poll(|| Some(command.complaints().split_once("live page: ")?.1.split_once(")\n")?.0.to_owned()));
        let (origin, rest) = line.as_ref().unwrap().split_once("/live").unwrap();
        assert!(origin.starts_with("http://127.0.0.1:"), "{origin}");
        let token = fs::read_to_string(rest.split_once("its token is in ").unwrap().1).unwrap();
        let ask = |method, path: &str, token: &str| {
            let answer =
                http.request(method, format!("{origin}{path}")).bearer_auth(token.trim()).send().unwrap();
            (answer.status().as_u16(), answer.text().unwrap())
        };
        assert!(ask(Method::GET, "/live", "none").1.starts_with("<!doctype html>"));
        assert!(ask(Method::GET, &format!("/runs/{id}"), &token).1.contains("running"));
        command.wait_until("it shows tiles", || {
            (ask(Method::GET, &format!("/runs/{id}/tiles"), &token).0 == 200).then_some(())
        });
        assert_eq!(ask(Method::GET, "/runs", &clusters_token).0, 401);
        assert_eq!(ask(Method::GET, &format!("/runs/{id}/manifest"), &token).0, 404);
        assert_eq!(ask(Method::POST, &format!("/runs/{id}/cancel"), &token).0, 405);
    }
}

/// Anyone may read the file's checksum in the index. Its salt alone can give it any checksum.
#[test]
fn the_checksum_of_a_local_runs_private_file_tells_nothing_of_its_token() {
    let rig = Rig::new();
    let files = ["one", "two"].map(|out| {
        let mut run = rig.start(&format!("run {PHOLD} {SLOWLY} --set phold.end=1000000000000 --out {out}"));
        rig.wait_for_workers(&mut run, out, 2);
        let file = rig.json(&format!("{out}/cluster.json"));
        let index = fs::read_to_string(rig.path(out).join("index.json")).unwrap();
        let [token, salt] = ["token", "salt"].map(|key| file[key].as_str().unwrap().to_owned());
        assert!(salt.len() >= 32 && salt != token && !index.contains(&salt) && !index.contains(&token));
        salt
    });
    assert_ne!(files[0], files[1]);
}

#[test]
fn a_local_agent_writes_through_no_link_that_is_put_in_while_it_runs() {
    for place in ["machines/0/saved", "machines/0", "machines", "local/register", "local/register/record"] {
        let rig = Rig::new();
        let endless = "--set phold.end=1000000000000 --patience 1s --wait 1s";
        let mut run = rig.start(&format!("run {PHOLD} {SLOWLY} {endless} --no-report --out out"));
        rig.wait_for_parts(&mut run, "out", 1);
        let (inside, outside) = (rig.path("out").join(place), rig.path("outside"));
        let agents = rig.wait_for_workers(&mut run, "out", 2).agents();
        agents.iter().for_each(|agent| agent.signal(rustix::process::Signal::STOP));
        rig.copy(&format!("out/{place}"), "outside");
        fs::rename(&inside, rig.path("moved")).unwrap();
        std::os::unix::fs::symlink(&outside, &inside).unwrap();
        let before = crate::samples::files(&outside);
        agents.iter().for_each(|agent| agent.signal(rustix::process::Signal::CONT));
        run.exits_with(3);
        assert!(crate::samples::files(&outside) == before, "{place}");
    }
}
