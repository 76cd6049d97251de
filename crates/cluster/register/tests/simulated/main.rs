//! Supervisors under faults drawn from a seed. `TIDEWARP_SEEDS` sets how many seeds are tried.

mod etcd;
mod world;

use std::panic::catch_unwind;
use std::time::Duration;

use tidewarp_register::supervisor::{HostId, Supervisor, TICK, VoterSet};
use world::World;

const TIME_TO_MEND: Duration = Duration::from_secs(90);

/// Returns how many etcds reigned and how many members were replaced, over all seeds.
fn for_each_seed(scenario: fn(&mut World)) -> (usize, usize) {
    let seeds = std::env::var("TIDEWARP_SEEDS").map_or(1000, |count| count.parse().unwrap());
    let (mut reigns, mut replacements) = (0, 0);
    for seed in 0..seeds {
        let outcome = catch_unwind(|| {
            let mut world = World::new(seed, [1, 2, 3, 3, 4, 5, 5, 5, 7, 9][seed as usize % 10]);
            scenario(&mut world);
            world
        });
        let world = outcome.unwrap_or_else(|_| panic!("seed {seed} failed"));
        reigns += world.reigns.len();
        replacements += world.replacements;
    }
    println!("{seeds} seeds: {reigns} etcds, {replacements} members replaced");
    (reigns, replacements)
}

fn hosts(world: &World) -> Vec<HostId> {
    (0..world.machines.len()).collect()
}

fn voters(world: &World, host: HostId) -> Vec<HostId> {
    world.machines[host].supervisor.as_ref().unwrap().voter_set().voters().iter().copied().collect()
}

/// Harms only `victims`, and their links to anyone.
fn storm(world: &mut World, victims: &[HostId], wipe_disks: bool) {
    world.stragglers = world.random.bool();
    let longest_calm = world.random.u64(300..4000);
    for _ in 0..60 {
        let Some(&host) = world.random.choice(victims) else { return };
        let other = world.random.usize(..world.machines.len());
        match world.random.u8(..16) {
            0 => world.crash(host),
            1..4 => {
                world.crash(host);
                world.machines[host].disk.take_if(|_| wipe_disks);
                world.boot(host);
            }
            4 => world.kill_member(host),
            5 => world.machines[host].paused = true,
            6 => world.cuts.extend((host != other).then_some((host.min(other), host.max(other)))),
            7 => {
                let side = [host, *world.random.choice(victims).unwrap()];
                world.cut_off(&side);
            }
            8 | 9 => world.cuts.clear(),
            10 => victims.iter().for_each(|&victim| world.boot(victim)),
            _ => world.boot(host),
        }
        let calm = world.random.u64(..longest_calm) * world.random.u64(..2);
        world.run(Duration::from_millis(calm));
    }
}

/// Heals the network, and demands one etcd with a member on each voter among `living`.
fn mend(world: &mut World, living: &[HostId]) {
    world.cuts.clear();
    world.stragglers = false;
    living.iter().for_each(|&host| world.boot(host));
    world.run(TIME_TO_MEND);
    let voter_set = world.machines[living[0]].supervisor.as_ref().unwrap().voter_set().clone();
    assert!(!world.reigns.is_empty());
    assert!(voter_set.is_settled() || living.len() < world.machines.len(), "a change of voters never ends");
    for host in living {
        let expected = world.reigns.last().copied().filter(|_| voter_set.voters().contains(host));
        assert_eq!(world.serving(*host), expected, "on host {host}");
    }
}

fn minority_of_voters(world: &mut World) -> Vec<HostId> {
    let voters = VoterSet::first(world.machines.len()).voters().len();
    world.random.choose_multiple(0..voters, voters / 2)
}

#[test]
fn there_are_never_two_etcds_and_one_forms_once_a_majority_is_back() {
    let (reigns, replacements) = for_each_seed(|world| {
        let (everyone, lost) = (hosts(world), minority_of_voters(world));
        everyone.iter().for_each(|&host| world.boot(host));
        storm(world, &everyone, true);
        lost.iter().for_each(|&host| world.crash(host));
        mend(world, &everyone.iter().copied().filter(|host| !lost.contains(host)).collect::<Vec<_>>());
        mend(world, &everyone);
    });
    assert!(reigns > 2000 && replacements > 2000, "the faults are too mild");
}

