//! An answer from etcd that was true when it was given, and reaches its agent only after the cluster has moved on.

use std::fs;
use std::io::{Read, Write, copy};
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::thread::{sleep, spawn};
use std::time::Duration;

use reqwest::Method;
use tidewarp_checkpoint::{RunId, Settings};

use crate::job::{ENDLESS, command, settings, submission};
use crate::rig::{Cluster, eventually};

/// Gives a URL that leads to etcd. Its answers wait for as long as the gate is locked.
pub fn behind_a_gate(etcd: &str, gate: Arc<Mutex<()>>) -> String {
    let (etcd, listener) = (etcd.replace("http://", ""), TcpListener::bind("127.0.0.1:0").unwrap());
    let url = format!("http://{}", listener.local_addr().unwrap());
    spawn(move || {
        for mut agent in listener.incoming().flatten() {
            // etcd may be yet to start.
            let (Ok(mut etcd), gate) = (TcpStream::connect(&etcd), gate.clone()) else { continue };
            let (mut questions, mut to_etcd) = (agent.try_clone().unwrap(), etcd.try_clone().unwrap());
            spawn(move || copy(&mut questions, &mut to_etcd));
            spawn(move || {
                let mut buffer = [0; 4096];
                while let Ok(count @ 1..) = etcd.read(&mut buffer) {
                    drop(gate.lock());
                    agent.write_all(&buffer[..count]).ok();
                }
            });
        }
    });
    url
}

fn manifests(cluster: &Cluster) -> Vec<String> {
    let files = (0..4).flat_map(|machine| fs::read_dir(cluster.data(machine).join("saved"))).flatten();
    let names = files.flatten().map(|file| file.file_name().into_string().unwrap());
    names.filter(|name| name.ends_with(".manifest")).collect()
}

/// A resumption saves a new manifest, which replaces the one that the record named for the stopped run.
#[test]
fn a_manifest_that_has_just_been_replaced_is_not_called_lost() {
    let (mut cluster, gate) = (Cluster::with_operators_etcd(3), Arc::<Mutex<()>>::default());
    cluster.boot_with_etcd_at(3, behind_a_gate(cluster.operators_etcd(), gate.clone()));
    cluster.wait_until_healthy(3);
    let coordinator = cluster.coordinator();
    let settings = Settings { checkpoint_interval: Some(Duration::from_secs(3600)), ..settings() };
    // The question may share a read that came too late, so there are several tries.
    for run in 1..=5 {
        let path = format!("/runs/{}", RunId(run));
        command(&cluster, Method::PUT, &path, submission(&[ENDLESS], &settings));
        let replaced: Vec<_> = manifests(&cluster)
            .into_iter()
            .filter(|name| name.starts_with(&RunId(run).to_string()))
            .collect();

        command(&cluster, Method::POST, &format!("{path}/cancel"), Vec::new());
        eventually("the stop", || cluster.api.json(coordinator, &path).filter(|it| it["state"] == "stopped"));
        let resume = cluster.api.request(Method::POST, coordinator, &format!("{path}/resume"));
        let (closed, api) = (gate.lock(), cluster.api.clone());
        let status = spawn(move || eventually("a status", || api.json(3, &path)));
        sleep(Duration::from_millis(50));
        let resume = spawn(|| resume.send());
        eventually("the manifest to be replaced", || {
            manifests(&cluster).iter().all(|name| !replaced.contains(name)).then_some(())
        });
        drop(closed);

        let status = status.join().unwrap();
        assert!(status["tables"].is_array(), "{status}");
        resume.join().unwrap().ok();
        command(&cluster, Method::POST, &format!("/runs/{}/cancel", RunId(run)), Vec::new());
    }
}
