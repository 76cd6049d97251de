//! Prints the true gap of a small study's routes.
//!
//!     true_gap SCENARIO END [SWEEPS] < ROUTES
//!
//! With `SWEEPS` it prints vehicle-hours instead: those of the routes, and those after each sweep in which every driver,
//! in the order of departure, takes the route that is really fastest. That takes minutes.
//!
//! Each line has a trip's number, origin, departure and links, in the order of a study's `routes/`. `benchmarks/verdicts/tangles.py` uses it.

mod oracle;

use anyhow::{Context, Result};
use oracle::Day;

fn main() -> Result<()> {
    let argument =
        |index| std::env::args().nth(index).context("usage: true_gap SCENARIO END [SWEEPS] < ROUTES");
    let numbers = |line: &str| line.split(' ').map(str::parse).collect();
    let trips: Vec<Vec<u64>> =
        std::io::read_to_string(std::io::stdin())?.lines().map(numbers).collect::<Result<_, _>>()?;
    let mut day = Day::new(argument(1)?.as_ref(), &argument(2)?, &trips)?;
    let Ok(sweeps) = argument(3) else { return day.true_gap().map(|gap| println!("{gap}")) };
    println!("{}", hours(&day)?);
    for _ in 0..sweeps.parse()? {
        sweep(&mut day)?;
        println!("{}", hours(&day)?);
    }
    Ok(())
}

fn hours(day: &Day) -> Result<f64> {
    let arrivals = day.arrivals()?;
    Ok(day.plans.iter().map(|[_, _, trip, depart, ..]| arrivals[trip] - depart).sum::<u64>() as f64 / 3.6e6)
}

fn sweep(day: &mut Day) -> Result<()> {
    let (mut places, mut arrivals) = (Vec::from_iter(0..day.plans.len()), day.arrivals()?);
    places.sort_by_key(|&place| day.plans[place][3]);
    for place in places {
        let (_, best) = day.best_plan(place, arrivals[&day.plans[place][2]])?;
        if std::mem::replace(&mut day.plans[place], best) != best {
            arrivals = day.arrivals()?;
        }
    }
    Ok(())
}