#[test]
fn the_first_etcd_outlives_anything_that_happens_to_a_minority() {
    for_each_seed(|world| {
        let (everyone, victims) = (hosts(world), minority_of_voters(world));
        mend(world, &everyone);
        storm(world, &victims, true);
        mend(world, &everyone);
        assert_eq!(world.reigns.len(), 1);
    });
}

/// A member that cannot reach its leader does not serve, and takes a while to connect again after the cut.
#[test]
fn etcd_outlives_a_pause_that_follows_a_cut_between_a_member_and_its_leader() {
    for seed in 0..100 {
        let mut world = World::new(seed, 3);
        mend(&mut world, &[0, 1, 2]);
        world.cuts.insert((0, 1));
        world.stranded = Some(0);
        world.run(Duration::from_secs(8));
        world.cuts.clear();
        world.run(Duration::from_millis(100 * (seed % 4)));
        world.machines[2].paused = true;
        world.run(Duration::from_secs(6));
        world.stranded = None;
        world.run(Duration::from_secs(1));
        assert_eq!([world.serving(0), world.serving(1)], [Some(world.reigns[0]); 2], "seed {seed}");
    }
}

/// The first member is still stranded when the third machine pauses, so for a while no member has a quorum.
#[test]
fn no_timing_of_a_cut_and_a_pause_costs_a_member() {
    let mut costly = Vec::new();
    for (seed, cut_s) in (0..).zip((2..=26).step_by(2)) {
        for gap_ms in (0..=4000).step_by(100) {
            let mut world = World::new(seed, 3);
            mend(&mut world, &[0, 1, 2]);
            let members = world.members();
            world.cuts.insert((0, 1));
            world.stranded = Some(0);
            world.run(Duration::from_secs(cut_s));
            world.cuts.clear();
            world.run(Duration::from_millis(gap_ms));
            world.machines[2].paused = true;
            world.run(Duration::from_secs(6));
            world.stranded = None;
            world.run(Duration::from_secs(70));
            mend(&mut world, &[0, 1, 2]);
            if world.members() != members {
                costly.push((cut_s, gap_ms, world.reigns.len()));
            }
        }
    }
    assert!(costly.is_empty(), "seconds of cut, milliseconds to the pause, and etcds: {costly:?}");
}

#[test]
fn cuts_and_pauses_alone_never_cost_a_member_or_the_record() {
    for_each_seed(|world| {
        let everyone = hosts(world);
        mend(world, &everyone);
        let members = world.members();
        world.stragglers = world.random.bool();
        let longest_calm = world.random.u64(300..90_000);
        for _ in 0..40 {
            let [host, other] = [(); 2].map(|()| world.random.usize(..everyone.len()));
            match world.random.u8(..8) {
                0 => world.machines[host].paused = true,
                1 => world.machines[host].paused = false,
                2 => world.cuts.extend((host != other).then_some((host.min(other), host.max(other)))),
                3 => world.cut_off(&[host, other]),
                4 => world.cuts.clear(),
                5 => world.stranded = Some(host),
                6 => world.stranded = None,
                _ => everyone.iter().for_each(|&host| world.machines[host].paused = false),
            }
            let calm = world.random.u64(..longest_calm) * world.random.u64(..2);
            world.run(Duration::from_millis(calm));
        }
        world.stranded = None;
        mend(world, &everyone);
        assert_eq!(world.reigns.len(), 1);
        assert_eq!(world.members(), members);
    });
}

#[test]
fn a_member_that_a_new_etcd_has_left_behind_is_soon_given_up() {
    let mut world = World::new(0, 3);
    mend(&mut world, &[0, 1, 2]);
    world.machines[0].paused = true;
    world.crash(1);
    world.boot(1);
    world.run(TIME_TO_MEND);
    let replacements = world.replacements;
    world.machines[0].paused = false;
    world.run(Duration::from_secs(6));
    assert_eq!((world.replacements, world.serving(0)), (replacements + 1, Some(world.reigns[1])));
}

