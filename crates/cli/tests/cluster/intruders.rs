//! Deliberate attacks on a machine's ports, in the middle of a run.

use std::collections::BTreeMap;
use std::fs;
use std::io::{self, ErrorKind, Read, Write};
use std::net::TcpStream;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustix::process::{Resource, Rlimit, Signal, getrlimit, setrlimit};
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, ClientConnection, StreamOwned};
use tidewarp_checkpoint::Manifest;
use tidewarp_credentials::Credentials;
use tidewarp_format::MANIFEST;
use tidewarp_fuzz::Mutator;

use crate::job::{Job, SCENARIO, settings};
use crate::rig::{Cluster, eventually};

pub type Tls = StreamOwned<ClientConnection, TcpStream>;

/// A way in: an address, and what is said before the handshake.
type Listener = (String, &'static [u8]);

fn credentials(cluster: &Cluster) -> Credentials {
    Credentials::load(&cluster.path("credentials")).unwrap()
}

/// It names the epoch that is at work.
pub fn opening_for_relay(cluster: &Cluster) -> &'static [u8] {
    let disk = tidewarp_node::RealDisk::inside(cluster.data(0));
    let epoch = tidewarp_checkpoint::PieceStore(&disk).contents().unwrap().epoch;
    [&[0xf2][..], &epoch.number.to_be_bytes(), &epoch.lineage.0.to_be_bytes()].concat().leak()
}

/// The first machine's listeners for other nodes. The API shares its port with three of them.
fn listeners_for_nodes(cluster: &Cluster) -> Vec<Listener> {
    let api = &cluster.api.addresses[0];
    let is_further = |address: &String| address != api && address.split(':').next() == api.split(':').next();
    let mut listeners: Vec<Listener> = vec![(api.clone(), b"\xf0"), (api.clone(), b"\xf1")];
    listeners.extend(
        cluster.listening_addresses().into_iter().filter(is_further).map(|address| (address, &b""[..])),
    );
    listeners.push((api.clone(), opening_for_relay(cluster)));
    assert_eq!(listeners.len(), 5, "two lanes, the supervisor, etcd and a relay: {listeners:?}");
    listeners
}

fn connect((address, opening): &Listener) -> TcpStream {
    let mut socket = TcpStream::connect(address).unwrap();
    socket.set_nodelay(true).unwrap();
    socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    socket.set_write_timeout(Some(Duration::from_secs(60))).unwrap();
    socket.write_all(opening).unwrap();
    socket
}

fn dial(listener: &Listener, config: &Arc<ClientConfig>) -> Tls {
    StreamOwned::new(
        ClientConnection::new(config.clone(), tidewarp_credentials::node_name()).unwrap(),
        connect(listener),
    )
}

pub fn dial_api(cluster: &Cluster, machine: usize) -> Tls {
    dial(&(cluster.api.addresses[machine].clone(), b""), &credentials(cluster).client().unwrap().api_client())
}

/// Checks nothing less than a client does, but speaks etcd's TLS 1.2 as well, and shows `holder`'s certificate.
fn showing(cluster: &Cluster, holder: &ClientConfig) -> Arc<ClientConfig> {
    let mut roots = rustls::RootCertStore::empty();
    roots.add(PemObject::from_pem_file(cluster.path("credentials/ca.crt")).unwrap()).unwrap();
    let builder = ClientConfig::builder_with_provider(tidewarp_credentials::provider());
    let builder = builder.with_safe_default_protocol_versions().unwrap().with_root_certificates(roots);
    Arc::new(builder.with_client_cert_resolver(holder.client_auth_cert_resolver.clone()))
}

/// Whether the far end answers the handshake with an alert. Nothing else is sent, since unread bytes would make
/// it reset the connection instead.
fn is_refused(mut stream: Tls, patience: Duration) -> bool {
    stream.sock.set_read_timeout(Some(patience)).unwrap();
    stream.read_to_end(&mut Vec::new()).is_err_and(is_alert)
}

