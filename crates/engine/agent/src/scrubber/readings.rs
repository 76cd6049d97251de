//! When each file was last known to be intact, and so which are to be read next.
//!
//! The file that has gone longest is read first. A new one is due at once, and then again a pass later, so no file waits for
//! longer than the pass or than it takes to read them all.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidewarp_checkpoint::{FileId, RunId};
use tidewarp_messages::timing::SCRUB_PASS;

#[derive(Clone, Default)]
pub struct Readings {
    runs: BTreeMap<RunId, Run>,
    /// When the last scrub began. Any file that it did not know was written since.
    scrubbed_at: Duration,
}

#[derive(Clone)]
struct Run {
    /// In order.
    files: Arc<[FileId]>,
    intact: Vec<Intact>,
}

#[derive(Clone, Copy)]
struct Intact {
    at: Duration,
    was_read: bool,
}

impl Readings {
    /// Takes the files of each run, and gives those that are due, the most urgent last. `turn` picks the first among equals.
    pub fn due(&mut self, now: Duration, expected: &[Arc<[FileId]>], turn: u64) -> Vec<FileId> {
        let new = Intact { at: std::mem::replace(&mut self.scrubbed_at, now), was_read: false };
        let old = std::mem::take(&mut self.runs);
        for (first, files) in expected.iter().filter_map(|files| Some((files.first()?, files))) {
            let known = |file| {
                old.get(&first.run()).and_then(|it| Some(it.intact[it.files.binary_search(file).ok()?]))
            };
            let intact = files.iter().map(|file| known(file).unwrap_or(new)).collect();
            self.runs.insert(first.run(), Run { files: files.clone(), intact });
        }
        let all = self.runs.values().flat_map(|run| run.files.iter().zip(&run.intact));
        let mut due = Vec::from_iter(all.filter(|(_, it)| !it.was_read || now >= it.at + SCRUB_PASS));
        let first = turn as usize % due.len().max(1);
        due.rotate_left(first);
        due.sort_by_key(|(_, it)| Reverse(it.at));
        due.into_iter().map(|(&file, _)| file).collect()
    }

    /// For some of those that were due.
    pub fn note_read(&mut self, files: &[FileId]) {
        for file in files {
            if let Some(run) = self.runs.get_mut(&file.run())
                && let Ok(place) = run.files.binary_search(file)
            {
                run.intact[place] = Intact { at: self.scrubbed_at, was_read: true };
            }
        }
    }

    /// No file can have decayed unseen before then.
    pub fn oldest(&self) -> Duration {
        self.runs.values().flat_map(|run| &run.intact).map(|it| it.at).fold(self.scrubbed_at, Duration::min)
    }
}

#[cfg(test)]
mod tests {
    use tidewarp_checkpoint::CheckpointId;
    use tidewarp_messages::timing::SCRUB;
    use tidewarp_model::hash::mix;

    use super::*;

    const FILES_IN_A_SCRUB: usize = 40;

    /// Runs come in bursts of any size and at any moment, until there are so many files.
    #[test]
    fn no_file_goes_unread_for_longer_than_a_pass_whenever_it_was_written() {
        for (seed, most) in (0..200).zip([100, 400, 1000].into_iter().cycle()) {
            let pass = SCRUB_PASS.max(SCRUB * (most / FILES_IN_A_SCRUB) as u32);
            let (mut readings, mut runs, mut intact_at) = (Readings::default(), Vec::new(), BTreeMap::new());
            for scrub in 1..100 {
                let (now, chance) = (SCRUB * scrub, mix(seed << 32 | u64::from(scrub)));
                let count = (mix(chance) as usize % most).min(most - intact_at.len()) as u32;
                if chance.is_multiple_of(7) {
                    let file = |sequence| {
                        FileId::Manifest(RunId(chance), CheckpointId { sequence, ..Default::default() })
                    };
                    runs.push((0..count).map(file).collect());
                    intact_at.extend((0..count).map(|it| (file(it), now - SCRUB)));
                }
                assert!(intact_at.values().all(|&then| now <= then + pass), "seed {seed}, at {now:?}");
                let due = readings.due(now, &runs, seed);
                let read = &due[due.len().saturating_sub(FILES_IN_A_SCRUB)..];
                readings.note_read(read);
                intact_at.extend(read.iter().map(|&file| (file, now)));
                assert_eq!(readings.oldest(), intact_at.values().copied().fold(now, Duration::min));
            }
        }
    }
}