#[test]
fn a_member_that_hangs_under_a_running_host_is_replaced() {
    let mut world = World::new(0, 3);
    mend(&mut world, &[0, 1, 2]);
    world.hung = Some(world.members()[0]);
    world.run(Duration::from_secs(66));
    assert_eq!((world.reigns.len(), world.serving(0)), (1, Some(world.reigns[0])));
}

fn declare_and_return(world: &mut World) {
    let everyone = hosts(world);
    let survivor = world.random.usize(..everyone.len());
    let (living, dead): (Vec<_>, Vec<_>) =
        everyone.iter().partition(|&&host| host == survivor || world.random.bool());
    dead.iter().for_each(|&host| world.crash(host));
    world.boot(survivor);
    world.declare_dead(survivor, &dead);
    storm(world, &living, false);
    mend(world, &living);

    let reigns = world.reigns.len();
    mend(world, &everyone);
    assert_eq!(world.reigns.len(), reigns);
    assert_eq!(voters(world, 0).len(), VoterSet::first(everyone.len()).voters().len());
}

#[test]
fn true_declarations_are_safe_whoever_they_name_and_the_dead_may_return() {
    for_each_seed(|world| {
        let everyone = hosts(world);
        storm(world, &everyone, true);
        declare_and_return(world);
        storm(world, &everyone, false);
        declare_and_return(world);
    });
}

#[test]
fn with_three_zones_etcd_outlives_any_one() {
    for_each_seed(|world| {
        let everyone = hosts(world);
        if everyone.len() < 3 {
            return;
        }
        world.zones = everyone.iter().map(|host| (3 * host / everyone.len()).to_string()).collect();
        storm(world, &everyone, true);
        mend(world, &everyone);
        let (reigns, zone) = (world.reigns.len(), world.random.usize(..3).to_string());
        let (lost, living): (Vec<_>, Vec<_>) = everyone.iter().partition(|&&host| world.zones[host] == zone);
        lost.iter().for_each(|&host| world.crash(host));
        mend(world, &living);
        assert_eq!(world.reigns.len(), reigns);
    });
}

fn lose_a_zone(world: &mut World, living: &[HostId], zone: &str) {
    let (lost, left): (Vec<_>, Vec<_>) = living.iter().partition(|&&host| world.zones[host] == zone);
    let reigns = world.reigns.len();
    lost.iter().for_each(|&host| world.crash(host));
    mend(world, &left);
    assert_eq!(world.reigns.len(), reigns);
    mend(world, living);
}

fn zoned(seed: u64, zones: &str) -> World {
    let mut world = World::new(seed, zones.len());
    world.zones = zones.chars().map(String::from).collect();
    world
}

/// The host that takes the declaration has only just started, and so knows nothing of the others.
fn declare_afresh(world: &mut World, living: &[HostId]) {
    let dead: Vec<_> = hosts(world).into_iter().filter(|host| !living.contains(host)).collect();
    let declarer = *world.random.choice(living).unwrap();
    dead.iter().chain([&declarer]).for_each(|&host| world.crash(host));
    world.boot(declarer);
    world.declare_dead(declarer, &dead);
    storm(world, living, false);
    mend(world, living);
}

#[test]
fn after_a_declaration_etcd_is_spread_over_the_zones_that_remain_and_over_one_that_returns() {
    for seed in 0..200 {
        let (mut world, living) = (zoned(seed, "aaabbcc"), [0, 2, 3, 6]);
        let everyone = hosts(&world);
        mend(&mut world, &everyone);
        declare_afresh(&mut world, &living);
        lose_a_zone(&mut world, &living, "a");
        declare_afresh(&mut world, &[0, 2, 3]);
        mend(&mut world, &living);
        lose_a_zone(&mut world, &living, "a");
    }
}

#[test]
fn zones_that_are_given_to_one_host_after_another_spread_etcd() {
    for seed in 0..200 {
        let mut world = World::new(seed, 9);
        let everyone = hosts(&world);
        mend(&mut world, &everyone);
        world.zones = zoned(seed, "aaabbbccc").zones;
        for &host in &everyone {
            world.crash(host);
            world.boot(host);
            world.run(Duration::from_millis(50 * seed));
        }
        mend(&mut world, &everyone);
        lose_a_zone(&mut world, &everyone, "a");
    }
}

