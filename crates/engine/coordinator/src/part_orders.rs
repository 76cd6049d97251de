//! Divides a cut's rows into whole parts and a tail, and chooses the machine that is to make each.

use tidewarp_checkpoint::{Manifest, Part};
use tidewarp_messages::{PartOrder, Product, Tree};
use tidewarp_rows::{BlockIndex, PartSizes, Slice};

/// One machine in this many makes no parts.
const SPARED: usize = 4;
/// Every head needs a connection to every maker, so in a larger run the same ones take turns.
const MOST_MAKERS: usize = 128;

/// The orders that save each table's new rows, in the order of the rows. Fails if no member holds a tail.
///
/// `by_promptness` has every rank, in the order in which they answered the cut. The last ones are slow or busy, so both the
/// run and the checkpoint would wait for any part that they made.
pub fn plan(
    last: &Manifest,
    new_rows: &[BlockIndex],
    is_final: bool,
    tree: &Tree,
    by_promptness: &[usize],
) -> Result<Vec<PartOrder>, String> {
    let heads = Vec::from_iter(tree.computers());
    let stride = heads.len().div_ceil(MOST_MAKERS);
    let is_maker = |rank: &usize| {
        heads.binary_search(rank).is_ok_and(|at| at % stride == last.run().0 as usize % stride)
    };
    let mut makers = Vec::from_iter(by_promptness.iter().copied().filter(is_maker));
    makers.truncate(makers.len() - makers.len() / SPARED);
    let tails =
        last.tails.iter().map(|tail| tail.as_ref().map(|tail| holder(tail, tree, by_promptness)).transpose());
    let holders = tails.collect::<Result<Vec<_>, _>>()?;
    // Turns go on from where the last checkpoint left off, so that the disks fill evenly. Those with a tail come last.
    let mut turns = makers.to_vec();
    turns.rotate_left(last.parts.iter().map(Vec::len).sum::<usize>() % makers.len());
    turns.sort_by_key(|&rank| holders.contains(&Some(rank)));
    let (mut orders, mut turns) = (Vec::new(), turns.into_iter().cycle());
    for (table, new_rows) in new_rows.iter().enumerate() {
        let (mut tail, mut holder) = (last.tails[table].as_ref().map(|tail| tail.piece.id), holders[table]);
        for (product, slice) in divide(last, table, new_rows, is_final) {
            // The tail is read where it lies, so it never waits for a transfer.
            let maker = holder.take().or_else(|| turns.next()).expect("the turns never end") as u32;
            orders.push(PartOrder { table: table as u32, tail: tail.take(), slice, product, maker });
        }
    }
    Ok(orders)
}

/// The saved tail is shorter than the next part, so all of it goes into the first product.
fn divide(last: &Manifest, table: usize, new_rows: &BlockIndex, is_final: bool) -> Vec<(Product, Slice)> {
    let waiting = last.tails[table].as_ref().map_or(0, |tail| tail.digest.rows);
    let total = waiting + new_rows.rows();
    if total == waiting && !is_final {
        return Vec::new();
    }
    let parts = PartSizes::of(&last.spec, &last.spec.tables[table]).positions_from(last.parts[table].len());
    let products = parts.take_while(|rows| rows.start < total).map(|rows| {
        let product = if rows.end <= total || is_final { Product::Part } else { Product::Tail };
        let [start, end] = [rows.start, rows.end.min(total)].map(|row| row.saturating_sub(waiting));
        (product, new_rows.slice(start..end))
    });
    products.collect()
}

fn holder(tail: &Part, tree: &Tree, by_promptness: &[usize]) -> Result<usize, String> {
    let rank = by_promptness.iter().copied().find(|&rank| tail.piece.holders.contains(&tree.members[rank]));
    rank.ok_or_else(|| format!("no member holds {}", tail.piece.id))
}
