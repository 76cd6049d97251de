//! An etcd that somebody else runs.

use std::net::TcpListener;
use std::path::Path;
use std::process::Stdio;
use std::time::{Duration, Instant};

use bytes::Bytes;
use tidewarp_credentials::Credentials;
use tidewarp_register::{EtcdTls, History, Lack, Register, Swap, find_etcd};
use tokio::process::{Child, Command};

use crate::rig::loopback_subnet;

fn etcd(folder: &Path, scheme: &str, address: &str, more: &[&str]) -> Child {
    let (peers, clients) = (format!("http://{address}:7402"), format!("{scheme}://{address}:7403"));
    let mut command = Command::new(find_etcd().unwrap());
    command.current_dir(folder).args(["--unsafe-no-fsync", "--initial-cluster", &format!("default={peers}")]);
    command.args(["--listen-peer-urls", &peers, "--initial-advertise-peer-urls", &peers]);
    command.args(["--listen-client-urls", &clients, "--advertise-client-urls", &clients]);
    command.args(more).stderr(Stdio::null()).kill_on_drop(true).spawn().unwrap()
}

async fn until_true(mut condition: impl AsyncFnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !condition().await {
        assert!(Instant::now() < deadline);
    }
}

/// Makes more history than a compaction would leave, and returns the last value.
async fn swap_many_times(register: &Register) -> Option<Bytes> {
    let mut current = None;
    for count in 0..600 {
        let next = Bytes::from(count.to_string());
        assert_eq!(register.swap(current.replace(next.clone()), next).await.unwrap(), Swap::Done);
    }
    current
}

/// Calls etcd as another of its users.
async fn ask(url: &str, method: &str, body: &str) -> String {
    let mut curl = Command::new("curl");
    curl.args(["--silent", "--noproxy", "*", "--data", body, &format!("{url}/v3/kv/{method}")]);
    String::from_utf8(curl.output().await.unwrap().stdout).unwrap()
}

#[tokio::test]
async fn dead_and_silent_endpoints_are_passed_over() {
    let (folder, subnet) = (tempfile::tempdir().unwrap(), loopback_subnet());
    let _etcd = etcd(folder.path(), "http", &format!("{subnet}.1"), &[]);
    let _silent = TcpListener::bind(format!("{subnet}.2:7403")).unwrap();
    let urls = [1, 2, 3].map(|host| format!("http://{subnet}.{host}:7403"));
    let register = Register::etcd(&urls, &EtcdTls::default(), "ours", History::Keep).unwrap();
    until_true(async || register.read().await.is_ok()).await;

    let current = swap_many_times(&register).await;
    assert_eq!(register.swap(None, "late".into()).await.unwrap(), Swap::Conflict(current));
    let neighbour = Register::etcd(&urls, &EtcdTls::default(), "theirs", History::Keep).unwrap();
    assert_eq!(neighbour.read().await.unwrap(), None);
}

