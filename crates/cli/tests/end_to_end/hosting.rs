//! Agents and runs under schedulers and service managers, and on the file systems of their sites.

use std::fs;
use std::process::Command;

use rustix::process::Signal;

use crate::cluster::Machines;
use crate::rig::{PHOLD, Rig, Running};

/// Starts the program in a mount namespace of its own, after these commands.
fn start_after(rig: &Rig, script: &str, line: &str) -> Running {
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--mount", "sh", "-ec", &format!(r#"{script}; exec "$0" "$@""#)]);
    command.arg(env!("CARGO_BIN_EXE_tidewarp"));
    rig.start_as(command, line)
}

#[test]
fn the_least_limits_of_a_control_group_and_its_ancestors_count() {
    let v2 = "1 0 0:1 / /sys/fs/cgroup rw shared:9 - cgroup2 cgroup2 rw";
    let v1 = "1 0 0:1 /box /sys/fs/cgroup/memory rw - cgroup cgroup rw,memory\n\
              2 0 0:2 /box /sys/fs/cgroup/cpu,cpuacct rw - cgroup cgroup rw,cpu,cpuacct";
    let v1_groups = "4:memory:/box/job/step\n3:cpu,cpuacct:/box/job/step\n0::/";
    let v2_files = "mkdir -p job/step; touch job/cgroup.controllers job/step/cgroup.controllers
        echo 200000 100000 >job/cpu.max; echo max >job/step/memory.max; echo 9000000000 >memory.max";
    let v1_files = "mkdir -p memory/job/step cpu,cpuacct/job/step; echo 200000 >cpu,cpuacct/job/cpu.cfs_quota_us
        echo 100000 >cpu,cpuacct/job/cpu.cfs_period_us; echo 9223372036854771712 >memory/job/step/memory.limit_in_bytes";
    let cases = [
        (v2, "0::/job/step", v2_files, "echo 1073741824 >job/memory.max"),
        (v2, "0::/job/step", v2_files, "echo 1073741824 >job/step/memory.high"),
        (v1, v1_groups, v1_files, "echo 1073741824 >memory/job/memory.limit_in_bytes"),
        (v1, v1_groups, v1_files, "echo hierarchical_memory_limit 1073741824 >memory/memory.stat"),
    ];
    for (mounts, groups, files, limit) in cases {
        let rig = Rig::new();
        rig.write("mountinfo", mounts);
        rig.write("cgroup", groups);
        let script = format!(
            "mount -t tmpfs none /sys/fs/cgroup; (cd /sys/fs/cgroup; {files}; {limit})
            mount --bind cgroup /proc/$$/cgroup; mount --bind mountinfo /proc/$$/mountinfo"
        );
        let many_lps = "--set phold.lps=200000 --set phold.end=1000";
        start_after(&rig, &script, &format!("run {PHOLD} {many_lps} --no-report --out out")).exits_with(0);
        let settings = &rig.json("out/run.json")["engine"]["local"]["job"]["settings"];
        assert_eq!((rig.summary("out").workers, &settings["memory"]), (2, &(256 << 20).into()), "{limit}");
    }
}

pub fn agent_line(hosts: &[String; 3], number: usize, data: &str) -> String {
    format!("agent --hosts {} --address {} --credentials keys --data {data}", hosts.join(","), hosts[number])
}

#[test]
fn copies_are_kept_on_a_shared_file_system_only_if_it_is_named_as_a_store() {
    let (rig, hosts) = (Rig::new(), Machines::new_hosts());
    rig.ok("credentials keys");
    let scratch = rig.path(".").canonicalize().unwrap().join("scratch");
    fs::create_dir(&scratch).unwrap();
    rig.write(
        "mountinfo",
        &format!("1 0 8:1 / / rw - ext4 disk rw\n2 1 0:9 / {} rw - nfs4 filer:/ rw", scratch.display()),
    );
    let (script, line) =
        ("mount --bind mountinfo /proc/$$/mountinfo", agent_line(&hosts, 0, "scratch/alpha"));
    start_after(&rig, script, &line).exits_with(1).says("nfs4").says("--store");
    await_start(&start_after(&rig, script, &format!("{line} --store file://{}/store", scratch.display())));
}

fn await_start(agent: &Running) {
    crate::rig::poll(|| agent.complaints().contains("agent started").then_some(())).unwrap();
}

