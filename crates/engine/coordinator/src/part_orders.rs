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
    let mut makers = makers(tree, last.run().0 as usize, by_promptness);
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

/// A part lies on its maker's disk, so as many of each computer's agents make parts as the connections allow.
fn makers(tree: &Tree, draw: usize, by_promptness: &[usize]) -> Vec<usize> {
    let heads = Vec::from_iter(tree.computers());
    let (stride, each) = (heads.len().div_ceil(MOST_MAKERS), (MOST_MAKERS / heads.len()).max(1));
    let is_maker = |&rank: &usize| {
        let head = tree.heads[rank] as usize;
        rank - head < each && heads.binary_search(&head).is_ok_and(|at| at % stride == draw % stride)
    };
    by_promptness.iter().copied().filter(is_maker).collect()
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_sibling_makes_parts_unless_that_takes_too_many_connections() {
        let count = |computers: u32, siblings: u32| {
            let ranks = 0..computers * siblings;
            let tree = Tree::by_computer(
                ranks.clone().map(|it| it.to_string().into()).collect(),
                ranks.clone().map(|it| [it].into_iter().collect()).collect(),
                ranks.clone().map(|it| it - it % siblings).collect(),
            );
            makers(&tree, 0, &Vec::from_iter(ranks.map(|it| it as usize))).len()
        };
        assert_eq!([count(2, 6), count(30, 6), count(100, 6), count(600, 1)], [12, 120, 100, 120]);
    }
}
