//! Links to a machine that loses its power, and so closes none of them.

use tidewarp_checkpoint::Parcel;
use tidewarp_messages::ToAgent;
use tokio::net::TcpListener;

use super::*;
use crate::agent::handle::Event;
use crate::os::spool::RealSpool;

type Stream = server::TlsStream<TcpStream>;

/// One agent's links, and a peer that is played by hand.
struct Rig {
    links: Arc<Links>,
    inbox: mpsc::Receiver<Event>,
    listener: TcpListener,
    peer: Address,
    lane: Lane,
}

impl Rig {
    async fn new(lane: Lane) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (agent, inbox) = Handle::new(RealSpool::new(&std::env::temp_dir(), 1 << 20).unwrap());
        let me = Greeting {
            address: "me".into(),
            incarnation: 0,
            build: 1,
            cluster: ClusterId(1),
            etcd: Some(0),
            etcd_trail: Vec::new(),
        };
        let credentials = Credentials::generate(&["127.0.0.1"]).unwrap();
        let links = Links::new(me, None, agent, &credentials, Runtime::current(), Runtime::current());
        Self { links, inbox, peer: listener.local_addr().unwrap().to_string().into(), listener, lane }
    }

    fn send(&self, number: u32) {
        let body = match self.lane {
            Lane::Control => ToAgent::Examine,
            Lane::Bulk => ToAgent::Tiles(vec![(0, Parcel::from(vec![0; 100]))]),
        };
        assert!(
            self.links.send(&self.peer, Message::ToAgent { epoch: tidewarp_fixtures::epoch(number), body })
        );
    }

    fn expect(&self, incarnation: u64) {
        self.links.expect(std::slice::from_ref(&self.peer), &[incarnation]);
    }

    async fn accept(&self) -> TcpStream {
        let dial = tokio::time::timeout(Duration::from_secs(30), self.listener.accept()).await;
        dial.expect("the peer should be dialled").unwrap().0
    }

    async fn answer_as(&self, incarnation: u64) -> Stream {
        let mut socket = self.accept().await;
        assert_eq!(socket.read_u8().await.unwrap(), self.lane as u8);
        let mut stream = self.links.acceptor.accept(socket).await.unwrap();
        Greeting::receive(&mut stream).await.unwrap().unwrap();
        let greeting = Greeting { address: self.peer.clone(), incarnation, ..self.links.me.clone() };
        greeting.send(&mut stream).await.unwrap();
        stream
    }

    async fn next_number(&self, stream: &mut Stream) -> Option<u32> {
        match parcels::receive(stream, &self.links.agent.spool).await.ok()? {
            Message::ToAgent { epoch, .. } => Some(epoch.number),
            other => panic!("{other:?} was never sent"),
        }
    }

    /// For each link whose end the agent was told of, its process if it was retired.
    fn ends(&mut self) -> Vec<Option<u64>> {
        let events = std::iter::from_fn(|| self.inbox.try_recv().ok());
        Vec::from_iter(events.filter_map(|event| match event {
            Event::Input(AgentInput::LinkRetired { incarnation, .. }) => Some(Some(incarnation)),
            Event::Input(AgentInput::LinkBroken { .. }) => Some(None),
            _ => None,
        }))
    }
}

#[tokio::test]
async fn what_follows_the_naming_of_a_new_process_reaches_that_one() {
    for lane in Lane::BOTH {
        let mut rig = Rig::new(lane).await;
        rig.send(1);
        let mut old = rig.answer_as(1).await;
        assert_eq!(rig.next_number(&mut old).await, Some(1));
        rig.expect(1);
        rig.send(2);
        assert_eq!(rig.next_number(&mut old).await, Some(2));

        rig.expect(2);
        rig.send(3);
        rig.send(4);
        assert_eq!(rig.next_number(&mut old).await, None, "it was sent to a process that is gone");
        let mut new = rig.answer_as(2).await;
        assert_eq!([rig.next_number(&mut new).await, rig.next_number(&mut new).await], [Some(3), Some(4)]);
        assert_eq!(rig.ends(), [Some(1)]);
    }
}

#[tokio::test]
async fn a_dial_that_began_before_the_machine_was_back_loses_nothing() {
    for lane in Lane::BOTH {
        let mut rig = Rig::new(lane).await;
        rig.send(1);
        let unanswered = rig.accept().await;
        rig.expect(2);
        rig.send(2);
        drop(unanswered);
        let mut new = rig.answer_as(2).await;
        assert_eq!(rig.ends(), []);
        assert_eq!([rig.next_number(&mut new).await, rig.next_number(&mut new).await], [Some(1), Some(2)]);
    }
}

#[tokio::test]
async fn a_dial_that_fails_with_no_such_news_is_reported() {
    let mut rig = Rig::new(Lane::Control).await;
    rig.send(1);
    let first = rig.accept().await;
    rig.expect(2);
    drop(first);
    drop(rig.accept().await);
    assert!(matches!(rig.inbox.recv().await, Some(Event::Input(AgentInput::LinkBroken { .. }))));
}