/// Whether the far end takes the handshake, and hangs up only on the nonsense after it. Unlike a short silence, that
/// cannot be mere slowness.
fn is_heard_out(mut stream: Tls) -> bool {
    let outcome = stream.write_all(&[0xff; 1 << 17]).and_then(|()| stream.flush());
    !outcome.is_err_and(is_alert) && !stream.read_to_end(&mut Vec::new()).is_err_and(is_alert)
}

fn is_alert(error: io::Error) -> bool {
    matches!(error.get_ref().and_then(|cause| cause.downcast_ref()), Some(rustls::Error::AlertReceived(_)))
}

#[test]
fn only_this_clusters_certificate_opens_a_listener_for_nodes() {
    let cluster = Cluster::start_debugged(3);
    let (mut job, hold) = Job::held(&cluster, &settings());
    let (listeners, ours) = (listeners_for_nodes(&cluster), credentials(&cluster));
    cluster.signal_machine(0, Signal::CONT);
    let none = showing(&cluster, &ours.client().unwrap().api_client());
    let foreign = showing(&cluster, &Credentials::generate(&["localhost"]).unwrap().node_client());
    let (own, minute) = (showing(&cluster, &ours.node_client()), Duration::from_secs(60));
    for listener in &listeners {
        assert!(is_refused(dial(listener, &none), minute), "{listener:?} took no certificate");
        assert!(is_refused(dial(listener, &foreign), minute), "{listener:?} took a foreign certificate");
        assert!(
            !is_refused(dial(listener, &own), Duration::from_millis(300)),
            "{listener:?} refuses everyone"
        );
        assert!(is_heard_out(dial(listener, &own)), "{listener:?} refuses everyone");
    }
    hold.release();
    job.finish_undisturbed(&cluster, &hold);
}

pub fn peak_memory_mib(pid: u64) -> u64 {
    memory_mib(pid, "VmHWM:")
}

pub fn memory_mib(pid: u64, field: &str) -> u64 {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix(field)).unwrap();
    line.trim_end_matches("kB").trim().parse::<u64>().unwrap() >> 10
}

pub fn is_open(mut socket: &TcpStream) -> bool {
    socket.set_nonblocking(true).unwrap();
    socket.read(&mut [0; 64]).map_or_else(|error| error.kind() == ErrorKind::WouldBlock, |read| read > 0)
}

/// Sends `head` and then a gibibyte, and demands to be cut off long before its end.
fn flood(mut stream: impl Write, head: &str) {
    let filler = vec![b'a'; 1 << 20];
    stream.write_all(head.as_bytes()).ok();
    let sent = (0..1024).position(|_| stream.write_all(&filler).is_err());
    assert!(sent.is_some_and(|mebibytes| mebibytes < 64), "{sent:?} MiB were taken after {head:?}");
}

#[test]
fn crowds_and_floods_are_dropped_with_bounded_memory() {
    /// More than any port lets wait.
    const CROWD: usize = 1100;
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();

    let cluster = Cluster::start_debugged(3);
    // The other machines' workers stay frozen, so that the run cannot end before the attack has begun.
    let (mut job, hold) = Job::held(&cluster, &settings());
    cluster.signal_machine(0, Signal::CONT);
    let (listeners, agent) = (listeners_for_nodes(&cluster), cluster.agent(0));
    let pids = [&agent["pid"], &agent["etcd_pid"], &agent["worker_pids"][0]].map(|pid| pid.as_u64().unwrap());
    let before = pids.map(peak_memory_mib);

    let (api, client) =
        ((cluster.api.addresses[0].clone(), &b""[..]), credentials(&cluster).client().unwrap());
    for head in
        ["GET /", "GET / HTTP/1.1\r\nLong: ", "PUT /runs/1 HTTP/1.1\r\nContent-Length: 1073741824\r\n\r\n"]
    {
        flood(dial(&api, &client.api_client()), head);
    }
    let unfinished_record = [&b"\x16\x03\x01\x3f\xff"[..], &[1; 16_000]].concat();
    let mut crowd = Vec::new();
    for listener in listeners.iter().skip(1).chain([&api]) {
        flood(connect(listener), "\x16\x03\x01\x3f\x7f\x01\x7f\x7f\x7f");
        let (first, began) = (crowd.len(), Instant::now());
        crowd.extend(
            (0..CROWD)
                .map(|_| connect(listener))
                .inspect(|mut socket| _ = socket.write_all(&unfinished_record)),
        );
        // So few would fit in the memory. But some must go for want of places, and not only when their 10 s are up.
        let (came_in, is_all_in) = (began.elapsed(), || crowd[first..].iter().all(is_open));
        eventually("a stranger to be turned out", || (!is_all_in()).then_some(()));
        assert!(began.elapsed() < came_in + Duration::from_secs(5), "{} let them all wait", listener.0);
    }
    let growth = [0, 1, 2].map(|process| peak_memory_mib(pids[process]) - before[process]);
    println!("the agent, etcd and the worker grew by {growth:?} MiB");
    assert!(growth.iter().all(|&mebibytes| mebibytes < 96), "{growth:?}");

    hold.release();
    eventually("the run to go on, and the crowded machine to say so", || {
        let manifest = cluster.api.get(0, &format!("{}/manifest", job.path))?;
        (MANIFEST.decode::<Manifest>(&manifest).unwrap().gvt > hold.manifest.gvt).then_some(())
    });
    job.finish_undisturbed(&cluster, &hold);
    eventually("the crowd to be turned out", || {
        crowd.retain(is_open);
        crowd.is_empty().then_some(())
    });
}