#[test]
fn a_declaration_passes_over_hosts_that_have_no_etcd() {
    for seed in 0..200 {
        let mut world = World::new(seed, 10);
        world.without_etcd = (5..10).collect();
        let everyone = hosts(&world);
        mend(&mut world, &everyone);
        declare_afresh(&mut world, &everyone[3..]);
    }
}

#[test]
fn the_record_outlasts_a_short_pause_while_a_host_lacks_its_member() {
    let mut world = World::new(0, 3);
    mend(&mut world, &[0, 1, 2]);
    world.machines[0].paused = true;
    world.crash(1);
    world.boot(1);
    world.run(Duration::from_secs(18));
    mend(&mut world, &[0, 1, 2]);
    assert_eq!(world.reigns.len(), 1);
}

#[test]
fn nobody_waits_for_a_host_that_refuses_connections() {
    let mut world = World::new(0, 3);
    world.are_dead_hosts_up = true;
    mend(&mut world, &[0, 1, 2]);
    (0..2).for_each(|host| world.crash(host));
    world.boot(1);
    world.run(Duration::from_secs(8));
    assert_eq!(world.reigns.len(), 2);
}

#[test]
fn exchanges_of_the_voters_are_safe_whatever_the_zones_and_the_declarations() {
    for_each_seed(|world| {
        let everyone = hosts(world);
        world.zones = everyone.iter().map(|_| world.random.u8(..4).to_string()).collect();
        storm(world, &everyone, true);
        for _ in 0..2 {
            let living = world.random.usize(1..=everyone.len());
            let living = world.random.choose_multiple(everyone.iter().copied(), living);
            mend(world, &everyone);
            declare_afresh(world, &living);
            // The dead must come back within reach of the rest.
            everyone.iter().for_each(|&host| world.boot(host));
            let moment = world.random.u64(500..5000);
            world.run(Duration::from_millis(moment));
            storm(world, &everyone, false);
        }
        mend(world, &everyone);
    });
}

#[test]
fn a_declaration_while_etcd_answers_spreads_it_anew_only_if_that_is_better() {
    for seed in 0..200 {
        for (zones, dead, is_better) in
            [("abcabc", 2, true), ("abcabc", 5, false), ("abc", 2, false), ("abcabcabc", 1, true)]
        {
            let mut world = zoned(seed, zones);
            let mut living = hosts(&world);
            mend(&mut world, &living);
            let (reigns, before) = (world.reigns.len(), voters(&world, 0));
            world.crash(living.remove(dead));
            world.run(Duration::from_secs(1));
            world.declare_losses(living[seed as usize % living.len()], &[dead]);
            mend(&mut world, &living);
            let has_changed = voters(&world, 0) != before;
            assert_eq!((world.reigns.len(), has_changed), (reigns, is_better), "{zones} without {dead}");
            if living.len() > 2 {
                lose_a_zone(&mut world, &living, ["a", "b", "c"][seed as usize % 3]);
            }
        }
    }
}

#[test]
fn such_declarations_are_safe_even_if_the_hosts_are_only_cut_off() {
    for_each_seed(|world| {
        let everyone = hosts(world);
        world.zones = everyone.iter().map(|_| world.random.u8(..4).to_string()).collect();
        for _ in 0..2 {
            mend(world, &everyone);
            let voters = world.machines[0].supervisor.as_ref().unwrap().voter_set().voters().clone();
            let away = world.random.choose_multiple(voters.iter().copied(), voters.len() / 2);
            world.cut_off(&away);
            for &declarer in everyone.iter().filter(|host| !away.contains(host)).take(2) {
                world.declare_losses(declarer, &away);
            }
            let moment = world.random.u64(..3000);
            world.run(Duration::from_millis(moment));
            storm(world, &everyone, false);
        }
        mend(world, &everyone);
    });
}

