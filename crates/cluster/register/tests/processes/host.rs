//! The program that the tests start, kill and pause: a client that counts up in the record, and a
//! supervisor if asked. It prints what it sees, and takes declarations on its standard input.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewarp_credentials::Credentials;
use tidewarp_register::{Host, Register, Supervision, SupervisionSettings, Swap, find_etcd};
use tokio::io::{AsyncBufReadExt, BufReader};

use crate::history::{Count, Observation, now};

pub const ROLE_VARIABLE: &str = "TIDEWARP_TEST_ROLE";
pub const PORT: u16 = 7401;
const PADDING: usize = 16 << 10;

#[derive(Serialize, Deserialize)]
pub enum Role {
    File(PathBuf),
    Supervised { hosts: Vec<String>, me: usize, folder: PathBuf, credentials: PathBuf },
}

#[derive(Serialize, Deserialize)]
pub enum Line {
    Saw(Observation),
    Member(Option<u32>),
    Declared(Result<(), String>),
}

fn say(line: Line) {
    println!("\n{}", serde_json::to_string(&line).unwrap());
}

#[tokio::test]
#[ignore = "not a test: the others run it as their child process"]
async fn main() {
    let Ok(role) = std::env::var(ROLE_VARIABLE) else { return };
    let supervision = match serde_json::from_str(&role).unwrap() {
        Role::File(folder) => {
            tokio::spawn(count(Register::file(&folder).unwrap(), Duration::ZERO));
            None
        }
        Role::Supervised { hosts, me, folder, credentials } => {
            let settings = SupervisionSettings {
                cluster: 0,
                listen: hosts[me].parse().unwrap(),
                hosts: hosts.into_iter().map(|name| Host { name, port: PORT }).collect(),
                me: Some(me),
                zone: None,
                folder,
                credentials: Credentials::load(&credentials).unwrap(),
                etcd: find_etcd().unwrap(),
            };
            let supervision = Arc::new(Supervision::start(settings).unwrap());
            tokio::spawn(count(supervision.register(), Duration::from_millis(50)));
            tokio::spawn(announce_member(supervision.clone()));
            Some(supervision)
        }
    };
    let mut declarations = BufReader::new(tokio::io::stdin()).lines();
    while let Some(line) = declarations.next_line().await.unwrap() {
        let dead: Vec<usize> = serde_json::from_str(&line).unwrap();
        let outcome = supervision.as_ref().unwrap().declare_dead(&dead).await;
        say(Line::Declared(outcome.map_err(|error| error.to_string())));
    }
}

async fn announce_member(supervision: Arc<Supervision>) {
    loop {
        say(Line::Member(supervision.member_pid()));
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

async fn count(register: Register, pause: Duration) {
    let decode = |bytes: &Bytes| postcard::from_bytes::<Count>(bytes).unwrap();
    loop {
        tokio::time::sleep(pause).await;
        let began = now();
        let Ok(old) = register.read().await else { continue };
        let next = match old.as_ref().map(decode) {
            Some(count) => {
                say(Line::Saw(Observation { began, ended: now(), count, written: false }));
                Count { value: count.value + 1, ..count }
            }
            None => Count { born: now(), value: 0 },
        };
        let began = now();
        let bytes = [postcard::to_stdvec(&next).unwrap(), vec![0; PADDING]].concat();
        let (count, written) = match register.swap(old, bytes.into()).await {
            Ok(Swap::Done) => (next, true),
            Ok(Swap::Conflict(Some(current))) => (decode(&current), false),
            Ok(Swap::Conflict(None)) | Err(_) => continue,
        };
        say(Line::Saw(Observation { began, ended: now(), count, written }));
    }
}
