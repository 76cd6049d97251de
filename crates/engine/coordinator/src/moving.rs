//! When the moves of a plan go out.
//!
//! Nobody is held for a move, so the run goes on without the tiles that are in transit, and some of that work is undone. That
//! is little for a few tiles, which soon land. So a large plan goes in *waves*, each when the last has landed.

use tidewarp_balance::Move;
use tidewarp_model::WorkerId;

/// In a wave a worker gives and takes at most one in this many of the mean worker's tiles.
const WAVES_FOR_ALL_TILES: usize = 8;
/// Or this many, if the whole plan is no more than one such wave.
const TILES_IN_A_SMALL_WAVE: usize = 5;

#[derive(Default)]
pub struct Moving {
    waiting: Vec<Move>,
    planned: usize,
    has_begun: bool,
}

impl Moving {
    pub fn new(moves: Vec<Move>) -> Self {
        Self { planned: moves.len(), waiting: moves, has_begun: false }
    }

    pub fn is_idle(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn take_wave(&mut self, owners: &[WorkerId], workers: u32, is_everyone_home: bool) -> Vec<Move> {
        if self.is_idle() || (std::mem::replace(&mut self.has_begun, true) && !is_everyone_home) {
            return Vec::new();
        }
        let is_small = self.planned * WAVES_FOR_ALL_TILES <= owners.len();
        let most = owners.len().div_ceil(workers as usize * WAVES_FOR_ALL_TILES);
        let most = if is_small { most.max(TILES_IN_A_SMALL_WAVE) } else { most };
        let (mut given, mut taken) = (vec![0; workers as usize], vec![0; workers as usize]);
        let has_room = |shift: &mut Move| {
            let (given, taken) =
                (&mut given[owners[shift.tile as usize] as usize], &mut taken[shift.to as usize]);
            let has_room = *given < most && *taken < most;
            (*given, *taken) = (*given + usize::from(has_room), *taken + usize::from(has_room));
            has_room
        };
        self.waiting.extract_if(.., has_room).collect()
    }

    pub fn take_all(&mut self) -> Vec<Move> {
        std::mem::take(&mut self.waiting)
    }
}
