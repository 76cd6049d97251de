//! Real supervisors and a real etcd, under clients that never stop counting.

use std::fs;
use std::process::Command;
use std::thread;
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};

use crate::host::PORT;
use crate::rig::{Rig, signal, wait_until};

const THREE: &[usize] = &[0, 1, 2];
const FIVE: &[usize] = &[0, 1, 2, 3, 4];

fn formed(mut rig: Rig, hosts: &[usize]) -> Rig {
    rig.start(hosts);
    rig.expect_progress(hosts);
    rig.expect_members(&hosts[..hosts.len().min(5)]);
    rig
}

#[test]
fn the_record_survives_each_host_returning_with_its_own_an_empty_or_an_old_disk() {
    let mut rig = formed(Rig::on_loopback(3), THREE);
    let old_disk = rig.disk(2).with_extension("old");
    assert!(Command::new("cp").arg("-r").arg(rig.disk(2)).arg(&old_disk).status().unwrap().success());

    for host in 0..3 {
        rig.kill(&[host]);
        rig.expect_progress(&[(host + 1) % 3, (host + 2) % 3]);
        if host > 0 {
            fs::remove_dir_all(rig.disk(host)).unwrap();
        }
        if host == 2 {
            fs::rename(&old_disk, rig.disk(host)).unwrap();
        }
        rig.start(&[host]);
        rig.expect_members(&[host]);
    }
    rig.expect_progress(THREE);
    assert_eq!(rig.records(), 1);
}

#[test]
fn two_of_five_are_replaced_at_once_or_while_the_other_stays_dead() {
    let mut rig = formed(Rig::on_loopback(6), &[0, 1, 2, 3, 4, 5]);
    rig.kill(&[0, 1]);
    rig.start(&[0, 1]);
    rig.expect_members(FIVE);

    rig.kill(&[2, 3]);
    rig.expect_progress(&[0, 1, 4, 5]);
    rig.start(&[3]);
    rig.expect_members(&[3]);
    rig.kill(&[4]);
    rig.expect_progress(&[0, 1, 3, 5]);
    assert_eq!((rig.records(), rig.member(5)), (1, None));
}

#[test]
fn a_member_that_is_killed_or_frozen_under_a_living_host_is_replaced() {
    let rig = formed(Rig::on_loopback(3), THREE);
    for (host, injury) in [(0, Signal::KILL), (1, Signal::STOP)] {
        let old = rig.member(host).unwrap();
        signal(old, injury);
        wait_until("a new member starts", || rig.member(host).is_some_and(|new| new != old));
        rig.expect_members(&[host]);
    }
    rig.expect_progress(THREE);
    assert_eq!(rig.records(), 1);
}

#[test]
fn paused_machines_cost_time_but_not_the_record() {
    let rig = formed(Rig::on_loopback(3), THREE);
    rig.signal_machines(&[0], Signal::STOP);
    rig.expect_progress(&[1, 2]);
    rig.signal_machines(&[1], Signal::STOP);
    rig.expect_silence(&[2]);
    rig.signal_machines(&[0, 1], Signal::CONT);
    rig.expect_progress(THREE);
    assert_eq!(rig.records(), 1);
}