#[test]
fn hosts_whose_list_has_lost_a_voter_form_no_second_etcd() {
    for seed in 0..100 {
        let mut world = World::new(seed, 7);
        let everyone = hosts(&world);
        declare_afresh(&mut world, &everyone[2..]);
        mend(&mut world, &everyone);
        world.crash(6);
        world.unlisted = 1;
        for host in 0..6 {
            world.crash(host);
            world.boot(host);
            world.run(Duration::from_millis(100 * seed));
        }
        mend(&mut world, &everyone[..6]);
    }
}

/// How many etcds are formed once a host returns that was off while another was declared dead.
fn etcds_formed_at_a_return(mut world: World) -> usize {
    mend(&mut world, &[0, 1, 2, 3, 4, 5]);
    [2, 5].into_iter().for_each(|host| world.crash(host));
    world.run(Duration::from_secs(5));
    world.declare_losses(0, &[2]);
    mend(&mut world, &[0, 1, 3, 4]);
    let reigns = world.reigns.len();
    mend(&mut world, &[0, 1, 3, 4, 5]);
    world.reigns.len() - reigns
}

#[test]
fn the_record_outlasts_the_return_of_a_host_that_missed_a_declaration() {
    assert!((0..20).all(|seed| etcds_formed_at_a_return(World::new(seed, 6)) == 0));
}

#[test]
fn with_zones_the_record_outlasts_the_return_of_a_host_that_missed_a_declaration() {
    assert!((0..20).all(|seed| etcds_formed_at_a_return(zoned(seed, "abcabc")) == 0));
}

#[test]
fn hosts_that_return_get_their_votes_back_whatever_befalls_the_handover() {
    for_each_seed(|world| {
        let everyone = hosts(world);
        mend(world, &everyone);
        let living = world.random.usize(1..=everyone.len());
        let living = world.random.choose_multiple(everyone.iter().copied(), living);
        declare_afresh(world, &living);
        everyone.iter().for_each(|&host| world.boot(host));
        let moment = world.random.u64(300..3000);
        world.run(Duration::from_millis(moment));
        storm(world, &everyone, false);
        mend(world, &everyone);
        assert_eq!(voters(world, 0).len(), VoterSet::first(everyone.len()).voters().len());
        // No member of a former voter may be left to raise the quorum.
        let (reigns, voters) = (world.reigns.len(), voters(world, 0));
        let lost = world.random.choose_multiple(voters.iter().copied(), voters.len() / 2);
        lost.iter().for_each(|&host| world.crash(host));
        mend(world, &Vec::from_iter(everyone.iter().copied().filter(|host| !lost.contains(host))));
        assert_eq!(world.reigns.len(), reigns);
    });
}

#[test]
fn a_host_that_is_no_voter_keeps_no_other_from_its_vote_by_being_off() {
    for seed in 0..100 {
        let mut world = World::new(seed, 5);
        declare_afresh(&mut world, &[0, 4]);
        world.crash(4);
        world.run(Duration::from_secs(5));
        let reigns = world.reigns.len();
        mend(&mut world, &[0, 1, 2, 3]);
        assert_eq!((world.reigns.len(), voters(&world, 0).len()), (reigns, 3));
    }
}

#[test]
fn hosts_that_are_added_one_restart_at_a_time_get_their_votes_and_the_record_is_kept() {
    for seed in 0..100 {
        let mut world = World::new(seed, 8);
        world.unlisted = 2;
        declare_afresh(&mut world, &[3, 4, 5]);
        world.unlisted = 0;
        let reigns = world.reigns.len();
        for host in [6, 7, 3, 4, 5] {
            world.crash(host);
            world.boot(host);
            world.run(Duration::from_secs(20));
        }
        mend(&mut world, &[3, 4, 5, 6, 7]);
        assert_eq!((world.reigns.len(), voters(&world, 3).len()), (reigns, 5));
    }
}

#[test]
fn among_hundreds_of_hosts_one_that_does_not_vote_asks_seldom() {
    let questions = |hosts| {
        let mut supervisor = Supervisor::new(Duration::ZERO, 50, hosts, VoterSet::first(hosts), 1);
        while supervisor.poll_action().is_some() {}
        (0..600).for_each(|tick| supervisor.handle_tick(TICK * tick));
        std::iter::from_fn(|| supervisor.poll_action()).count()
    };
    assert_eq!([100, 300, 600].map(questions), [60, 20, 12]);
}
