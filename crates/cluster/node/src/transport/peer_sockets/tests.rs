use std::io::{Read, Write};
use std::net::Ipv4Addr;
use std::time::{Duration, Instant};

use mio::{Events, Poll};

use super::*;

struct End {
    poll: Poll,
    channels: PeerSockets,
    listener: std::net::TcpListener,
    /// Those whose preambles have yet to come.
    callers: Vec<std::net::TcpStream>,
    port: u16,
    is_reading: bool,
    frames: Vec<(Rank, Vec<u8>)>,
    broken: Vec<Rank>,
}

impl End {
    fn new(credentials: &Credentials, number: u32, me: Rank) -> Self {
        let poll = Poll::new().unwrap();
        let listener = net::listen((Ipv4Addr::LOCALHOST, 0).into()).unwrap();
        let port = listener.local_addr().unwrap().port();
        let channels =
            PeerSockets::new(poll.registry(), credentials, EpochId { number, ..EpochId::default() }, me)
                .unwrap();
        Self {
            poll,
            channels,
            listener,
            callers: Vec::new(),
            port,
            is_reading: true,
            frames: Vec::new(),
            broken: Vec::new(),
        }
    }

    fn send(&mut self, to: Rank, port: u16, frame: &[u8]) {
        self.channels.send(to, frame, &format!("127.0.0.1:{port}").into()).unwrap();
    }

    /// Unlike an agent, it shows in a caller for any epoch.
    fn accept(&mut self) {
        self.callers.extend(self.listener.incoming().map_while(Result::ok));
        let mut preamble = Doors::preamble(EpochId::default());
        self.channels.accept(self.callers.extract_if(.., |caller| {
            caller.set_nonblocking(true).and_then(|()| caller.read_exact(&mut preamble)).is_ok()
        }));
    }

    fn turn(&mut self) {
        self.accept();
        let mut events = Events::with_capacity(64);
        self.poll.poll(&mut events, Some(Duration::from_micros(1))).unwrap();
        events.iter().for_each(|event| self.channels.note(event));
        self.channels.break_off_the_silent(Instant::now());
        let chosen = self.channels.choose_readable(|_| self.is_reading);
        self.channels.serve(chosen, &mut [0; 50_000], |arrival| match arrival {
            Arrival::Batch { from, bytes } => self.frames.push((from, bytes.to_vec())),
            Arrival::Broken(peer) | Arrival::Unanswered(peer) => self.broken.push(peer),
        });
    }

    fn unsent_bytes(&self) -> usize {
        self.channels.backlog().map(|(_, bytes)| bytes).sum()
    }
}

fn credentials() -> Credentials {
    Credentials::generate(&["127.0.0.1"]).unwrap()
}

fn run_until<const N: usize>(ends: &mut [End; N], done: impl Fn(&[End; N]) -> bool) {
    let began = Instant::now();
    while !done(ends) {
        assert!(began.elapsed() < Duration::from_secs(60), "it never happened");
        ends.iter_mut().for_each(End::turn);
    }
}

#[test]
fn two_workers_end_up_on_one_connection_whoever_dials_when() {
    let credentials = credentials();
    let frames = [vec![1; 10], vec![], vec![2; 3 << 20], vec![3; 20_000]];
    for (first, head_start) in (0..2).flat_map(|first| (0..6).map(move |turns| (first, turns))) {
        let mut ends = [0, 1].map(|me| End::new(&credentials, 1, me));
        for me in [first, 1 - first] {
            let port = ends[1 - me].port;
            frames.iter().for_each(|frame| ends[me].send(1 - me as Rank, port, frame));
            (0..head_start).for_each(|turn| ends[(me + turn) % 2].turn());
        }
        let settled = |end: &End| end.frames.len() == frames.len() && end.channels.connections.len() == 1;
        run_until(&mut ends, |ends| ends.iter().all(settled));
        for (end, peer) in ends.iter().zip([1, 0]) {
            assert!(end.frames == frames.clone().map(|frame| (peer, frame)));
            assert_eq!((end.broken.len(), end.unsent_bytes()), (0, 0));
        }
    }
}

#[test]
fn nothing_is_taken_from_another_epoch_or_cluster_or_for_another_machine() {
    let ours = credentials();
    for (theirs, epoch, to) in [(&ours, 1, 1), (&credentials(), 2, 1), (&ours, 2, 5)] {
        let mut ends = [End::new(theirs, epoch, 0), End::new(&ours, 2, 1)];
        let port = ends[1].port;
        ends[0].send(to, port, b"frame");
        run_until(&mut ends, |ends| ends[0].broken == [to]);
        assert!(ends[1].frames.is_empty() && ends[1].broken.is_empty());
    }
}

#[test]
fn a_peer_that_dies_is_reported_after_its_last_frame() {
    let credentials = credentials();
    let mut ends = [0, 1].map(|me| End::new(&credentials, 1, me));
    let port = ends[1].port;
    ends[0].send(1, port, b"first");
    run_until(&mut ends, |ends| ends[1].frames.len() == 1);
    let [mut dying, survivor] = ends;
    dying.send(1, port, b"last");
    drop(dying);
    let mut ends = [survivor];
    run_until(&mut ends, |[end]| end.broken == [0]);
    assert_eq!(ends[0].frames.len(), 2);
}

