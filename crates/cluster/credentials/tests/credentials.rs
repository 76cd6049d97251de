//! Who is let in, and who is not.

use std::io::{Read, Write};
use std::net::TcpListener;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, thread};

use rustls::pki_types::UnixTime;
use rustls::time_provider::TimeProvider;
use rustls::{ClientConfig, ClientConnection, Connection, ServerConfig, ServerConnection, StreamOwned};
use tidewarp_credentials::{AUTHORITY_FILE, ClientCredentials, Credentials, Error, TOKEN_FILE, Token};

const HOSTS: [&str; 4] = ["alpha", "beta.example:7400", "[2001:db8::7]:7400", "127.0.0.9"];

fn handshake(client: Arc<ClientConfig>, server: Arc<ServerConfig>) -> Result<(), rustls::Error> {
    let mut speaker = Connection::from(ClientConnection::new(client, "any-alias".try_into().unwrap())?);
    let mut listener = Connection::from(ServerConnection::new(server)?);
    while speaker.is_handshaking() || listener.is_handshaking() {
        let mut wire = Vec::new();
        while speaker.wants_write() {
            speaker.write_tls(&mut wire).unwrap();
        }
        let mut unread = &wire[..];
        while !unread.is_empty() {
            listener.read_tls(&mut unread).unwrap();
            listener.process_new_packets()?;
        }
        std::mem::swap(&mut speaker, &mut listener);
    }
    Ok(())
}

#[test]
fn nodes_accept_each_other_and_no_other_cluster() {
    let folder = tempfile::tempdir().unwrap();
    let ours = Credentials::create(folder.path(), &HOSTS).unwrap();
    let copy = Credentials::load(folder.path()).unwrap().for_hosts(&["gamma"]).unwrap();
    let theirs = Credentials::generate(&HOSTS).unwrap();
    handshake(ours.node_client(), copy.node_server()).unwrap();
    handshake(copy.node_client(), ours.node_server()).unwrap();
    assert!(handshake(ours.node_client(), theirs.node_server()).is_err());

    // An intruder need not check whom it talks to: give it our authority, with its own certificate.
    let mut intruder = ClientConfig::clone(&ours.node_client());
    intruder.client_auth_cert_resolver = theirs.node_client().client_auth_cert_resolver.clone();
    assert!(matches!(
        handshake(intruder.into(), ours.node_server()),
        Err(rustls::Error::InvalidCertificate(_))
    ));
}

#[test]
fn a_client_needs_two_files_and_reaches_only_the_api() {
    let (folder, laptop) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let cluster = Credentials::create(folder.path(), &HOSTS).unwrap();
    for name in [AUTHORITY_FILE, TOKEN_FILE] {
        fs::copy(folder.path().join(name), laptop.path().join(name)).unwrap();
    }
    let client = ClientCredentials::load(laptop.path()).unwrap();
    handshake(client.api_client(), cluster.api_server()).unwrap();
    assert!(cluster.token().accepts(client.token().reveal().as_bytes()));
    assert_eq!(
        handshake(client.api_client(), cluster.node_server()),
        Err(rustls::Error::NoCertificatesPresented)
    );
    assert!(handshake(client.api_client(), Credentials::generate(&HOSTS).unwrap().api_server()).is_err());
}

#[test]
fn the_folder_is_private_and_never_overwritten() {
    let parent = tempfile::tempdir().unwrap();
    let folder = parent.path().join("credentials");
    Credentials::create(&folder, &HOSTS).unwrap();
    for path in fs::read_dir(&folder).unwrap().map(|entry| entry.unwrap().path()).chain([folder.clone()]) {
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o077, 0, "{path:?}");
    }
    assert!(matches!(Credentials::create(&folder, &HOSTS), Err(Error::Exists(_))));
    assert!(matches!(Credentials::generate(&["two words"]), Err(Error::Host(_))));
}

#[test]
fn only_the_whole_token_is_accepted() {
    let token = Token::random();
    let secret = token.reveal();
    assert!(token.accepts_header(format!("bearer {secret}").as_bytes()));
    let other = Token::random();
    for guess in ["", &secret[..63], &format!("{secret}0"), other.reveal()] {
        assert!(!token.accepts_header(format!("Bearer {guess}").as_bytes()));
    }
    assert!(!token.accepts_header(secret.as_bytes()));
    assert!(!format!("{token:?}").contains(secret));
    assert!(Token::parse("\n").is_err());
}

#[test]
fn curl_and_strict_python_verify_the_api() {
    const PYTHON: &str = "import ssl, sys, urllib.request
context = ssl.create_default_context(cafile=sys.argv[1])
context.verify_flags |= ssl.VERIFY_X509_STRICT
opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context))
print(opener.open(sys.argv[2]).read().decode(), end='')";

    let folder = tempfile::tempdir().unwrap();
    let config =
        Credentials::create(folder.path(), &["alpha"]).unwrap().for_hosts(&HOSTS).unwrap().api_server();
    let listener = TcpListener::bind("127.0.0.9:0").unwrap();
    let url = format!("https://{}/", listener.local_addr().unwrap());
    thread::spawn(move || {
        for socket in listener.incoming() {
            let mut stream =
                StreamOwned::new(ServerConnection::new(config.clone()).unwrap(), socket.unwrap());
            if stream.read(&mut [0; 4096]).is_ok() {
                stream.write_all(b"HTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\nhello").unwrap();
            }
        }
    });
    for command in [&["curl", "-sS", "--noproxy", "*", "--cacert"][..], &["python3", "-c", PYTHON]] {
        let mut client = Command::new(command[0]);
        let output =
            client.args(&command[1..]).arg(folder.path().join(AUTHORITY_FILE)).arg(&url).output().unwrap();
        assert_eq!(output.stdout, b"hello", "{}", String::from_utf8_lossy(&output.stderr));
    }
}

#[test]
fn a_clock_that_starts_in_1970_shuts_nobody_out() {
    #[derive(Debug)]
    struct JustBooted;
    impl TimeProvider for JustBooted {
        fn current_time(&self) -> Option<UnixTime> {
            Some(UnixTime::since_unix_epoch(Duration::from_secs(20)))
        }
    }
    let ours = Credentials::generate(&HOSTS).unwrap();
    let (mut client, mut server) =
        (ClientConfig::clone(&ours.node_client()), ServerConfig::clone(&ours.node_server()));
    (client.time_provider, server.time_provider) = (Arc::new(JustBooted), Arc::new(JustBooted));
    handshake(client.into(), server.into()).unwrap();
}
