//! Divides a cut's rows into whole parts and a tail, and chooses the machine that is to make each.

use tidewarp_checkpoint::{Manifest, Part};
use tidewarp_rows::{BlockIndex, PartSizes, Slice};

use crate::tree::Tree;
use crate::{PartOrder, Product};

/// A prime, which spreads consecutive turns over the copysets.
const STRIDE: usize = 7919;

/// The orders that save each table's new rows, in the order of the rows. Fails if no member holds a tail.
pub fn plan(
    last: &Manifest,
    new_rows: &[BlockIndex],
    is_final: bool,
    tree: &Tree,
) -> Result<Vec<PartOrder>, String> {
    let (mut orders, turns_taken) = (Vec::new(), last.parts.iter().map(Vec::len).sum::<usize>());
    for (table, new_rows) in new_rows.iter().enumerate() {
        let mut tail = last.tails[table].as_ref();
        for (product, slice) in divide(last, table, new_rows, is_final) {
            // The tail is read where it lies, so it never waits for a transfer.
            let (turn, tail) = (turns_taken + orders.len(), tail.take());
            let maker = tail.map_or(Ok(turn * STRIDE % tree.members.len()), |tail| holder(tail, tree))?;
            let tail = tail.map(|tail| tail.piece.id);
            orders.push(PartOrder { table: table as u32, tail, slice, product, maker: maker as u32 });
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

fn holder(tail: &Part, tree: &Tree) -> Result<usize, String> {
    let rank = tail.piece.holders.iter().find_map(|holder| tree.rank(holder));
    rank.ok_or_else(|| format!("no member holds {}", tail.piece.id))
}