#[test]
fn a_channel_that_is_not_read_holds_its_sender_back_and_loses_nothing() {
    let credentials = credentials();
    let mut ends = [0, 1].map(|me| End::new(&credentials, 1, me));
    let port = ends[1].port;
    ends[1].is_reading = false;
    (0..64).for_each(|_| ends[0].send(1, port, &[7; 1 << 20]));
    run_until(&mut ends, |ends| ends[1].channels.has_unread() && ends[1].channels.channels.contains_key(&0));
    (0..100).for_each(|_| ends.iter_mut().for_each(End::turn));
    assert!(ends[1].frames.is_empty() && ends[0].unsent_bytes() > 0);
    ends[1].is_reading = true;
    run_until(&mut ends, |ends| ends[1].frames.len() == 64);
}

#[test]
fn it_may_go_unread_for_longer_than_a_silent_peer_is_borne() {
    let credentials = credentials();
    let mut ends = [0, 1].map(|me| End::new(&credentials, 1, me));
    let port = ends[1].port;
    ends[1].is_reading = false;
    (0..64).for_each(|_| ends[0].send(1, port, &[7; 1 << 20]));
    run_until(&mut ends, |ends| ends[1].channels.has_unread() && ends[1].channels.channels.contains_key(&0));
    for _ in 0..80 {
        std::thread::sleep(Duration::from_millis(100));
        ends.iter_mut().for_each(End::turn);
    }
    ends[1].is_reading = true;
    run_until(&mut ends, |ends| ends[1].frames.len() == 64 || !ends[0].broken.is_empty());
    assert!(ends.iter().all(|end| end.broken.is_empty()));
}

#[test]
fn a_peer_whose_system_answers_nothing_is_reported() {
    let credentials = credentials();
    let mut ends = [0, 1].map(|me| End::new(&credentials, 1, me));
    let port = ends[1].port;
    ends[0].send(1, port, b"first");
    run_until(&mut ends, |ends| ends[1].frames.len() == 1);
    ends[1].channels.connections.iter().for_each(|(_, (_, connection))| connection.drop_all_packets());
    ends[0].send(1, port, b"lost");
    run_until(&mut ends, |ends| ends[0].broken == [1]);
}

#[test]
fn strangers_are_bounded_and_do_not_keep_a_peer_out() {
    tidewarp_process::allow_many_files().unwrap();
    let credentials = credentials();
    let mut ends = [0, 1].map(|me| End::new(&credentials, 1, me));
    let port = ends[1].port;
    let intrude = |number: usize| {
        let mut socket = std::net::TcpStream::connect((Ipv4Addr::LOCALHOST, port)).unwrap();
        let openings: [&[u8]; 4] = [b"", b"\x16\x03\x01\x3f\xff", b"\x16", b"GET / HTTP/1.1\r\n\r\n"];
        socket.write_all(&Doors::preamble(EpochId::default())).unwrap();
        socket.write_all(openings[number % 4]).unwrap();
        ends[1].accept();
        socket
    };
    let _strangers: Vec<_> = (0..2 * MOST_STRANGERS).map(intrude).collect();
    ends[0].send(1, port, b"frame");
    run_until(&mut ends, |ends| ends[1].frames.len() == 1);
    assert!(ends[1].channels.connections.len() <= MOST_STRANGERS + 1);
    assert!(ends.iter().all(|end| end.broken.is_empty()));
}

#[test]
fn a_stranger_has_a_deadline_and_a_peer_has_none() {
    let credentials = credentials();
    let mut ends = [0, 1].map(|me| End::new(&credentials, 1, me));
    let port = ends[1].port;
    let mut stranger = std::net::TcpStream::connect((Ipv4Addr::LOCALHOST, port)).unwrap();
    stranger.write_all(&Doors::preamble(EpochId::default())).unwrap();
    ends[0].send(1, port, b"frame");
    run_until(&mut ends, |[_, end]| end.frames.len() == 1 && end.channels.connections.len() == 2);
    ends[1].channels.close_overdue_strangers(Instant::now() + TIME_TO_AUTHENTICATE);
    assert_eq!(ends[1].channels.connections.len(), 1);
    ends[0].send(1, port, b"another");
    run_until(&mut ends, |[_, end]| end.frames.len() == 2);
}

#[test]
fn a_peer_that_takes_a_connection_and_does_not_greet_is_not_blamed() {
    let mut ends = [End::new(&credentials(), 1, 0)];
    let silent = net::listen((Ipv4Addr::LOCALHOST, 0).into()).unwrap();
    ends[0].send(1, silent.local_addr().unwrap().port(), b"frame");
    ends[0].turn();
    assert_eq!((ends[0].unsent_bytes(), ends[0].broken.len()), (5, 0));
}
