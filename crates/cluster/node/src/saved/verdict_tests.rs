use tidewarp_catalog::{Date, Ticket};
use tidewarp_checkpoint::{Address, Lineup, RunId};
use tidewarp_model::hash::mix;

use super::verdict::Work;
use super::{Descent, Tenant, UsedIds, Verdict};

const PRESENT: Lineup = Lineup(1 << 32);
const FORMER: Lineup = Lineup(2 << 32);
const MISTYPED: Lineup = Lineup(3 << 32);

fn tenant(descent: Descent, has_history: bool) -> Tenant {
    Tenant { has_history, ..Tenant::empty(descent) }
}

fn verdict(hosts: &[Option<&[&Tenant]>]) -> Verdict {
    let hosts = hosts.iter().map(|host| host.map(|folders| folders.iter().copied().cloned().collect()));
    Verdict::of(PRESENT, &Vec::from_iter(hosts), &[])
}

#[test]
fn other_hosts_disks_are_taken_over_if_most_are_of_one_cluster_and_all_are_heard() {
    let [own, old, third] = [PRESENT, FORMER, MISTYPED].map(|it| tenant(Descent::first(it), true));
    let typo = tenant(Descent::first(MISTYPED), false);
    let heir = tenant(old.descent.then(PRESENT, false), true);
    let [away, offshoot] = [true, false].map(|it| tenant(own.descent.then(FORMER, it), true));
    let confirmed = Tenant { is_confirmed: true, ..own.clone() };
    let (serve, succeed) =
        (|it: &Tenant| Verdict::Serve(it.descent.clone()), |it: &Tenant| Verdict::Succeed(it.clone()));

    assert_eq!(verdict(&[Some(&[&old]), Some(&[&old]), Some(&[])]), succeed(&old));
    assert_eq!(verdict(&[Some(&[&old, &typo]), Some(&[&old, &typo]), Some(&[])]), succeed(&old));
    assert_eq!(verdict(&[Some(&[&old]), Some(&[&old]), None]), Verdict::Wait);
    assert_eq!(verdict(&[Some(&[&old]), Some(&[]), None]), Verdict::Wait);
    assert_eq!(verdict(&[Some(&[&heir]), None, Some(&[&own])]), serve(&heir));
    assert_eq!(verdict(&[Some(&[&old]), Some(&[&old]), Some(&[&own])]), serve(&own));
    assert_eq!(verdict(&[Some(&[&old]), None, Some(&[&own])]), serve(&own));
    assert_eq!(verdict(&[Some(&[&old]), Some(&[]), Some(&[])]), serve(&own));
    assert_eq!(verdict(&[Some(&[&old, &third]), Some(&[&old, &third])]), serve(&own));
    assert_eq!(verdict(&[Some(&[]), None, None]), serve(&own));

    assert_eq!(verdict(&[Some(&[&away]), Some(&[&own]), Some(&[&own])]), succeed(&away));
    assert_eq!(verdict(&[Some(&[&away]), Some(&[])]), succeed(&away));
    assert_eq!(verdict(&[Some(&[&offshoot]), Some(&[&offshoot]), Some(&[&own])]), succeed(&offshoot));
    assert_eq!(verdict(&[Some(&[&offshoot]), Some(&[&own]), Some(&[&own])]), serve(&own));
    assert_eq!(verdict(&[Some(&[&offshoot]), None, Some(&[&own])]), Verdict::Wait);
    assert_eq!(verdict(&[Some(&[&offshoot]), None, Some(&[&confirmed])]), serve(&own));
    assert_eq!(verdict(&[Some(&[&offshoot, &own]), None, None]), serve(&own));

    let interim = tenant(Descent::interim(PRESENT), true);
    let adopter = Tenant { has_adopted: true, ..interim.clone() };
    assert_eq!(verdict(&[Some(&[&old, &interim]), Some(&[&old]), None]), serve(&interim));
    assert_eq!(verdict(&[Some(&[&old, &interim]), Some(&[&old, &interim]), Some(&[])]), succeed(&old));
    assert_eq!(verdict(&[Some(&[&old, &interim]), Some(&[&old, &interim]), Some(&[&own])]), serve(&own));
    assert_eq!(verdict(&[Some(&[&old, &adopter]), Some(&[&old, &interim]), Some(&[])]), serve(&adopter));
}

#[test]
fn a_disk_from_before_an_earlier_releases_change_of_hosts_backs_the_heir_unless_most_are_such() {
    let old = tenant(Descent::first(FORMER), true);
    let mut marks = Descent::first(MISTYPED).marks();
    marks.push(format!("{}{}", super::descent::HEIR_OF, old.descent.latest.id));
    let heir = tenant(Descent::read(&marks).unwrap(), true);
    assert_eq!(verdict(&[Some(&[&heir]), Some(&[&old]), Some(&[])]), Verdict::Succeed(heir.clone()));
    assert_eq!(verdict(&[Some(&[&heir]), Some(&[&old]), None]), Verdict::Wait);
    assert_eq!(verdict(&[Some(&[&heir]), Some(&[&old]), Some(&[&old])]), Verdict::Succeed(old.clone()));
}

