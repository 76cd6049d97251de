//! OMX files, lists of tables, and profiles. `python/tests` reads OMX files that other programs wrote.

use rust_hdf5::H5File;

use crate::gmns::{town, town_with_demand};
use crate::rig::{Files, Import, at};

/// With a lookup of these zones, unless there are none.
fn omx(zones: &[i64], matrices: &[(&str, [f32; 4])]) -> Vec<u8> {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("matrix.omx");
    let file = H5File::create(&path).unwrap();
    for (name, cells) in matrices {
        let data = file.root_group().group("data").or_else(|_| file.create_group("data")).unwrap();
        data.new_dataset::<f32>().shape([2, 2]).create(name).unwrap().write_raw(cells).unwrap();
    }
    if !zones.is_empty() {
        let lookup = file.create_group("lookup").unwrap().new_dataset::<i64>().shape([zones.len() as u64]);
        lookup.create("taz").unwrap().write_raw(zones).unwrap();
    }
    file.close().unwrap();
    std::fs::read(path).unwrap()
}

fn two_zones() -> Files {
    Files::new("gmns").with("node.csv", "node_id,x_coord,y_coord\n1,0,0\n2,1000,0\n").with(
        "link.csv",
        "link_id,from_node_id,to_node_id,directed,length,free_speed,capacity\nroad,1,2,false,1,36,1800\n",
    )
}

/// How many trips leave a node between two times.
fn leaving(import: &Import, origin: &str, from: &str, to: &str) -> usize {
    let trips = import.run("").into_iter();
    trips.filter(|trip| trip.origin == origin && (at(from)..at(to)).contains(&trip.depart)).count()
}

#[test]
fn the_rows_of_a_matrix_are_origins_in_the_order_of_its_lookup() {
    for (zones, from_first) in [(&[][..], 3), (&[2, 1], 7)] {
        let import =
            two_zones().with("am.omx", omx(zones, &[("cars", [5.0, 3.0, 7.0, f32::NAN])])).import(&[]);
        assert_eq!((import.summary.trips, leaving(&import, "1", "07:00", "08:00")), (10, from_first));
        assert_eq!(import.has_note("numbered from 1"), zones.is_empty());
        assert!(import.has_note("not a number") && import.skipped()[0].starts_with("same_place"));
    }
}

#[test]
fn a_long_id_keeps_its_last_digits() {
    let zones = [617_700_169_958_293_503, 617_700_169_958_293_504];
    let nodes = format!("node_id,x_coord,y_coord,zone_id\n1,0,0,{}\n2,1000,0,{}\n", zones[0], zones[1]);
    let files =
        two_zones().with("node.csv", nodes).with("am.omx", omx(&zones, &[("cars", [0.0, 3.0, 7.0, 0.0])]));
    assert_eq!(leaving(&files.import(&[]), "1", "07:00", "08:00"), 3);
}

#[test]
fn a_matrix_that_cannot_be_used_is_refused() {
    let cars = ("cars", [0.0, 1.0, 1.0, 0.0]);
    let whole = omx(&[], &[cars]);
    for (file, arguments, says) in [
        (omx(&[], &[cars, ("minutes", [9.0; 4])]), &[][..], r#"among ["cars", "minutes"] with --matrix"#),
        (whole.clone(), &["--matrix", "vans"], "no matrix `vans`"),
        (omx(&[1, 9], &[cars]), &[], "no node has the node_id `9`"),
        (omx(&[1, 1], &[cars]), &[], "names zone 1 twice"),
        (omx(&[1, 2, 3], &[cars]), &[], "does not name the matrix's 2 zones"),
        (omx(&[], &[("cars", [0.0, -1.0, 0.0, 0.0])]), &[], "-1 trips from zone 1 to 2"),
        (whole[..whole.len() / 2].to_vec(), &[], "am.omx"),
        (b"1,2,3".to_vec(), &[], "an OMX file"),
    ] {
        let error = two_zones().with("am.omx", file).try_import(arguments).err().unwrap().to_string();
        assert!(error.contains(says), "{error}");
    }
}

#[test]
fn each_table_of_a_list_has_its_own_period_profile_and_scale() {
    let morning = "[[table]]\nfile = 'day.omx'\nmatrix = 'am'\nperiod = '06:00-09:00'\nprofile = [1, 0, 3]\n";
    let evening = "[[table]]\nfile = 'back.csv'\nperiod = '16:00-17:00'\nscale = 0.5\n";
    let files = two_zones()
        .with("day.omx", omx(&[], &[("am", [0.0, 400.0, 0.0, 0.0]), ("pm", [9.0; 4])]))
        .with("back.csv", "origin,destination,trips\n2,1,100\n")
        .with("demand.toml", [morning, evening].concat());
    let import = files.import(&[]);
    assert_eq!(import.summary.trips, 450);
    assert!(leaving(&import, "1", "06:00", "07:00").abs_diff(100) <= 1);
    assert!(leaving(&import, "1", "08:00", "09:00").abs_diff(300) <= 1);
    assert_eq!([leaving(&import, "1", "07:00", "08:00"), leaving(&import, "2", "16:00", "17:00")], [0, 50]);
    assert_eq!(files.with("demand.toml", [evening, morning].concat()).import(&[]).run(""), import.run(""));
}

#[test]
fn a_profile_shapes_a_table_of_single_trips_too() {
    let rows = "A,B,1\nA,C,1\nA,D,1\nB,D,1\nC,D,1\n";
    let trips = town_with_demand(rows).import(&["--profile", "4,1"]).run("");
    assert_eq!(trips.iter().filter(|trip| trip.depart < at("07:30")).count(), 4);
}

#[test]
fn a_mistake_in_a_list_is_named_by_its_line() {
    for (mistake, line) in
        [("peroid = '07:00-08:00'", 5), ("period = '8-7'", 3), ("profile = [0]", 3), ("scale = -1", 3)]
    {
        let list = format!("[[table]]\nfile = 'demand.csv'\n[[table]]\nfile = 'demand.csv'\n{mistake}\n");
        let error = town().with("demand.toml", list).try_import(&[]).err().unwrap();
        assert!(error.place.path.ends_with("demand.toml") && error.place.line == Some(line), "{error}");
    }
}

#[test]
fn the_matrices_that_are_not_read_are_listed() {
    let files = two_zones().with("am.omx", omx(&[], &[("cars", [1.0; 4]), ("trucks", [1.0; 4])]));
    assert!(files.import(&["--matrix", "cars"]).has_note("not used: matrices of am.omx: trucks"));
}

#[test]
fn other_periods_of_a_chosen_matrix_cast_no_doubt_on_the_results() {
    let matrices = ["AUTO_AM", "AUTO_MD", "TRK_AM"].map(|name| (name, [1.0; 4]));
    let imported = two_zones().with("day.omx", omx(&[], &matrices)).import(&["--matrix", "AUTO_AM"]);
    assert!(imported.has_note("not used: matrices of day.omx: TRK_AM"));
    assert!(imported.has_note("note: the matrices of day.omx for other periods are left out: AUTO_MD"));
}
