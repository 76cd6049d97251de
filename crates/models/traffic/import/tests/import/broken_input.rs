//! Broken input is refused with its file, its line and a fix, and never with a panic.

use tidewarp_model::hash::mix;

use crate::gmns::town;
use crate::matsim::{old_ring, ring};
use crate::rig::Files;
use crate::tntp::corridor;

/// Each case is the text to replace, its replacement, the line to blame, and part of the message.
fn assert_refused(files: fn() -> Files, name: &str, cases: &[(&str, &str, u64, &str)]) {
    for &(old, new, line, expected) in cases {
        let Err(error) = files().edit(name, old, new).try_import(&[]) else { panic!("{new} was accepted") };
        let message = error.to_string();
        assert!(
            message.contains(&format!("{name}:{line}: ")) && message.contains(expected),
            "{new}: {message}"
        );
        assert!(message.contains("\n  fix: ") && !error.fix.is_empty());
    }
}

#[test]
fn gmns() {
    assert_refused(town, "config.csv", &[("kilometer", "furlong", 2, "long_length is `furlong`")]);
    assert_refused(
        town,
        "node.csv",
        &[("C,1000,1000", "C,NaN,1000", 4, "x_coord is `NaN`"), ("E,", "A,", 6, "twice")],
    );
    let links = [
        ("to_node_id", "to", 1, "no column to_node_id"),
        ("B,D,true", "B,D,both", 3, "directed is `both`"),
        ("B,D", "B,Z", 3, "no node `Z`"),
        ("ring2,C,D,true,1.5", "ring2,C,D,true,-1.5", 5, "write 0 or more"),
        ("ring2,C,D,true,1.5", "ring2,C,D,true,1,5", 5, "11 fields"),
        ("B,D,true,1,36", "B,D,true,1,0.001", 3, "takes 3600000 s"),
        ("200 800", "200", 4, "geometry"),
        ("west,A", "west,", 2, "from_node_id is empty"),
    ];
    assert_refused(town, "link.csv", &links);
    let demand =
        [("A,D,1", "A,D,1\nA,Q,1", 3, "`Q`"), (",1", ",many", 2, "`many`"), (",1", ",1e12", 2, "passes")];
    assert_refused(town, "demand.csv", &demand);
}

#[test]
fn tntp() {
    let net = [
        ("4 2 49500 0.5 0 0.15 4 0 0 3;", "4 2 49500;", 8, "too few fields"),
        ("2 5 49500", "2 x 49500", 9, "`x` is not a node"),
        ("LINKS> 6", "LINKS> 7", 12, "6 of its 7 links"),
    ];
    assert_refused(corridor, "Corridor_net.tntp", &net);
    let trips = [
        ("3 :  1.0", "9 : 1", 7, "zone 9"),
        ("Origin \t1", "", 7, "Origin 1"),
        ("1.0;", "-1;", 7, "0 or more"),
    ];
    assert_refused(corridor, "Corridor_trips.tntp", &trips);
    assert_refused(corridor, "Corridor_node.tntp", &[("400 0", "400", 4, "too few fields")]);
}

