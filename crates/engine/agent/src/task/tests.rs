use Completeness::*;
use tidewarp_checkpoint::{Part, Tombstone};
use tidewarp_fixtures::{FINAL, Files, HISTORY, manifest};

use super::*;

#[test]
fn tidying_deletes_only_what_the_saved_checkpoint_replaces() {
    let saved = manifest(5, 50);
    let restated = Manifest { id: manifest(4, 50).id, ..saved.clone() };
    let mut of_another_scenario = manifest(2, 30);
    of_another_scenario.pieces_mut().for_each(|piece| piece.id.history.scenario += 1);
    // Whether the other manifest stays, and whether its pieces do.
    let cases = [
        ("earlier", manifest(5, 30), Complete, (false, false)),
        ("as far, from an older epoch", manifest(2, 50), Complete, (false, false)),
        ("further, from an older epoch", manifest(2, 70), Complete, (true, true)),
        ("final, from an older epoch", manifest(2, FINAL), Complete, (true, true)),
        ("earlier, from a later epoch", manifest(6, 30), Complete, (true, true)),
        ("of another scenario", of_another_scenario, Complete, (true, true)),
        ("restated", restated.clone(), Complete, (false, true)),
        ("restated", restated, Incomplete, (false, true)),
        ("earlier", manifest(5, 30), Incomplete, (true, true)),
        ("as far, with other pieces", manifest(2, 50), Incomplete, (true, true)),
    ];
    for (case, other, completeness, expected) in cases {
        let files = Files::default();
        let store = PieceStore(&files);
        for manifest in [&saved, &other] {
            store.keep_manifest(manifest).unwrap();
            manifest.pieces().for_each(|piece| store.keep_piece(piece.id, b"").unwrap());
        }
        store.tidy(&saved, completeness).unwrap();
        let what_stays = |it: &Manifest| {
            (store.manifest(it.run(), it.id).is_ok(), it.pieces().all(|piece| store.piece(piece.id).is_ok()))
        };
        assert_eq!([&saved, &other].map(what_stays), [(true, true), expected], "{case}, {completeness:?}");
    }
}

fn disk_with(manifests: &[&Manifest]) -> Files {
    let files = Files::default();
    for manifest in manifests {
        PieceStore(&files).keep_manifest(manifest).unwrap();
        manifest.pieces().for_each(|piece| PieceStore(&files).keep_piece(piece.id, b"").unwrap());
    }
    files
}

/// A witness is told of a checkpoint whether or not its disk has taken the manifest.
#[test]
fn a_disk_without_the_saved_manifest_keeps_the_last_that_lists_its_pieces() {
    let (oldest, old, saved) = (manifest(1, FINAL), manifest(2, FINAL), manifest(3, FINAL));
    let name = FileId::Manifest(HISTORY.run, saved.id).to_string();
    for is_damaged in [false, true] {
        let files = disk_with(&[&oldest, &old]);
        if is_damaged {
            files.put(&name, b"damaged").unwrap();
        }
        assert_eq!(PieceStore(&files).tidy(&saved, Complete).unwrap().manifests, [oldest.id]);
        old.pieces().for_each(|piece| files.delete(&piece.id.to_string()).unwrap());
        assert_eq!(PieceStore(&files).tidy(&saved, Complete).unwrap().manifests, [old.id]);
    }
}

#[test]
fn a_run_that_has_gone_back_spares_the_old_tail_of_a_checkpoint_that_is_further_on() {
    let tail = PieceId::of(HISTORY, PieceKind::Tail(CutId { epoch: 2, time: 20 }), b"");
    let tails = vec![Some(Part { piece: tail.into(), bytes: 0, digest: Default::default() })];
    let (published, recomputed) = (Manifest { tails, ..manifest(2, 70) }, manifest(5, 50));
    let stays = |completeness, harm: &dyn Fn(&Files)| {
        let files = disk_with(&[&published, &recomputed]);
        harm(&files);
        PieceStore(&files).tidy(&recomputed, completeness).unwrap();
        PieceStore(&files).piece(tail).is_ok()
    };
    let lose_manifest =
        |files: &Files| files.delete(&FileId::Manifest(HISTORY.run, published.id).to_string()).unwrap();
    assert!(stays(Complete, &|_| ()));
    assert!(stays(Complete, &|files| files.failing.set(Some(".manifest"))));
    assert!(stays(Behind, &lose_manifest));
    assert!(!stays(Complete, &lose_manifest));
}