/// The first member is without a quorum for longer than any timeout, while its host hears that the others serve.
#[test]
fn a_member_that_cannot_reach_its_peers_is_kept_and_outlasts_a_pause_of_one() {
    let rig = formed(Rig::in_namespaces(3), THREE);
    let members = || THREE.iter().map(|&host| rig.member(host)).collect::<Vec<_>>();
    let (before, network) = (members(), rig.network.as_ref().unwrap());
    network.block_port(0, PORT + 1, true);
    rig.expect_progress(&[1, 2]);
    thread::sleep(Duration::from_secs(65));
    assert!(!rig.curl(0, "health", &["--http1.1"]).contains(r#""health":"true""#), "the port is not blocked");
    rig.signal_machines(&[2], Signal::STOP);
    network.block_port(0, PORT + 1, false);
    rig.expect_progress(&[0, 1]);
    rig.signal_machines(&[2], Signal::CONT);
    rig.expect_progress(THREE);
    assert_eq!((rig.records(), members()), (1, before));
}

/// The others join past a frozen peer, which then takes its log from members that it has never heard of.
#[test]
fn a_member_that_slept_through_two_replacements_makes_a_quorum_with_them() {
    let mut rig = formed(Rig::on_loopback(5), FIVE);
    let sleeper = rig.member(2);
    rig.signal_machines(&[2], Signal::STOP);
    for host in [0, 1] {
        rig.kill(&[host]);
        rig.start(&[host]);
        rig.expect_members(&[host]);
    }
    rig.kill(&[3, 4]);
    rig.signal_machines(&[2], Signal::CONT);
    rig.expect_progress(THREE);
    assert_eq!((rig.records(), rig.member(2)), (1, sleeper));
}

#[test]
fn after_a_power_cut_a_majority_forms_a_new_etcd_and_a_minority_does_not() {
    let mut rig = formed(Rig::on_loopback(3), THREE);
    rig.kill(THREE);
    rig.start(&[2]);
    rig.expect_silence(&[2]);
    rig.start(&[1]);
    rig.expect_progress(&[1, 2]);
    rig.start(&[0]);
    rig.expect_members(THREE);
    assert_eq!(rig.records(), 2);
}

#[test]
fn a_member_that_slept_through_a_new_etcd_answers_nobody_and_is_replaced() {
    let mut rig = formed(Rig::on_loopback(3), THREE);
    rig.signal_machines(&[0], Signal::STOP);
    rig.kill(&[1]);
    rig.start(&[1]);
    rig.expect_progress(&[1, 2]);
    rig.signal_machines(&[0], Signal::CONT);
    rig.expect_progress(THREE);
    rig.expect_members(THREE);
    assert_eq!(rig.records(), 2);
}

#[test]
fn a_minority_that_restarts_behind_a_partition_forms_nothing() {
    let mut rig = formed(Rig::in_namespaces(5), FIVE);
    rig.network.as_ref().unwrap().cut_off(&[0, 1]);
    rig.expect_silence(&[0, 1]);
    rig.expect_progress(&[2, 3, 4]);
    rig.kill(&[0, 1]);
    rig.start(&[0, 1]);
    rig.expect_silence(&[0, 1]);
    rig.network.as_ref().unwrap().cut_off(&[]);
    rig.expect_members(FIVE);
    rig.expect_progress(FIVE);
    assert_eq!(rig.records(), 1);
}

#[test]
fn only_a_declaration_replaces_a_dead_majority_and_it_outlasts_restarts() {
    let mut rig = formed(Rig::on_loopback(3), THREE);
    rig.kill(&[0, 1]);
    rig.expect_silence(&[2]);
    rig.declare_dead(2, &[0, 1]).unwrap();
    rig.expect_progress(&[2]);

    rig.kill(&[2]);
    rig.start(&[2]);
    rig.expect_progress(&[2]);
    rig.start(&[0, 1]);
    rig.expect_progress(THREE);
    assert_eq!((rig.records(), rig.member(0), rig.member(1)), (3, None, None));
}

#[test]
fn a_declaration_during_a_stall_keeps_an_etcd_that_can_do_without_the_dead() {
    let mut rig = formed(Rig::on_loopback(3), THREE);
    let members = [1, 2].map(|host| rig.member(host));
    rig.kill(&[0]);
    rig.expect_progress(&[1, 2]);
    signal(members[1].unwrap(), Signal::STOP);
    rig.declare_dead(1, &[0]).unwrap_err();
    signal(members[1].unwrap(), Signal::CONT);
    rig.expect_progress(&[1, 2]);
    assert_eq!((rig.records(), [1, 2].map(|host| rig.member(host))), (1, members));
}

/// The member's threads stop one by one, so it may still answer.
#[test]
fn so_does_one_just_as_the_stall_begins() {
    let mut rig = formed(Rig::on_loopback(3), THREE);
    let members = [1, 2].map(|host| rig.member(host));
    rig.kill(&[0]);
    rig.expect_progress(&[1, 2]);
    kill_process(Pid::from_raw(members[1].unwrap() as i32).unwrap(), Signal::STOP).unwrap();
    rig.declare_dead(1, &[0]).ok();
    signal(members[1].unwrap(), Signal::CONT);
    rig.expect_progress(&[1, 2]);
    assert_eq!((rig.records(), [1, 2].map(|host| rig.member(host))), (1, members));
}

#[test]
fn a_declaration_names_a_dead_voter_that_it_left_out() {
    let mut rig = formed(Rig::on_loopback(3), THREE);
    rig.kill(&[0, 1]);
    let refusal = rig.declare_dead(2, &[0]).unwrap_err();
    assert!(refusal.ends_with(&format!("declared dead: {}", rig.addresses[1])), "{refusal}");
    rig.declare_dead(2, &[0, 1]).unwrap();
    rig.expect_progress(&[2]);
}

/// The simulated etcd takes this for granted.
#[test]
fn etcd_refuses_a_second_member_on_one_host() {
    let rig = formed(Rig::on_loopback(1), &[0]);
    let mut message = Vec::new();
    for user in ["0-1@", ""] {
        let url = format!("https://{user}{}:{}", rig.addresses[0], PORT + 1);
        message.extend([b'\n', url.len() as u8].into_iter().chain(url.bytes()));
    }
    let request = rig.disk(0).with_extension("request");
    fs::write(&request, [vec![0, 0, 0, 0, message.len() as u8], message].concat()).unwrap();
    let body = format!("@{}", request.display());
    let arguments = ["--http2", "--header", "content-type: application/grpc", "--data-binary", &body];
    let answer = rig.curl(0, "etcdserverpb.Cluster/MemberAdd", &arguments);
    assert!(answer.contains("Peer URLs already exists"), "{answer}");
}

/// So it is with an earlier build's credentials, on a machine whose clock has started in 1970.
#[test]
fn an_authority_that_is_dated_in_the_future_shuts_no_member_out() {
    let rig = Rig::on_loopback(3);
    let folder = rig.disk(0).with_file_name("credentials");
    let key = rcgen::KeyPair::from_pem(&fs::read_to_string(folder.join("ca.key")).unwrap()).unwrap();
    let mut authority = rcgen::CertificateParams::default();
    authority.distinguished_name.push(rcgen::DnType::CommonName, "Tidewarp cluster authority");
    authority.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Constrained(0));
    authority.not_before = rcgen::date_time_ymd(3000, 1, 1);
    fs::write(folder.join("ca.crt"), authority.self_signed(&key).unwrap().pem()).unwrap();
    formed(rig, THREE);
}

#[test]
fn a_member_is_replaced_whichever_of_its_files_is_removed_under_it() {
    let rig = formed(Rig::on_loopback(3), THREE);
    let names = ["", "data", "private", "private/clients:0", "private/peers:0", "private/node.crt"];
    for (name, &host) in names.into_iter().zip(THREE.iter().cycle()) {
        let (member, path) = (rig.member(host), rig.disk(host).join(name));
        fs::rename(path, rig.disk(host).with_extension(fastrand::u64(..).to_string())).unwrap();
        crate::rig::wait_until("it has another", || rig.member(host).is_some_and(|it| Some(it) != member));
        rig.expect_members(THREE);
        rig.expect_progress(THREE);
    }
    assert_eq!(rig.records(), 1);
}