#[test]
fn a_crowd_cannot_take_all_of_an_agents_files() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
    let cluster = Cluster::with_operators_etcd(1);
    let files = format!("/proc/{}/fd", cluster.agent(0)["pid"]);
    let (api, mut crowd) = ((cluster.api.addresses[0].clone(), &b"\x16\x03\x01\x3f\xff"[..]), Vec::new());
    for _ in 0..40 {
        crowd.extend((0..100).map(|_| connect(&api)));
        // The agent takes connections in order, so by the end of this handshake it has taken all of those.
        dial_api(&cluster, 0).flush().unwrap();
        let open = fs::read_dir(&files).unwrap().count();
        assert!(open < 1300, "{open} files for {} strangers", crowd.len());
    }
}

#[test]
fn strangers_never_reach_etcd_and_cannot_stay_on_its_port_by_dripping() {
    let cluster = Cluster::start(1);
    let files = format!("/proc/{}/fd", cluster.agent(0)["etcd_pid"]);
    let peers = (cluster.api.addresses[0].replace(":7400", ":7402"), &b"\x16\x03\x01\x3f\xff"[..]);
    let mut crowd: Vec<_> = (0..400).map(|_| connect(&peers)).collect();
    eventually("the crowd to be turned out", || {
        assert!(fs::read_dir(&files).unwrap().count() < 200, "strangers use up etcd's files");
        std::thread::sleep(Duration::from_millis(200));
        crowd.retain(|mut stranger| stranger.write_all(&[1]).is_ok());
        crowd.is_empty().then_some(())
    });
}

/// Valid requests. Those that would change anything name another run than the one under way.
fn sample_requests() -> Vec<Vec<u8>> {
    let reads = [
        "/runs",
        "/metrics",
        "/pieces/PIECE?local=true",
        "/RUN/manifest?after=0-0&wait_ms=1",
        "/RUN/manifests/1-0",
        "/RUN/tables/events?from=7&heartbeat=true",
        "/RUN/tables/events/parts",
        "/RUN/timeline?from=1&postcard=true",
        "/RUN/tiles",
    ];
    let scenario =
        serde_json::json!({ "model": "phold", "file": "f", "text": SCENARIO, "overrides": [], "files": {} });
    let commands = [
        ("PUT /runs/1", serde_json::json!({ "scenario": scenario, "settings": settings() })),
        ("POST /runs/1/cancel", serde_json::json!({ "reason": "lunch at 12" })),
        ("POST /runs/1/resume", serde_json::json!({ "settings": { "workers": 2 }, "dead": ["127.0.0.1:9"] })),
    ];
    let reads = reads.map(|path| format!("GET {path} HTTP/1.1\r\nHost: a:7400\r\nRange: bytes=0-9\r\n\r\n"));
    let commands = commands
        .map(|(line, body)| format!("{line} HTTP/1.1\r\nContent-Type: application/json\r\n\r\n{body}"));
    reads.into_iter().chain(commands).map(Into::into).collect()
}

