//! A chain that nobody watches: it ends by a deadline, and its exit code can say whether it settled.

use std::time::{Duration, Instant};

use chrono::{DateTime, Local, NaiveDateTime, NaiveTime, TimeDelta, TimeZone};
use tidewarp_results::Folder;
use tidewarp_run::exit::Exit;
use tidewarp_run::progress::{note, say};

use crate::{Chain, Commands, Models};

const REASON: &str = "the deadline came; `tidewarp resume` carries on";
/// The work stops this share of its time early, within these bounds, to save what it has and to write its report.
const MARGIN_SHARE: f64 = 0.1;
const MARGINS: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(120)];

/// The options of a command that may take all night.
#[derive(Clone, clap::Args)]
#[group(skip)]
pub struct Unattended {
    /// Ends by then, with a report of what is known: 06:00, 2027-03-01T06:00, or a duration such as 8h
    #[arg(long, value_name = "TIME", value_parser = deadline)]
    deadline: Option<Instant>,
    /// Exits with 5 unless the answer has settled
    #[arg(long)]
    require_settled: bool,
}

impl Unattended {
    pub(crate) fn first_given(&self) -> Option<&'static str> {
        self.deadline.map(|_| "deadline").or(self.require_settled.then_some("require-settled"))
    }

    /// Carries out a chain by [`Commands::resume_chain`], whether it is new or not.
    pub fn see_through<C: Commands>(&self, mut chain: Chain) -> anyhow::Result<()> {
        let (folder, models, has_report) =
            (Folder::clone(chain.folder()), &Models(chain.models().clone()), chain.has_report());
        let stop_at = self.deadline.map(|deadline| {
            let left = deadline.saturating_duration_since(Instant::now());
            deadline - left.mul_f64(MARGIN_SHARE).clamp(MARGINS[0], MARGINS[1]).min(left / 2)
        });
        stop_at.inspect(|&moment| chain.stop_at(moment, REASON));
        let is_due = || stop_at.is_some_and(|moment| moment <= Instant::now());
        match chain.take_options().and_then(|()| C::resume_chain(chain)) {
            Err(error) if is_due() && Exit::of(&error) == Some(Exit::Stopped) => {
                say(Chain::status_in(&folder, C::chain_status)?.0).ok();
                if has_report {
                    say(format_args!("  report     {}", C::report_chain(&folder, models)?.display())).ok();
                }
                if !C::chain_status(&folder)?.has_figures {
                    return Err(Exit::Stopped.because(
                        "the deadline came before there were any figures; `tidewarp resume` carries on",
                    ));
                }
                let cause =
                    Some(format!("{error:#}")).filter(|cause| cause != tidewarp_run::interrupt::REASON);
                cause.inspect(|cause| note(format_args!("warning: {cause}")));
            }
            outcome => outcome?,
        }
        if self.require_settled && Chain::status_in(&folder, C::chain_status)?.1["settled"] != true {
            return Err(Exit::Unsettled.because("the answer has not settled, and its report says why"));
        }
        Ok(())
    }
}

fn deadline(text: &str) -> Result<Instant, &'static str> {
    let left = match tidewarp_model::parse_duration(text).filter(|_| text.ends_with(char::is_alphabetic)) {
        Some(ms) => Some(Duration::from_millis(ms)),
        None => until(text, &Local::now())
            .ok_or("expected a time such as 06:00 or 2027-03-01T06:00, or a duration such as 8h")?
            .to_std()
            .ok(),
    };
    Instant::now()
        .checked_add(left.filter(|left| !left.is_zero()).ok_or("that has passed")?)
        .ok_or("that is too far off")
}

/// A time of day is the next such in the zone of `now`.
fn until<Zone: TimeZone>(text: &str, now: &DateTime<Zone>) -> Option<TimeDelta> {
    let text = text.replacen(' ', "T", 1);
    let formats = ["%Y-%m-%dT%H:%M", "%Y-%m-%dT%H:%M:%S%.f"];
    if let Some(moment) =
        formats.iter().find_map(|it| DateTime::parse_from_str(&text, &format!("{it}%#z")).ok())
    {
        return Some(moment.signed_duration_since(now));
    }
    // Where the clocks skip an hour or repeat one, early is on time.
    let from_now = |local: NaiveDateTime| {
        let mut readings = [local, local - TimeDelta::hours(1)].into_iter();
        Some(
            readings
                .find_map(|it| now.timezone().from_local_datetime(&it).earliest())?
                .signed_duration_since(now),
        )
    };
    match text.parse::<NaiveTime>() {
        Ok(time) => {
            let days = now.date_naive().iter_days().take(2);
            days.filter_map(|day| from_now(day.and_time(time))).find(|&left| left > TimeDelta::zero())
        }
        Err(_) => from_now(formats.iter().find_map(|it| NaiveDateTime::parse_from_str(&text, it).ok())?),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_of_day_is_the_next_in_the_local_zone() {
        let now = DateTime::parse_from_rfc3339("2027-03-01T22:00:00-06:00").unwrap();
        for (text, minutes) in [
            ("06:00", Some(480)),
            ("6:00", Some(480)),
            ("22:30:00", Some(30)),
            ("2027-03-02T06:00", Some(480)),
            ("2027-03-02 06:00:00.5", Some(480)),
            ("2027-03-02T06:00:00+00:00", Some(120)),
            ("2027-03-02T06:00Z", Some(120)),
            ("2027-03-01T21:00", Some(-60)),
            ("25:00", None),
            ("6", None),
        ] {
            assert_eq!(until(text, &now).map(|left| left.num_minutes()), minutes, "{text}");
        }
    }
}
