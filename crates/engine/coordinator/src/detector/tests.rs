use tidewarp_fixtures::{config, epoch, heartbeat};

use super::*;

/// Five machines in an epoch, and the time.
struct Rig(Detector, Duration);

impl Rig {
    fn new() -> Self {
        let config = AgentConfig { machine_timeout: timing::MEMBER_SILENCE, ..config() };
        let mut rig = Self(Detector::new(Duration::ZERO, &config), Duration::ZERO);
        rig.hear_for_a_second("abcde");
        rig
    }

    fn hear_for_a_second(&mut self, machines: &str) {
        for _ in 0..20 {
            self.1 += timing::TICK;
            self.0.tick(self.1);
            for machine in machines.chars() {
                let heartbeat = AgentHeartbeat { epochs: vec![(epoch(1), None)], ..heartbeat() };
                self.0.hear(self.1, &machine.to_string().into(), &heartbeat);
            }
        }
    }

    fn patience(&self) -> Duration {
        self.0.patience_with(&"a".into()).unwrap()
    }
}

#[test]
fn failures_lengthen_the_timeout_only_if_no_loss_explains_them() {
    let mut rig = Rig::new();
    for survivors in ["abcd", "abc", "ab"] {
        rig.hear_for_a_second(survivors);
        rig.0.failures += 1;
    }
    assert_eq!(rig.patience(), timing::MEMBER_SILENCE);
    rig.0.failures += 3;
    assert!(rig.patience() > MACHINE_SILENCE);
}

#[test]
fn a_false_alarm_lengthens_every_machines_timeout_for_a_time() {
    let mut rig = Rig::new();
    rig.hear_for_a_second("abcd");
    rig.hear_for_a_second("abcde");
    assert!(rig.patience() > MACHINE_SILENCE);
    (0..2 * timing::SILENCE_MEMORY.as_secs()).for_each(|_| rig.hear_for_a_second("abcde"));
    assert_eq!(rig.patience(), timing::MEMBER_SILENCE);
}

#[test]
fn a_restart_after_a_drain_is_no_sign_of_sickness() {
    let ailment = |draining: Option<tidewarp_messages::Draining>| {
        let Rig(mut detector, now) = Rig::new();
        for incarnation in 10..14 {
            detector.hear(
                now,
                &"f".into(),
                &AgentHeartbeat { incarnation, draining: draining.clone(), ..heartbeat() },
            );
        }
        detector.assess(&"f".into()).unwrap().ailment
    };
    let drain = tidewarp_messages::Draining { is_released: true, ..Default::default() };
    assert_eq!([None, Some(drain)].map(ailment), [Some(Ailment::Restarts), None]);
}

#[test]
fn six_hundred_machines_are_given_longer_than_a_hundred() {
    let mut rig = Rig::new();
    let patience = [5..100, 100..600].map(|machines| {
        machines.for_each(|it| rig.0.hear(rig.1, &it.to_string().into(), &heartbeat()));
        rig.0.tick(rig.1);
        rig.patience().as_millis()
    });
    assert_eq!(patience, [400, 2400]);
}

/// A known issue: so many machines send fewer heartbeats, and a lost one's pieces wait longer for their new copies. A roll call
/// finds only those that hold up a round.
#[test]
#[should_panic(expected = "a loss goes unseen")]
fn a_loss_among_six_hundred_machines_should_be_seen_as_soon_as_among_three_hundred() {
    let mut rig = Rig::new();
    (5..600).for_each(|it| rig.0.hear(rig.1, &it.to_string().into(), &heartbeat()));
    rig.0.tick(rig.1);
    assert!(rig.0.timeout() <= MACHINE_SILENCE, "a loss goes unseen for {:?}", rig.0.timeout());
}
