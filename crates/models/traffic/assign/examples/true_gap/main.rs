//! Prints the true gap of a small study's routes.
//!
//!     true_gap SCENARIO END < ROUTES
//!
//! Each line has a trip's number, origin, departure and links, in the order of a study's `routes/`. `benchmarks/verdicts/tangles.py` uses it.

mod oracle;

use anyhow::{Context, Result};

fn main() -> Result<()> {
    let argument = |index| std::env::args().nth(index).context("usage: true_gap SCENARIO END < ROUTES");
    let numbers = |line: &str| line.split(' ').map(str::parse).collect();
    let trips: Vec<Vec<u64>> =
        std::io::read_to_string(std::io::stdin())?.lines().map(numbers).collect::<Result<_, _>>()?;
    println!("{}", oracle::true_gap(argument(1)?.as_ref(), &argument(2)?, &trips)?);
    Ok(())
}
