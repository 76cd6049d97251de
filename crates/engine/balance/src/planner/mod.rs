//! Which tiles to move. Load is shared between machines first, by `diffusion` or `walls`, and then between the
//! workers of each. All of them work on one `Draft`.

pub mod diffusion;
pub mod draft;
pub mod links;
pub mod memory;
mod transfer;
pub mod walls;
pub mod workers;
