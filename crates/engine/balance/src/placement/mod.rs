//! Where tiles and workers lie, and the patterns in which tiles can be dealt out.

pub mod columns;
pub mod grid;
pub mod layout;
pub mod topology;
pub mod torus;