#[test]
fn half_of_the_hosts_that_return_from_an_offshoot_tie_with_the_rest_unless_those_are_still_serving() {
    let own = tenant(Descent::first(PRESENT), true);
    let (offshoot, confirmed) =
        (tenant(own.descent.then(FORMER, false), true), Tenant { is_confirmed: true, ..own.clone() });
    let [new, old, serving, empty]: [Option<&[&Tenant]>; 4] =
        [Some(&[&offshoot]), Some(&[&own]), Some(&[&confirmed]), Some(&[])];
    assert_eq!(verdict(&[new, new, old, old]), Verdict::Tie(own.descent.clone(), offshoot.clone()));
    assert_eq!(verdict(&[new, None, old, old]), Verdict::Wait);
    assert_eq!(verdict(&[new, empty]), Verdict::Succeed(offshoot.clone()));
    assert_eq!(verdict(&[new, new, serving, old]), Verdict::Serve(own.descent.clone()));
}

#[test]
fn a_tie_never_undoes_the_work_of_the_only_half_that_has_done_any() {
    let (old, offshoot) =
        (Descent::first(PRESENT), tenant(Descent::first(PRESENT).then(FORMER, false), true));
    let ids = |(held, deleted): (&[u64], &[u64])| {
        let [held, deleted] = [held, deleted].map(|it| it.iter().copied().map(RunId).collect());
        UsedIds { held, deleted, ..UsedIds::default() }
    };
    let old_stays = |olds, offshoots| {
        Verdict::break_tie(old.clone(), &ids(olds), offshoot.clone(), &ids(offshoots))
            == Verdict::Serve(old.clone())
    };
    let idle: (&[u64], &[u64]) = (&[1, 2], &[9]);
    let busy: [(&[u64], &[u64]); 3] = [(&[1, 2, 3], &[9]), (&[2], &[1, 9]), (&[2, 3], &[1, 9])];
    assert!(busy.into_iter().all(|busy| old_stays(busy, idle) && !old_stays(idle, busy)));
    assert!(!old_stays((&[1, 2, 4], &[9]), busy[0]), "the old folders can bring their run");
}

fn old_stays_against(hosts: &[&str], olds: &UsedIds, offshoots: &UsedIds) -> bool {
    let (old, hosts) = (Descent::first(PRESENT), hosts.iter().map(|&it| it.into()).collect());
    let offshoot = Tenant { hosts, ..tenant(old.then(FORMER, false), true) };
    Verdict::break_tie(old.clone(), olds, offshoot, offshoots) == Verdict::Serve(old)
}

#[test]
fn progress_and_cancels_count_as_work_in_a_tie() {
    let ids = |work| UsedIds {
        held: [1, 2].map(RunId).into(),
        work: [(RunId(1), work)].into(),
        ..UsedIds::default()
    };
    let start = Work { gvt: 5, ..Work::default() };
    let (idle, mut cancelled) = (ids(start.clone()), start.clone());
    assert!(cancelled.cancels.enter_cancel(
        Ticket(1).id_for(&()),
        cancelled.cancels.heads(),
        "enough",
        Date(1)
    ));
    let deleter = UsedIds { deleted: [RunId(2)].into(), ..idle.clone() };
    assert!(!old_stays_against(&["a", "b"], &idle, &deleter));
    for work in [cancelled, Work { gvt: 6, ..start }] {
        let mut busy: UsedIds = serde_json::from_slice(&serde_json::to_vec(&ids(work)).unwrap()).unwrap();
        busy.add(&idle);
        assert!(old_stays_against(&["a", "b"], &busy, &deleter));
        assert!(!old_stays_against(&["a"], &idle, &busy));
    }
}

#[test]
fn a_lone_host_that_did_nothing_loses_a_tie() {
    let idle = UsedIds { held: [RunId(1)].into(), ..UsedIds::default() };
    assert!(old_stays_against(&["a"], &idle, &idle));
    assert!(!old_stays_against(&["a", "b"], &idle, &idle), "two disks may have every copy of a part");
}

#[test]
fn a_late_disk_neither_deletes_nor_revives_a_run_whose_id_an_earlier_release_had_freed() {
    let ids = |held: &[u64], deleted: &[u64], retired: &[u64]| {
        let [held, deleted, retired] =
            [held, deleted, retired].map(|it| it.iter().copied().map(RunId).collect());
        UsedIds { held, deleted, retired, ..UsedIds::default() }
    };
    let (own, former) = (PRESENT.first_id(), FORMER.first_id());
    let names = [format!("cluster-{own}"), format!("cluster-{former}"), format!("heir-of-{former}")];
    let (served, late) = (Descent::read(&names).unwrap(), tenant(Descent::first(FORMER), true));
    assert_eq!(served.latest.cluster, own);
    assert!(late.is_akin_to(&served, PRESENT) && !late.belongs_to(&served, PRESENT));
    let cluster = ids(&[1, 3], &[], &[1, 2]);
    let disks = [ids(&[3], &[1], &[]), ids(&[2, 3], &[], &[]), ids(&[3], &[2], &[])];
    assert_eq!(
        disks.map(|disk| late.dispute(&disk, &served, &cluster)),
        [Some(RunId(1)), Some(RunId(2)), None]
    );
}

