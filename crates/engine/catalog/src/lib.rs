//! The catalog: one small [`Item`] for each run and each guest that a cluster has ever had. Manifests hold facts, and it holds decisions.
//!
//! Every agent keeps a copy, in memory and on its disk. These invariants make that safe:
//!
//! 1. **Fenced.** Only the coordinator changes an item, and a change spreads only once the register holds it. So a
//!    coordinator that has been replaced decides nothing.
//! 2. **Ordered.** Each change has a [`Stamp`], later than any that its coordinator knew of.
//! 3. **Convergent.** [`Item::merge`] is commutative, associative and idempotent. So copies may be compared in any
//!    order, an old disk loses to any later one, and nothing undoes a deletion.
//! 4. **Vouched for.** A copy answers clients only from a [`Position`], which it earns by matching the coordinator's.

mod decisions;
mod deletion;
mod entry;
mod exchange;
pub mod files;
mod guest;
mod item;
mod line;
mod old_cancels;
mod table;
mod ticket;

pub use decisions::{Decisions, MOST_COMMANDS};
pub use deletion::{Grounds, Witness};
pub use entry::{Detail, Entry, Retention, SavedSettings, Stamp, Standing, Turn};
pub use exchange::{Comparison, News, Position, Replica, Report};
pub use guest::Guest;
pub use item::Item;
pub use line::{Class, Line};
pub use table::{Catalog, Place};
pub use ticket::{CommandId, Date, Heads, Ticket};