/// On NFS, a lock on a folder holds only within one machine.
#[test]
fn two_agents_never_share_a_data_folder_though_its_lock_lets_them() {
    let (rig, hosts) = (Rig::new(), Machines::new_hosts());
    rig.ok("credentials keys");
    rig.write("nfs.c", "int flock(int file, int operation) { return 0; }");
    rig.start_as(Command::new("cc"), "-shared -fPIC -o nfs.so nfs.c").exits_with(0);
    let start = |number| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_tidewarp"));
        command.env("LD_PRELOAD", rig.path("nfs.so"));
        rig.start_as(command, &agent_line(&hosts, number, "data"))
    };
    let mut first = start(0);
    await_start(&first);
    let draft = rig.path("data/saved/tombstones.1.draft");
    fs::create_dir_all(rig.path("data/saved")).and_then(|()| fs::write(&draft, "under way")).unwrap();
    start(1).exits_with(1).says(&format!("the agent {}", hosts[0]));
    assert!(draft.exists() && first.process().is_alive());

    // Nothing tells a paused agent from one whose disk has been moved.
    first.process().signal(Signal::STOP);
    let second = start(1);
    await_start(&second);
    first.process().signal(Signal::CONT);
    first.exits_with(1).says(&format!("the agent {}", hosts[1]));
    assert!(second.process().is_alive());
}

#[test]
fn a_host_that_still_answers_cannot_be_declared_dead() {
    let rig = Rig::new();
    let machines = Machines::start(&rig);
    rig.ok(&format!("run {PHOLD} --workers 2 {} --out out", machines.through(0)));
    let [asked, alive, _] = &machines.hosts;
    rig.start(&format!("resume out --dead {alive}"))
        .exits_with(2)
        .says(&format!("{alive}:7400 still answers"));

    let credentials = tidewarp_credentials::ClientCredentials::load(&rig.path("keys")).unwrap();
    let http = reqwest::blocking::Client::builder().no_proxy();
    let http = http
        .use_preconfigured_tls(std::sync::Arc::unwrap_or_clone(credentials.api_client()))
        .build()
        .unwrap();
    let request = http.post(format!("https://{asked}:7400/dead")).bearer_auth(credentials.token().reveal());
    assert_eq!(request.body(format!(r#"{{"dead": ["{alive}"]}}"#)).send().unwrap().status(), 409);
}

/// A machine that loses its power closes nothing, and only the system's probes find that out.
#[test]
fn an_agent_probes_its_idle_links_within_a_minute() {
    let rig = Rig::new();
    let machines = Machines::start(&rig);
    rig.ok(&format!("run {PHOLD} --workers 3 --copies 3 {} --out out", machines.through(0)));
    let host = u32::from_ne_bytes(machines.hosts[0].parse::<std::net::Ipv4Addr>().unwrap().octets());
    let is_probed = |line: &&str| {
        let fields = Vec::from_iter(line.split_whitespace());
        let hundredths = fields[5].strip_prefix("02:").map(|time| u64::from_str_radix(time, 16).unwrap());
        fields[1] == format!("{host:08X}:{:04X}", 7400) && hundredths.is_some_and(|it| it < 6000)
    };
    // Each of the two others has two lanes.
    let has_all = || fs::read_to_string("/proc/net/tcp").unwrap().lines().filter(is_probed).count() >= 4;
    crate::rig::poll(|| has_all().then_some(())).unwrap();
}

#[test]
fn the_guides_unit_outlives_late_name_service_and_a_worker_that_is_killed_for_memory() {
    let unit = include_str!("../../../../docs/guide/cluster.md").split("```ini").nth(1).unwrap();
    let (general, service) = unit.split("```").next().unwrap().split_once("[Service]").unwrap();
    assert!(general.contains("\nStartLimitIntervalSec=0\n") && service.contains("\nOOMPolicy=continue\n"));
}

#[test]
fn an_agent_refuses_options_with_which_it_could_never_work() {
    let rig = Rig::new();
    for option in ["--memory 16384", "--memory 0MiB", "--port 0", &format!("--zone {}", "z".repeat(70_000))] {
        let line = format!("agent --hosts 127.0.0.1 --credentials none --data data {option}");
        rig.start(&line).exits_with(2).says("invalid value");
    }
}