/// Names, the token and the body's length go in after the damage. So the mutants are the same every time, and most
/// get past the handshake.
fn complete(request: &[u8], run: &str, piece: &str, token: &str) -> Vec<u8> {
    let read = str::from_utf8(request).ok().filter(|text| text.starts_with("GET"));
    let named = read.map(|text| text.replacen("/RUN", run, 1).replacen("PIECE", piece, 1));
    let request = named.as_ref().map_or(request, |text| text.as_bytes());
    let Some(end) = request.windows(4).position(|window| window == b"\r\n\r\n") else {
        return [request, b"\r\n\r\n"].concat();
    };
    let more = format!("\r\nAuthorization: Bearer {token}\r\nContent-Length: {}", request.len() - end - 4);
    [&request[..end], more.as_bytes(), &request[end..]].concat()
}

#[test]
fn damaged_requests_with_the_token_upset_no_agent() {
    let cluster = Cluster::start_debugged(3);
    let (mut job, hold) = Job::held(&cluster, &settings());
    let (samples, piece) = (sample_requests(), hold.manifest.parts[0][0].piece.id.to_string());
    let config = credentials(&cluster).client().unwrap().api_client();
    let rounds = std::env::var("TIDEWARP_FUZZ_REQUESTS").map_or(1500, |count| count.parse().unwrap());

    let (mut mutator, mut statuses) = (Mutator::new(0), BTreeMap::<String, usize>::new());
    for round in 0..rounds {
        let mut stream = dial(&(cluster.api.addresses[round % 3].clone(), b""), &config);
        // Some rightly wait, for more of the request or for a checkpoint.
        stream.sock.set_read_timeout(Some(Duration::from_millis(200))).unwrap();
        let request = complete(&mutator.mutant(&samples), &job.path, &piece, &cluster.api.token);
        let mut line = [0; 12];
        if stream.write_all(&request).and_then(|()| stream.read_exact(&mut line)).is_ok() {
            *statuses.entry(String::from_utf8_lossy(&line[9..]).into()).or_default() += 1;
        }
    }
    println!("{statuses:?}");
    assert!(["200", "400", "404", "409"].iter().all(|&status| statuses.contains_key(status)), "{statuses:?}");
    for machine in 0..3 {
        assert!(!fs::read_to_string(cluster.path(&format!("{machine}.log"))).unwrap().contains("panicked"));
    }
    hold.release();
    job.finish(&cluster);
}

#[test]
fn a_stranger_gets_one_answer_and_leaves_nothing_in_the_systems_buffers() {
    let cluster = Cluster::with_operators_etcd(1);
    let ask = |buffer_bytes| {
        let mut stream = dial_api(&cluster, 0);
        rustix::net::sockopt::set_socket_recv_buffer_size(&stream.sock, buffer_bytes).unwrap();
        stream.write_all("GET /live HTTP/1.1\r\n\r\n".repeat(100).as_bytes()).unwrap();
        stream
    };
    let (deaf, mut answers) = (ask(1), Vec::new());
    ask(1 << 20).read_to_end(&mut answers).ok();
    let answers = String::from_utf8_lossy(&answers);
    assert!(answers.matches("HTTP/1.1 200").count() == 1 && answers.trim_end().ends_with("</html>"));

    let in_table = |address| match address {
        std::net::SocketAddr::V4(it) => {
            format!("{:08X}:{:04X}", u32::from_ne_bytes(it.ip().octets()), it.port())
        }
        std::net::SocketAddr::V6(_) => unreachable!("the rig uses IPv4"),
    };
    let agents_end =
        [cluster.api.addresses[0].parse().unwrap(), deaf.sock.local_addr().unwrap()].map(in_table).join(" ");
    eventually("the agent's end to be gone", || {
        (!fs::read_to_string("/proc/net/tcp").unwrap().contains(&agents_end)).then_some(())
    });
}
