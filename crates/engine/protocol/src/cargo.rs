//! What is large in the things that pass through an agent: state, rows and pieces. The agent never holds them whole.

use std::io;

use serde::{Deserialize, Serialize};
use tidewarp_checkpoint::Parcel;
use tidewarp_rows::{Block, BlockSpan, Slice};

use crate::{Assignment, Message, Notice, ToAgent, ToCoordinator, WorkerCut};

/// Lets a process send and receive a value's parcels a portion at a time, apart from the rest of it.
pub trait Cargo {
    /// Their number and order do not depend on what they hold.
    fn parcels(&mut self) -> Vec<&mut Parcel>;
}

impl Cargo for Message {
    fn parcels(&mut self) -> Vec<&mut Parcel> {
        match self {
            Self::ToAgent { body: ToAgent::Keep { bytes, .. } | ToAgent::Spread { bytes, .. }, .. } => {
                vec![bytes]
            }
            Self::ToAgent { body: ToAgent::Tiles(tiles), .. } => {
                tiles.iter_mut().map(|(_, state)| state).collect()
            }
            Self::ToAgent { body: ToAgent::Rows { slices }, .. } => {
                slices.iter_mut().flat_map(|(_, sources)| sources).map(|blocks| &mut blocks.bytes).collect()
            }
            Self::ToCoordinator { body: ToCoordinator::Scenario(_, bytes), .. } => vec![bytes],
            _ => Vec::new(),
        }
    }
}

impl Cargo for Notice {
    fn parcels(&mut self) -> Vec<&mut Parcel> {
        let (tiles, rows) = match self {
            Self::Cut(WorkerCut { tiles, rows, .. }) => (&mut tiles[..], rows),
            Self::Rows(rows) => (&mut [][..], rows),
            _ => return Vec::new(),
        };
        let states = tiles.iter_mut().map(|(_, state)| state);
        states.chain(rows.iter_mut().map(|blocks| &mut blocks.bytes)).collect()
    }
}

impl Cargo for Assignment {
    fn parcels(&mut self) -> Vec<&mut Parcel> {
        self.saved_tiles.iter_mut().flatten().collect()
    }
}

/// One worker's blocks of one table, in order.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Blocks {
    spans: Vec<BlockSpan>,
    lengths: Vec<u32>,
    bytes: Parcel,
}

impl Blocks {
    pub fn spans(&self) -> &[BlockSpan] {
        &self.spans
    }

    pub(crate) fn append(&mut self, later: Self) {
        self.spans.extend(later.spans);
        self.lengths.extend(later.lengths);
        self.bytes.append(later.bytes);
    }

    /// Takes them into memory. Any that lack some of their bytes will be found damaged.
    pub fn open(self) -> io::Result<Vec<Block>> {
        let mut rest = self.bytes.into_bytes()?;
        let block =
            |(span, length): (_, u32)| Block { span, bytes: rest.split_to(rest.len().min(length as usize)) };
        Ok(self.spans.into_iter().zip(self.lengths).map(block).collect())
    }
}

impl From<Vec<Block>> for Blocks {
    fn from(blocks: Vec<Block>) -> Self {
        Self {
            spans: blocks.iter().map(|block| block.span).collect(),
            lengths: blocks.iter().map(|block| block.bytes.len() as u32).collect(),
            bytes: blocks.into_iter().map(|block| Parcel::from(block.bytes)).collect(),
        }
    }
}

/// Shares blocks out among slices.
pub(crate) struct Divider<'a> {
    blocks: &'a Blocks,
    /// Where each begins, and where the last ends.
    borders: Vec<usize>,
}

impl<'a> Divider<'a> {
    pub fn new(blocks: &'a Blocks) -> Self {
        let mut borders = vec![0];
        blocks.lengths.iter().for_each(|&length| borders.push(borders[borders.len() - 1] + length as usize));
        Self { blocks, borders }
    }

    /// See [`Slice::blocks_of`].
    pub fn blocks_of(&self, slice: &Slice) -> Blocks {
        let Blocks { spans, lengths, bytes } = self.blocks;
        let wanted = slice.places_among(spans);
        let Some(lengths) = lengths.get(wanted.clone()) else { return Blocks::default() };
        let bytes = bytes.slice(self.borders[wanted.start]..self.borders[wanted.end]);
        Blocks { spans: spans[wanted].into(), lengths: lengths.into(), bytes }
    }
}