#[test]
fn a_read_that_fails_is_not_taken_for_absence() {
    let (saved, machine) = (manifest(2, 50), "a".into());
    let (files, file) = (disk_with(&[&saved]), FileId::Manifest(HISTORY.run, saved.id));
    let store = PieceStore(&files);
    store
        .keep_tombstones_in("tombstones", &[Tombstone { run: RunId(1), copies: 2 }].into_iter().collect())
        .unwrap();
    files.failing.set(Some("tombstones"));
    assert!(crate::Saved::read(&files, &machine).is_err());

    files.failing.set(Some(".manifest"));
    assert_eq!(crate::Saved::read(&files, &machine).unwrap().runs.in_doubt, [file]);
    let flaws = store.scrub([].into_iter(), &mut vec![file], 1);
    assert_eq!((flaws.bad, flaws.in_doubt), (vec![], vec![file]));
}

#[test]
fn saving_and_deleting_one_run_read_no_other_runs_files() {
    let (files, mut other) = (disk_with(&[&manifest(2, 50)]), manifest(3, 50));
    other.pieces_mut().for_each(|piece| piece.id.history.run = RunId(8));
    files.reads.set(0);
    PieceStore(&files).tidy(&other, Complete).unwrap();
    take_inventory(PieceStore(&files), other.history(), &|| true);
    PieceStore(&files).remove_runs(&[Tombstone { run: RunId(8), copies: 2 }].into_iter().collect()).unwrap();
    assert_eq!(files.reads.get(), 0);
}

#[test]
fn a_refused_submission_is_discarded_only_where_it_has_nothing_but_its_scenario() {
    let (saved, bare) = (manifest(2, 50), Files::default());
    PieceStore(&bare).keep_piece(saved.scenario.id, b"").unwrap();
    let is_left = |files: Files| {
        PieceStore(&files).discard(HISTORY).map(|_| PieceStore(&files).piece(saved.scenario.id).is_ok())
    };
    assert_eq!([bare, disk_with(&[&saved])].map(|files| is_left(files).unwrap()), [false, true]);
}

#[test]
fn deleting_a_run_spares_a_users_files_that_are_named_after_it() {
    let saved = manifest(2, 50);
    let (files, run, piece) = (disk_with(&[&saved]), HISTORY.run, saved.scenario.id);
    let theirs = [format!("{run} my notes.txt"), format!("{piece}.bak"), format!("{run}.parquet")];
    theirs.iter().for_each(|name| files.put(name, b"mine").unwrap());
    PieceStore(&files).remove_runs(&[Tombstone { run, copies: 2 }].into_iter().collect()).unwrap();
    assert_eq!(files.list().unwrap(), theirs);
}

#[test]
fn a_deletion_that_the_disk_refuses_is_left_to_do() {
    let files = disk_with(&[&manifest(2, 50)]);
    let deleted = [Tombstone { run: HISTORY.run, copies: 2 }].into_iter().collect();
    for refuses in [true, false] {
        files.is_read_only.set(refuses);
        assert_eq!(PieceStore(&files).remove_runs(&deleted).unwrap().contains(HISTORY.run), refuses);
    }
    assert!(files.list().unwrap().is_empty());
}

#[test]
fn an_inventory_tells_of_its_headway_even_within_one_piece() {
    /// A disk with one piece of zeros. It tells of each step that is noted between two reads.
    #[derive(Clone)]
    struct Watched(PieceId, Headway, std::sync::mpsc::Sender<bool>);
    impl io::Read for Watched {
        fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
            self.2.send(self.1.take()).unwrap();
            io::repeat(0).read(buffer)
        }
    }
    impl Storage for Watched {
        fn open_file(&self, _: &str) -> io::Result<Box<dyn io::Read + Send>> {
            Ok(Box::new(io::Read::take(self.clone(), 8 << 20)))
        }
        fn list(&self) -> io::Result<Vec<String>> {
            Ok(vec![self.0.to_string()])
        }
        fn put(&self, _: &str, _: &[u8]) -> io::Result<()> {
            unreachable!()
        }
        fn get(&self, _: &str) -> io::Result<bytes::Bytes> {
            unreachable!()
        }
        fn get_start(&self, _: &str, _: usize) -> io::Result<bytes::Bytes> {
            unreachable!()
        }
        fn delete(&self, _: &str) -> io::Result<()> {
            unreachable!()
        }
    }
    let (history, (sender, steps)) = (manifest(1, 0).history(), std::sync::mpsc::channel());
    let disk = Watched(PieceId::of(history, PieceKind::Part, &vec![0; 8 << 20]), Headway::default(), sender);
    disk.1.clone().watch(|| take_inventory(PieceStore(&disk), history, &|| true));
    assert!(steps.try_iter().filter(|&is_step| is_step).count() >= 4);
}

#[test]
fn a_disk_fails_its_test_if_it_gives_back_only_new_files() {
    let files = Files::default();
    let part = |bytes| FileId::Piece(PieceId::of(HISTORY, PieceKind::Part, bytes));
    let samples = [part(b"a"), part(b"b")];
    files.failing.set(Some(".parquet"));
    let passes = [1, 2].map(|count| test_disk(PieceStore(&files), None, &samples[..count]).is_ok());
    assert_eq!(passes, [true, false]);
}
