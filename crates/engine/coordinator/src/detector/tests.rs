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

/// The patience with a sound machine, after others have been silent in turn for so many seconds. None means for good.
fn patience_after(silences: &[Option<u32>]) -> Duration {
    let (mut rig, mut up) = (Rig::new(), String::from("abcde"));
    for (victim, silence) in "edcb".chars().zip(silences) {
        let others = up.replace(victim, "");
        (0..silence.unwrap_or(1)).for_each(|_| rig.hear_for_a_second(&others));
        up = if silence.is_some() { up } else { others };
        rig.hear_for_a_second(&up);
    }
    rig.patience()
}

#[test]
fn pauses_put_off_the_notice_of_a_loss_only_while_they_are_the_dearer_risk() {
    assert_eq!(patience_after(&[Some(2)]), timing::MEMBER_SILENCE);
    assert_eq!(patience_after(&[None, None, Some(1)]), timing::MEMBER_SILENCE);
    assert!(patience_after(&[Some(2), Some(2)]) > Duration::from_secs(2));
    assert!(patience_after(&[None, Some(1), Some(1)]) > Duration::from_secs(1));
}

/// A large cluster with six agents on each computer, in which a round is held up.
struct Roll(Detector, Duration);

impl Roll {
    fn new() -> Self {
        let Rig(mut detector, now) = Rig::new();
        for number in (0..600).chain(0..600) {
            let epochs = vec![(epoch(1), None)];
            let heartbeat = AgentHeartbeat { epochs, chassis: 1000 + number / 6, ..heartbeat() };
            detector.hear(now, &number.to_string().into(), &heartbeat);
            detector.tick(now);
        }
        Self(detector, now + timing::TICK)
    }

    /// Asks an agent, and gives the milliseconds until it answers or is given up. Those that are `prompt` answer at once.
    fn ask(&mut self, agent: &str, answers_after: u128, prompt: &[&str]) -> u128 {
        let (Self(detector, now), agent) = (self, Address::from(agent));
        let began = *now;
        detector.note_question(began, &agent);
        while detector.assess(&agent).is_some() && (*now - began).as_millis() < answers_after {
            detector.tick(*now);
            for sibling in detector.siblings_to_ask(*now) {
                detector.note_question(*now, &sibling);
                if prompt.contains(&&*sibling) {
                    detector.note_answer(*now, &sibling);
                }
            }
            *now += timing::TICK;
        }
        if detector.assess(&agent).is_some() {
            detector.note_answer(*now, &agent);
            return answers_after;
        }
        (detector.last_tick - began).as_millis()
    }
}

#[test]
fn a_silent_computer_is_given_up_with_all_its_agents() {
    let mut roll = Roll::new();
    assert_eq!(roll.ask("6", u128::MAX, &[]), 300);
    (0..2).for_each(|ticks| roll.0.tick(roll.1 + timing::TICK * ticks));
    let lost = (0..600).filter(|it| roll.0.assess(&it.to_string().into()).is_none());
    assert_eq!(Vec::from_iter(lost), [6, 7, 8, 9, 10, 11]);
}

#[test]
fn an_agent_whose_sibling_answers_has_longer() {
    assert_eq!(Roll::new().ask("6", u128::MAX, &["11"]), 900);
}

#[test]
fn a_slow_answer_gives_every_machine_longer_before_any_is_given_up() {
    let mut roll = Roll::new();
    assert_eq!(roll.ask("6", 200, &[]), 200);
    assert_eq!(roll.ask("60", u128::MAX, &[]), 600);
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