#[tokio::test]
async fn another_users_history_is_kept_until_the_operator_asks_for_compaction() {
    let (folder, address) = (tempfile::tempdir().unwrap(), format!("{}.1", loopback_subnet()));
    let _etcd = etcd(folder.path(), "http", &address, &[]);
    let url = format!("http://{address}:7403");
    let open = |name, history| Register::etcd(&[&url], &EtcdTls::default(), name, history).unwrap();
    let register = open("ours", History::Keep);
    until_true(async || register.read().await.is_ok()).await;

    // Keys and values are in base 64. An etcd's first write is revision 2.
    ask(&url, "put", r#"{"key": "eA==", "value": "b2xk"}"#).await;
    ask(&url, "put", r#"{"key": "eA==", "value": "bmV3"}"#).await;
    let first_value = async || ask(&url, "range", r#"{"key": "eA==", "revision": 2}"#).await;
    swap_many_times(&register).await;
    let answer = first_value().await;
    assert!(answer.contains("b2xk"), "{answer}");

    swap_many_times(&open("tidy", History::Compact)).await;
    until_true(async || first_value().await.contains("compacted")).await;
}

#[tokio::test]
async fn an_etcd_is_compacted_after_a_deletion_and_a_new_name_unless_another_user_has_come_and_gone() {
    const RECORD: &str = r#"{"key": "L3RpZGV3YXJwL291cnMvcmVjb3Jk"}"#;
    const OTHER: &str = r#"{"key": "eA=="}"#;
    let story = async |has_had_another_user: bool| {
        let (folder, address) = (tempfile::tempdir().unwrap(), format!("{}.1", loopback_subnet()));
        let _etcd = etcd(folder.path(), "http", &address, &[]);
        let url = format!("http://{address}:7403");
        let register = Register::etcd(&[&url], &EtcdTls::default(), "renamed", History::Keep).unwrap();
        until_true(async || register.read().await.is_ok()).await;
        let visitor = if has_had_another_user { OTHER } else { RECORD };
        for (method, key) in
            [("put", RECORD), ("put", RECORD), ("put", visitor), ("deleterange", visitor), ("put", RECORD)]
        {
            assert!(ask(&url, method, key).await.contains("revision"));
        }
        let is_compacted_by = async |register: &Register, revision: &str| {
            for count in 0..600 {
                let Ok(old) = register.read().await else { continue };
                register.swap(old, count.to_string().into()).await.ok();
            }
            ask(&url, "range", &format!(r#"{{"key": "eA==", "revision": {revision}}}"#))
                .await
                .contains("compacted")
        };
        if has_had_another_user {
            return assert!(!is_compacted_by(&register, "4").await);
        }
        until_true(async || is_compacted_by(&register, "4").await).await;
        // The next coordinator finds the start of the history gone.
        let next = Register::etcd(&[&url], &EtcdTls::default(), "renamed", History::Keep).unwrap();
        let now: serde_json::Value = serde_json::from_str(&ask(&url, "range", OTHER).await).unwrap();
        until_true(async || is_compacted_by(&next, &now["header"]["revision"].to_string()).await).await;
    };
    tokio::join!(story(false), story(true));
}

#[tokio::test]
async fn an_etcd_that_nobody_compacts_is_never_filled() {
    let (folder, address) = (tempfile::tempdir().unwrap(), format!("{}.1", loopback_subnet()));
    let _etcd = etcd(folder.path(), "http", &address, &["--quota-backend-bytes=8000000"]);
    let url = format!("http://{address}:7403");
    let register = Register::etcd(&[&url], &EtcdTls::default(), "ours", History::Keep).unwrap();
    until_true(async || register.read().await.is_ok()).await;
    let write = async |count: u32| {
        tokio::time::sleep(Duration::from_millis(5)).await;
        register.swap(register.read().await?, count.to_le_bytes().repeat(5000).into()).await
    };
    // While it has no other user, no history is lost by compacting it.
    for count in 0..600 {
        write(count).await.unwrap();
    }
    let put = async || ask(&url, "put", r#"{"key": "eA==", "value": "b2xk"}"#).await;
    put().await;
    for count in 0..600 {
        write(count).await.ok();
    }
    assert!(
        write(0).await.unwrap_err().to_string().contains("quota")
            && register.lack().await == Some(Lack::Room)
    );
    let answer: serde_json::Value = serde_json::from_str(&put().await).unwrap();
    let revision = answer["header"]["revision"].as_str().expect("its other user can still write");
    assert!(ask(&url, "range", r#"{"key": "eA==", "revision": 602}"#).await.contains("b2xk"));

    ask(&url, "compaction", &format!(r#"{{"revision": {revision}}}"#)).await;
    until_true(async || write(0).await.is_ok()).await;
}

/// Gives the URL of a proxy that passes only gRPC.
async fn grpc_proxy(host: &str, member: String) -> String {
    let listener = tokio::net::TcpListener::bind((host, 0)).await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        while let Ok((mut caller, _)) = listener.accept().await {
            let (member, mut start) = (member.clone(), [0]);
            tokio::spawn(async move {
                caller.peek(&mut start).await.ok().filter(|_| start == *b"P")?;
                let mut member = tokio::net::TcpStream::connect(member).await.ok()?;
                caller.set_nodelay(true).and(member.set_nodelay(true)).ok()?;
                tokio::io::copy_bidirectional(&mut caller, &mut member).await.ok()
            });
        }
    });
    url
}

#[tokio::test]
async fn an_etcd_is_never_filled_whether_its_quota_is_found_stated_or_unknown() {
    for (advertises_itself, history, lack) in [
        (true, History::Keep, Lack::Room),
        (false, History::KeepWithin { quota_bytes: 8_000_000 }, Lack::Room),
        (false, History::Keep, Lack::KnownQuota),
    ] {
        let (folder, address) = (tempfile::tempdir().unwrap(), format!("{}.1", loopback_subnet()));
        let (url, proxy) =
            (format!("http://{address}:7403"), grpc_proxy(&address, format!("{address}:7403")).await);
        let advertised = format!("--advertise-client-urls={}", if advertises_itself { &url } else { &proxy });
        let _etcd = etcd(folder.path(), "http", &address, &["--quota-backend-bytes=8000000", &advertised]);
        let put = async || ask(&url, "put", r#"{"key": "eA==", "value": "b2xk"}"#).await.contains("revision");
        until_true(put).await;
        let register = Register::etcd(&[&proxy], &EtcdTls::default(), "ours", history).unwrap();
        let (mut count, mut refusals) = (0u32, 0);
        until_true(async || {
            tokio::time::sleep(Duration::from_millis(5)).await;
            let Ok(old) = register.read().await else { return false };
            match register.swap(old, count.to_le_bytes().repeat(5000).into()).await {
                Ok(_) => (count, refusals) = (count + 1, 0),
                Err(error) => refusals += usize::from(error.to_string().contains(&lack.to_string())),
            }
            // What etcd counts as in use goes up and down by a few pages, so one look may find room.
            refusals >= 10 && register.lack().await == Some(lack)
        })
        .await;
        assert_eq!(count > 100, lack == Lack::Room, "{count} writes");
        assert!(put().await, "its other user can still write");
    }
}

#[tokio::test]
async fn mutual_tls_lets_in_only_the_holder_of_a_certificate() {
    let (folder, address) = (tempfile::tempdir().unwrap(), format!("{}.1", loopback_subnet()));
    Credentials::create(folder.path(), &[&address]).unwrap();
    let flags =
        ["--client-cert-auth", "--trusted-ca-file=ca.crt", "--cert-file=node.crt", "--key-file=node.key"];
    let _etcd = etcd(folder.path(), "https", &address, &flags);

    let urls = [format!("https://{address}:7403")];
    let [authority, certificate, key] =
        ["ca.crt", "node.crt", "node.key"].map(|name| Some(folder.path().join(name)));
    let holder = Register::etcd(
        &urls,
        &EtcdTls { authority: authority.clone(), certificate, key },
        "ours",
        History::Keep,
    )
    .unwrap();
    until_true(async || holder.read().await.is_ok()).await;
    let stranger =
        Register::etcd(&urls, &EtcdTls { authority, ..EtcdTls::default() }, "ours", History::Keep).unwrap();
    assert!(stranger.read().await.is_err());
    assert!(Register::etcd(&urls, &EtcdTls::default(), "ours", History::Keep).is_err());
    assert!(Register::etcd(&[address], &EtcdTls::default(), "ours", History::Keep).is_err());
}