#[test]
fn matsim() {
    let network = [
        (r#"to="c" length="1000""#, r#"to="c""#, 12, "length is missing"),
        (r#"from="c""#, r#"from="z""#, 13, "no node `z`"),
        ("slow2", "slow1", 13, "twice"),
        ("12:00:00", "noon", 9, "capperiod is `noon`"),
        ("</nodes>", "</knots>", 8, "well-formed"),
        ("</network>", "", 18, "cut short"),
    ];
    assert_refused(ring, "network.xml", &network);
    let plans = [
        ("home slow1 slow2 work", "home slow1 work", 9, "jumps from link `slow1` to `work`"),
        ("work back home", "work tunnel home", 11, "no link `tunnel`"),
        (r#" max_dur="01:00:00""#, "", 10, "never ends"),
        (r#"<activity type="h" link="home"/>"#, "", 13, "ends with a leg"),
    ];
    assert_refused(ring, "plans.xml", &plans);
    let old_plans =
        [("b c d", "b e d", 4, "from node `b` to `e`"), (r#" link="work""#, "", 5, "cannot place")];
    assert_refused(old_ring, "plans.xml", &old_plans);
}

#[test]
fn missing_files_and_links_are_named() {
    let refusal = |files: Files, arguments| files.try_import(arguments).err().unwrap().to_string();
    assert!(refusal(town().without("demand.csv"), &[]).contains("--demand"));
    assert!(refusal(ring().without("network.xml"), &[]).contains("--network"));
    assert!(refusal(corridor(), &["--demand", "absent.tntp"]).starts_with("absent.tntp: "));
    assert!(refusal(town(), &["--without-link", "tunnel"]).contains("no link `tunnel`"));
}

#[test]
fn a_gzipped_file_that_is_cut_short_is_refused() {
    for (files, name) in
        [(town(), "link.csv.gz"), (ring(), "plans.xml.gz"), (corridor(), "Corridor_trips.tntp.gz")]
    {
        let files = files.gzipped();
        let contents = files.contents(name).to_vec();
        let error = files.with(name, &contents[..contents.len() - 12]).try_import(&[]).err().unwrap();
        assert!(error.place.path.ends_with(name) && error.fix.contains("cut short"), "{error}");
    }
}

#[test]
fn mangled_files_are_refused_or_give_a_scenario_that_runs() {
    let cases = [
        (town as fn() -> Files, "node.csv"),
        (town, "link.csv"),
        (town, "demand.csv"),
        (corridor, "Corridor_net.tntp"),
        (corridor, "Corridor_trips.tntp"),
        (ring, "network.xml"),
        (ring, "plans.xml"),
        (old_ring, "plans.xml"),
    ];
    mangle(&cases, 4000);
}

#[test]
fn so_are_mangled_rules_and_lists_of_trips() {
    fn files() -> Files {
        crate::gmns_signals::signalled()
            .with("demand.csv", "o,d,depart,mode\nA,D,7:00,car\nA,D,7,truck\nA,B,9-10,walk\n")
            .with("square.csv", ";A;D\nA;0;1,5\nD;0;0\n")
            .with(
                "settings.yml",
                crate::gmns_dialects::path4gmns("- {file_name: square.csv, period: PM, agent_type: w}"),
            )
            .with("link_tod.csv", "link_id,time_day,lanes,toll,free_speed\nbridge,11111111_0700_0900,2,1,9\n")
            .with("signal_coordination.csv", "timing_plan_id,coord_phase,offset\nday,2,7\n")
            .with("use_definition.csv", "use,pce,mode_id\ntruck,2,t\n")
            .with("zone.csv", "zone_id,boundary\nA,\"POLYGON ((-1 -1,1 -1,0 1,-1 -1))\"\n")
    }
    let names = "demand.csv square.csv settings.yml link_tod.csv movement.csv signal_timing_plan.csv \
                 signal_timing_phase.csv signal_coordination.csv use_definition.csv zone.csv";
    mangle(&Vec::from_iter(names.split(' ').map(|name| (files as fn() -> Files, name))), 1500);
}

/// Some files, and the name of the one to change.
type Case<'a> = (fn() -> Files, &'a str);

fn mangle(cases: &[Case], seeds: u64) {
    let splinters = ["", "0", "-", "e300", "e-300", "\n", "\"", ",", " ", "<", "\u{0}", "é", "99"];
    let mut accepted = 0;
    for seed in 0..seeds {
        let draw = |salt: u64, limit: usize| (mix(mix(seed) + salt) % limit as u64) as usize;
        let (files, name) = cases[draw(0, cases.len())];
        let mut contents = files().contents(name).to_vec();
        let start = draw(1, contents.len());
        contents.splice(
            start..contents.len().min(start + draw(2, 3)),
            splinters[draw(3, splinters.len())].bytes(),
        );
        if let Ok(import) = files().with(name, contents).try_import(&["--rounds", "2"]) {
            import.run("");
            accepted += 1;
        }
    }
    assert!(
        (seeds / 10..seeds * 9 / 10).contains(&accepted),
        "both outcomes should be common, but {accepted} were accepted"
    );
}

#[test]
fn a_line_is_not_read_without_end() {
    let gzipped = |bytes: &[u8]| {
        crate::rig::Files::new("gmns").with("part", bytes).gzipped().contents("part.gz").to_vec()
    };
    let file = [gzipped(b"node_id\n"), gzipped(&vec![b'a'; 1 << 20]).repeat(513)].concat();
    let error = town().with("node.csv", file).try_import(&[]).err().unwrap();
    assert!(error.problem.contains("512 MiB") && error.place.line == Some(2), "{}", error.place);
}

#[test]
fn nor_is_anything_else_that_goes_on_for_many_lines() {
    let gzipped =
        |bytes: &[u8]| Files::new("gmns").with("part", bytes).gzipped().contents("part.gz").to_vec();
    let lines = gzipped(&[&vec![b'a'; 1 << 20][..], b"\n"].concat()).repeat(513);
    for (files, name, start) in [
        (town(), "node.csv", "node_id\n\""),
        (ring(), "network.xml", "<network><!--"),
        (corridor().without("Corridor_node.tntp"), "Corridor_node.geojson", "{"),
    ] {
        let file = [gzipped(start.as_bytes()), lines.clone()].concat();
        let error = files.with(name, file).try_import(&[]).err().unwrap();
        assert!(error.problem.contains("512 MiB") && error.place.path.ends_with(name), "{}", error.place);
    }
}
