//! A writer destroys only what the index lists, as it lists it.

use std::fs;

use tidewarp_results::Folder;

use crate::rig::{MINE, Rig, TAIL, append, assert_says, part, rows, summary, tables};

#[test]
fn names_that_are_left_in_a_folder_give_a_new_run_no_right_to_its_files() {
    let by_marks = |rig: &Rig, name: &str| rig.put(&format!(".made/{name}"), MINE);
    let by_index = |rig: &Rig, _: &str| {
        let names = r#"["thesis.txt", "timeline.parquet"]"#;
        rig.put(
            Folder::INDEX,
            format!(r#"{{"format": 1, "inherited": false, "names": {names}, "files": {{}}}}"#),
        )
    };
    for claim in [&by_marks as &dyn Fn(&Rig, &str), &by_index] {
        let rig = Rig::new();
        for name in ["thesis.txt", Folder::TIMELINE] {
            rig.put(name, MINE);
            claim(&rig, name);
        }
        let before = rig.names();
        assert_says(rig.begin(), "timeline.parquet is in the way");
        assert_eq!(rig.names(), before);
        rig.assert_kept(Folder::TIMELINE);
        rig.remove(Folder::TIMELINE);
        rig.begin().unwrap().write_timeline(&[]).unwrap();
        rig.assert_kept("thesis.txt");
    }
}

#[test]
fn a_file_under_one_of_its_names_is_set_aside_unless_it_is_as_written() {
    let rig = Rig::stopped(2);
    rig.report("first").unwrap();
    rig.report("second").unwrap();
    append(&rig.resume().unwrap(), 3);
    assert!(!rig.path(Folder::SET_ASIDE).exists());

    let names = [Folder::REPORT, &part(1), TAIL];
    names.iter().for_each(|name| rig.put(name, MINE));
    rig.put("events/notes.txt", MINE);
    let writer = rig.resume().unwrap();
    append(&writer, 4);
    writer.finish_tables(&tables(), &summary(4).digest).unwrap();
    writer.remove(Folder::REPORT).unwrap();
    names.iter().chain(&["events/notes.txt"]).for_each(|name| rig.assert_kept(&format!("set-aside/{name}")));
    assert_eq!(rig.read().unwrap(), [true; 4]);
}

#[test]
fn a_name_that_it_has_given_up_is_the_users_again() {
    let rig = Rig::stopped(1);
    rig.report("its own").unwrap();
    rig.resume().unwrap().remove(Folder::REPORT).unwrap();
    rig.put(Folder::REPORT, MINE);
    assert_says(rig.report("another"), "report.html is in the way");
    rig.assert_kept(Folder::REPORT);
}

#[test]
fn a_part_that_is_changed_is_noticed_though_its_time_is_put_back() {
    let rig = Rig::new();
    let (writer, changed) = (rig.begin().unwrap(), &rig.path(&part(1)));
    append(&writer, 3);
    // The clock that stamps files ticks only every few milliseconds.
    std::thread::sleep(std::time::Duration::from_millis(20));
    // A backup does no harm.
    fs::hard_link(rig.path(&part(0)), rig.path("backup")).unwrap();
    let (mut bytes, modified) = (fs::read(changed).unwrap(), changed.metadata().unwrap().modified().unwrap());
    bytes[200] ^= 1;
    fs::write(changed, bytes).unwrap();
    fs::File::open(changed).unwrap().set_modified(modified).unwrap();
    assert_says(writer.finish_tables(&tables(), &summary(3).digest), "part-000001.parquet was changed");
}

#[test]
fn a_copy_of_a_runs_tables_is_freed_with_its_index_and_nothing_else() {
    let rig = Rig::new();
    let writer = rig.begin().unwrap();
    append(&writer.scratch_within("runs/fetched".as_ref(), &tables()).unwrap(), 2);
    writer.write(format!("runs/made/{}", part(0)), &rows(0, 16).parquet).unwrap();
    let users = ["runs/fetched/events/part-000001.parquet", "runs/made/index.json"];
    users.iter().for_each(|name| rig.put(name, MINE));
    ["runs/fetched", "runs/made"].iter().for_each(|name| writer.remove_tables(name).unwrap());
    drop(writer);
    users.iter().for_each(|name| rig.assert_kept(&format!("set-aside/{name}")));
    assert!(rig.folder().list("runs").unwrap().is_empty());
    assert_eq!(rig.folder().list("set-aside/runs/fetched").unwrap().len(), 1);
    assert!(!fs::read_to_string(rig.path(Folder::INDEX)).unwrap().contains("runs/"));
}

#[test]
fn files_that_are_written_together_are_listed_and_freed_each_by_its_own_name() {
    let rig = Rig::new();
    let writer = rig.begin().unwrap();
    writer.make_folder("runs").unwrap();
    rig.put("runs/a-1/rows", MINE);
    let names = ["runs/a/rows", "runs/a/b/rows", "runs/a-1/rows", "runs/a.b/rows", "runs/ab/rows"];
    writer.write_all(&names.map(|name| (name.into(), name))).unwrap();
    ["runs/a", "runs/never-written"].iter().for_each(|name| writer.remove_tables(name).unwrap());
    drop(writer);
    rig.assert_kept("set-aside/runs/a-1/rows");
    let index = fs::read_to_string(rig.path(Folder::INDEX)).unwrap();
    assert_eq!(names.map(|name| index.contains(name)), [false, false, true, true, true]);
    let is_whole = |name| fs::read_to_string(rig.path(name)).is_ok_and(|text| text == name);
    assert_eq!(names.map(is_whole), [false, false, true, true, true]);
}

#[test]
fn a_link_that_is_put_in_while_it_works_leads_no_change_out_of_the_folder() {
    let (rig, outside) = (Rig::new(), Rig::new());
    let writer = rig.begin().unwrap();
    writer.write("runs/first/rows", MINE.as_bytes()).unwrap();
    outside.put("first/rows", MINE);
    rig.put("stray", MINE);
    for name in ["runs", "events", Folder::SET_ASIDE] {
        fs::remove_dir_all(rig.path(name)).ok();
        std::os::unix::fs::symlink(outside.path(""), rig.path(name)).unwrap();
    }
    let outcomes = [
        writer.write_part("events", &rows(0, 16)),
        writer.write("runs/second/rows", b""),
        writer.set_aside("stray".as_ref()),
        writer.remove("runs/first/rows"),
        writer.remove_tables("runs/first"),
        writer.remove_all("runs/first"),
    ];
    assert!(outcomes.iter().all(Result::is_err), "{outcomes:?}");
    assert_eq!(outside.names(), ["first"]);
    outside.assert_kept("first/rows");
}
