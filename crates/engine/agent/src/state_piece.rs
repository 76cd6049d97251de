//! A machine's state as a piece: [`STATE`]'s packing of a list of tiles, each with its bytes. It is made and read without
//! being in memory whole.

use std::error::Error;
use std::io::{self, BufRead, Read};

use tidewarp_checkpoint::{Parcel, Spool};
use tidewarp_format::STATE;
use tidewarp_model::TileId;

pub fn pack(tiles: Vec<(TileId, Parcel)>) -> Parcel {
    let start = STATE.pack(&tiles.len()).into();
    let tiles = tiles
        .into_iter()
        .flat_map(|(tile, state)| [tidewarp_messages::encode(&(tile, state.len())).into(), state]);
    [start].into_iter().chain(tiles).collect()
}

pub fn pick(
    piece: &mut dyn BufRead,
    is_wanted: impl Fn(TileId) -> bool,
    spool: &dyn Spool,
) -> Result<Vec<(TileId, Parcel)>, Box<dyn Error>> {
    STATE.read_header(&mut *piece)?;
    let mut wanted = Vec::new();
    for _ in 0..number(piece)? {
        let (tile, length) = (number(piece)?.try_into()?, number(piece)?);
        if is_wanted(tile) {
            wanted.push((tile, spool.take_in(piece, length)?));
        } else if io::copy(&mut piece.take(length as u64), &mut io::sink())? < length as u64 {
            return Err(STATE.undecodable("it ends too soon").into());
        }
    }
    Ok(wanted)
}

fn number(piece: &mut dyn BufRead) -> Result<usize, Box<dyn Error>> {
    Ok(postcard::from_io((piece, &mut [])).map_err(|error| STATE.undecodable(error))?.0)
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use tidewarp_checkpoint::{PORTION_BYTES, Unbounded};

    use super::*;

    #[test]
    fn it_is_the_format_that_earlier_builds_saved() {
        let tiles = [(3, 0), (200, 2 * PORTION_BYTES + 1), (70_000, 130), (1, 5)]
            .map(|(tile, length): (TileId, _)| (tile, Bytes::from_iter((0..length).map(|it| it as u8))));
        let saved = STATE.pack(&tiles[..].to_vec());
        assert!(
            pack(tiles.clone().map(|(tile, state)| (tile, state.into())).into()).into_bytes().unwrap()
                == saved
        );
        let picked = pick(&mut &saved[..], |tile| tile < 1000, &Unbounded).unwrap();
        let picked = picked.into_iter().map(|(tile, state)| (tile, state.into_bytes().unwrap()));
        assert!(picked.eq(tiles.into_iter().filter(|&(tile, _)| tile < 1000)));
        for is_wanted in [true, false] {
            assert!(pick(&mut &saved[..saved.len() - 1], |_| is_wanted, &Unbounded).is_err());
        }
    }
}
