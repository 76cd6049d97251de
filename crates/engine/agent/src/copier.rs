//! Paces what a machine sends to others: the tiles that they load, and the pieces that restore their copies.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Weak;
use std::time::Duration;

use tidewarp_checkpoint::{Address, Parcel, PieceId, PieceKind};
use tidewarp_messages::timing::TICK;
use tidewarp_model::TileId;

use crate::task::Task;

const MOST_READS: u32 = 4;
/// A disk that is faster than the network must not fill the spool.
const MOST_UNSENT_BYTES: usize = 32 << 20;
const BYTES_PER_SECOND: f64 = 200e6;
const BYTES_PER_SECOND_BESIDE_ANOTHER_RUN: f64 = 10e6;
/// However slowly tiles go, copies wait no longer than this for them.
const LONGEST_WAIT_FOR_TILES: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Copier {
    orders: VecDeque<(PieceId, Address)>,
    reads: u32,
    /// Read, but not yet paid for with time.
    bytes: usize,
    free_at: Duration,
    /// The pieces that have been read and may not have left yet, with their sizes.
    unsent: Vec<(Weak<[u8]>, usize)>,
    /// The whole run waits for the tiles that other machines have asked for, so those go first.
    tile_reads: u32,
    /// Every machine may ask for a few tiles of one piece. It is read whole, so one read serves all that are waiting.
    tile_orders: BTreeMap<PieceId, BTreeMap<TileId, Address>>,
    unsent_tiles: Vec<Weak<[u8]>>,
    loading_since: Option<Duration>,
}

impl Copier {
    /// A new member's workers wait for the scenario as they do for tiles.
    pub fn order(&mut self, piece: PieceId, to: Address) {
        match piece.kind {
            PieceKind::Scenario => self.orders.push_front((piece, to)),
            _ => self.orders.push_back((piece, to)),
        }
    }

    pub fn note_read(&mut self, piece: &mut Parcel) {
        let bytes = piece.len();
        self.unsent.push((piece.watch(), bytes));
        (self.reads, self.bytes) = (self.reads.saturating_sub(1), self.bytes + bytes);
    }

    /// An epoch has begun to load, and its members will now ask for their tiles.
    pub fn expect_tile_reads(&mut self, now: Duration) {
        self.loading_since = Some(now);
    }

    pub fn order_tiles(&mut self, piece: PieceId, tiles: Vec<TileId>, to: &Address) {
        self.tile_orders.entry(piece).or_default().extend(tiles.into_iter().map(|tile| (tile, to.clone())));
    }

    /// Takes the last tile for each of the other machines.
    pub fn note_tiles_read<'a>(&mut self, last_tiles: impl IntoIterator<Item = &'a mut Parcel>) {
        self.tile_reads = self.tile_reads.saturating_sub(1);
        self.unsent_tiles.extend(last_tiles.into_iter().map(Parcel::watch));
    }

    pub fn has_orders(&self) -> bool {
        !self.orders.is_empty()
    }

    fn gives_way_to_tiles(&self, now: Duration) -> bool {
        let is_sending = self.tile_reads > 0 || self.unsent_tiles.iter().any(|tile| tile.strong_count() > 0);
        let wait = if is_sending { LONGEST_WAIT_FOR_TILES } else { TICK };
        self.loading_since.is_some_and(|since| now < since + wait)
            && self.orders.front().is_some_and(|(piece, _)| piece.kind != PieceKind::Scenario)
    }

    /// The machine's limits are shared among all that are `copying` there.
    pub fn next(&mut self, now: Duration, is_beside_another_run: bool, copying: usize) -> Option<Task> {
        if self.tile_reads < MOST_READS
            && let Some((piece, tiles)) = self.tile_orders.pop_first()
        {
            self.tile_reads += 1;
            return Some(Task::ReadTiles { piece, tiles });
        }
        let rate = if is_beside_another_run { BYTES_PER_SECOND_BESIDE_ANOTHER_RUN } else { BYTES_PER_SECOND };
        let cost =
            Duration::from_secs_f64(std::mem::take(&mut self.bytes) as f64 * copying.max(1) as f64 / rate);
        self.free_at = self.free_at.max(now.saturating_sub(TICK)) + cost;
        self.unsent.retain(|(piece, _)| piece.strong_count() > 0);
        let unsent_bytes: usize = self.unsent.iter().map(|(_, bytes)| bytes).sum();
        let is_held = now < self.free_at || self.gives_way_to_tiles(now);
        // A read is paid for only afterwards.
        let most_reads = if is_beside_another_run { 1 } else { MOST_READS };
        if is_held || self.reads >= most_reads || unsent_bytes * copying > MOST_UNSENT_BYTES {
            return None;
        }
        let (piece, to) = self.orders.pop_front()?;
        self.reads += 1;
        Some(Task::ReadPiece { piece, to })
    }
}

#[cfg(test)]
mod tests {
    use tidewarp_fixtures::manifest;

    use super::*;

    #[test]
    fn tiles_and_the_scenario_leave_before_any_other_copy_is_read() {
        let (mut copier, mut tile) = (Copier::default(), Parcel::from(vec![0; 9]));
        copier.expect_tile_reads(Duration::ZERO);
        copier.order(manifest(1, 10).state[0].piece.id, "b".into());
        copier.order(manifest(1, 10).scenario.id, "b".into());
        assert!(copier.next(Duration::ZERO, false, 1).is_some());
        assert!(copier.next(Duration::ZERO, false, 1).is_none());
        copier.order_tiles(manifest(1, 10).state[0].piece.id, vec![0], &"c".into());
        assert!(matches!(copier.next(TICK, false, 1), Some(Task::ReadTiles { .. })));
        assert!(copier.next(TICK, false, 1).is_none());
        copier.note_tiles_read(Some(&mut tile));
        assert!(copier.next(TICK, false, 1).is_none());
        drop(tile);
        assert!(copier.next(TICK, false, 1).is_some());
    }

    #[test]
    fn a_piece_is_not_read_once_for_each_machine_that_wants_its_tiles() {
        let (mut copier, mut reads) = (Copier::default(), Vec::new());
        for tile in 0..100 {
            copier.order_tiles(manifest(1, 10).state[0].piece.id, vec![tile], &tile.to_string().into());
            reads.extend(copier.next(TICK, false, 1));
        }
        copier.note_tiles_read(None);
        reads.extend(copier.next(TICK, false, 1));
        let tiles = |task| if let Task::ReadTiles { tiles, .. } = task { tiles.len() } else { 0 };
        assert_eq!(Vec::from_iter(reads.into_iter().map(tiles)), [1, 1, 1, 1, 96]);
    }

    #[test]
    fn nothing_more_is_read_while_much_has_yet_to_be_sent() {
        let (mut copier, mut piece) = (Copier::default(), Parcel::from(vec![0; MOST_UNSENT_BYTES + 1]));
        (0..2).for_each(|_| copier.order(manifest(1, 0).scenario.id, "b".into()));
        assert!(copier.next(Duration::ZERO, false, 1).is_some());
        copier.note_read(&mut piece);
        assert!((1..9).all(|second| copier.next(Duration::from_secs(second), false, 1).is_none()));
        drop(piece);
        assert!(copier.next(Duration::from_secs(9), false, 1).is_some());
    }
}
