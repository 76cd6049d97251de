//! What an agent may tell a client.

use std::time::Duration;

use tidewarp_checkpoint::{CheckpointId, Contents, RunId};
use tidewarp_protocol::{Agent, AgentConfig, Record};

#[test]
fn a_record_that_lacks_a_run_on_the_disk_gives_no_list_unless_it_was_forgotten_on_purpose() {
    let id = CheckpointId { epoch: 3, sequence: 1 };
    let config = AgentConfig { address: "a:1".into(), hosts: Vec::new(), incarnation: 1, build: 1, cores: 1 };
    let contents = Contents { manifests: [(RunId(7), id)].into(), ..Contents::default() };
    let agent = Agent::new(config, contents, Duration::ZERO);
    assert!(agent.all_published(&Record::default()).is_err());
    assert!(agent.all_published(&Record { forgotten: id, ..Record::default() }).is_ok());
}