struct Site {
    disks: Vec<Vec<Tenant>>,
    draws: u64,
}

impl Site {
    fn draw(&mut self, below: usize) -> usize {
        self.draws += 1;
        mix(self.draws) as usize % below
    }

    fn shuffled(&mut self) -> Vec<usize> {
        let mut machines = Vec::from_iter(0..self.disks.len());
        machines.sort_by_cached_key(|_| self.draw(1 << 20));
        machines
    }

    /// The machine hears some hosts, and acts on its verdict.
    fn inquire(&mut self, machine: usize, hosts: &[usize], heard: &[usize]) {
        let addresses = Vec::from_iter(hosts.iter().map(|it| Address::from(it.to_string())));
        let lineup = Lineup::of(&addresses, None);
        let origins =
            hosts.iter().map(|it| (*it == machine || heard.contains(it)).then(|| self.disks[*it].clone()));
        let (origins, disk) = (Vec::from_iter(origins), &mut self.disks[machine]);
        let descent = match Verdict::of(lineup, &origins, disk) {
            Verdict::Serve(descent) => descent,
            Verdict::Succeed(last)
                if hosts.contains(&machine) && disk.iter().any(|it| it.descent == last.descent) =>
            {
                last.heir(lineup, &addresses)
            }
            _ => return,
        };
        let own = Vec::from_iter(disk.extract_if(.., |it| it.belongs_to(&descent, lineup)));
        disk.push(Tenant { hosts: addresses, ..tenant(descent, own.iter().any(|it| it.has_history)) });
    }

    /// One at a time, and each hears only some of the others at first.
    fn start(&mut self, up: &[usize], hosts: &[usize]) {
        for started in (1..=up.len()).flat_map(|it| [it; 3]) {
            let heard = Vec::from_iter(up[..started].iter().copied().filter(|_| self.draw(3) > 0));
            let machine = up[self.draw(started)];
            self.inquire(machine, hosts, &heard);
        }
        up.repeat(2).into_iter().for_each(|machine| self.inquire(machine, hosts, up));
        up.iter().for_each(|&machine| self.disks[machine][0].has_history = true);
    }
}

#[test]
fn a_cluster_keeps_its_id_and_every_disk_through_changes_absences_and_erasures_in_any_order_of_starting() {
    for seed in 0..3000 {
        let mut site = Site { disks: vec![Vec::new(); 8], draws: seed << 32 };
        let mut lists = vec![vec![0, 1, 2]];
        site.start(&[0, 1, 2, 3, 4], &lists[0]);
        let cluster = site.disks[0][0].descent.latest.cluster;
        for _ in 0..25 {
            let hosts = match site.draw(3) {
                0 => lists[site.draw(lists.len())].clone(),
                _ => site.shuffled()[..=site.draw(5)].into(),
            };
            let (old, erased) = (lists.last().unwrap(), site.draw(24));
            let with_disks = hosts.iter().filter(|&&it| it != erased && !site.disks[it].is_empty());
            if 2 * with_disks.clone().filter(|it| old.contains(it)).count() <= old.len()
                || 2 * with_disks.count() <= hosts.len()
            {
                continue;
            }
            site.disks.get_mut(erased).map(Vec::clear);
            let up = Vec::from_iter(
                site.shuffled().into_iter().filter(|it| hosts.contains(it) || site.draw(2) == 0),
            );
            site.start(&up, &hosts);
            let served = site.disks[hosts[0]][0].clone();
            assert_eq!(served.descent.latest.cluster, cluster, "seed {seed}");
            assert!(
                Lineup::of(&served.hosts, None).has(served.descent.latest.id)
                    && served.hosts.len() == hosts.len()
            );
            up.iter().for_each(|&it| {
                assert_eq!(site.disks[it], std::slice::from_ref(&served), "seed {seed}: {lists:?} {hosts:?}")
            });
            lists.push(hosts);
        }
    }
}

#[test]
fn a_run_is_lent_only_if_the_cluster_has_reached_its_end() {
    let history = tidewarp_fixtures::HISTORY;
    let ids = |gvt, is_finished: bool| UsedIds {
        histories: [history].into(),
        work: [(history.run, Work { gvt, ..Work::default() })].into(),
        finished: is_finished.then_some(history.run).into_iter().collect(),
        ..UsedIds::default()
    };
    let is_lent = |own: UsedIds, theirs| !own.loans_to(&theirs, "").is_empty();
    assert!(is_lent(ids(100, true), ids(100, false)) && is_lent(ids(50, false), ids(100, true)));
    assert!(!is_lent(ids(100, true), ids(50, false)) && !is_lent(ids(50, false), ids(50, false)));
}
