//! Which tiles to move. Load is shared between machines first, by `diffusion`, and then between the
//! workers of each. Many machines on a lattice form a `grid` instead. All of them work from one `Draft`.

pub mod diffusion;
pub mod draft;
pub mod grid;
pub mod links;
pub mod memory;
mod transfer;
pub mod workers;
