//! What an agent keeps in shared memory for its workers, from one epoch and one run to the next.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use roaring::RoaringBitmap;
use tidewarp_model::Label;
use tidewarp_rows::Extent;

use crate::transport::shared_files::SharedFiles;

/// What no epoch is using is kept for so many more, or for the second number if it may serve a whole chain.
const EPOCHS_KEPT: [u64; 2] = [3, 64];
/// In all, it takes no more than this part of the machine's memory.
const PART_OF_THE_MEMORY: u64 = 8;
/// It all goes once no epoch has begun or ended for this long.
const LONGEST_IDLENESS: Duration = Duration::from_secs(60);

/// The arrays under one label, or some rows of one table.
#[derive(Default)]
pub(super) struct Stock {
    /// Each with its LPs, if it holds rows that were chosen by those.
    pub batches: Vec<Arc<(RoaringBitmap, SharedFiles)>>,
    /// By part, for those that any rows have been asked of.
    pub extents: HashMap<usize, Extent>,
}

/// It is locked for as long as it is being added to.
pub(super) type Item = Arc<tokio::sync::Mutex<Stock>>;

#[derive(Clone, Default)]
pub(super) struct Shelf(Arc<Mutex<Contents>>);

#[derive(Default)]
struct Contents {
    /// How many have begun.
    epochs: u64,
    /// Each with what that number was when it was last in use.
    items: HashMap<Label, (u64, Item)>,
}

impl Shelf {
    /// It is in use, and so stays, for as long as it is held.
    pub(super) fn item(&self, label: Label) -> Item {
        let Contents { epochs, items } = &mut *self.contents();
        let (used_in, item) = items.entry(label).or_default();
        *used_in = *epochs;
        item.clone()
    }

    pub(super) fn begin_epoch(&self) {
        let Contents { epochs, items } = &mut *self.contents();
        *epochs += 1;
        if items.is_empty() {
            return;
        }
        let mut all = Vec::from_iter(items.drain());
        all.sort_by_key(|(label, (used_in, _))| std::cmp::Reverse((label.is_lasting, *used_in)));
        let mut room = Some((tidewarp_process::machine_bytes() / PART_OF_THE_MEMORY) as usize);
        for (label, (used_in, item)) in all {
            if Arc::strong_count(&item) > 1 {
                items.insert(label, (*epochs - 1, item));
            } else if *epochs - used_in <= EPOCHS_KEPT[usize::from(label.is_lasting)] {
                let bytes =
                    item.try_lock().map_or(0, |it| it.batches.iter().map(|batch| batch.1.bytes()).sum());
                room = room.and_then(|room| room.checked_sub(bytes));
                items.extend(room.map(|_| (label, (used_in, item))));
            }
        }
    }

    /// To be awaited from the end of each epoch.
    pub(super) async fn clear_when_idle(self) {
        let epochs = self.contents().epochs;
        tokio::time::sleep(LONGEST_IDLENESS).await;
        let mut contents = self.contents();
        if contents.epochs == epochs {
            contents.items.retain(|_, (_, item)| Arc::strong_count(item) > 1);
        }
    }

    fn contents(&self) -> MutexGuard<'_, Contents> {
        self.0.lock().expect("nothing panics while holding the lock")
    }
}
