//! A bar on a terminal, and plain lines anywhere else. Both go to standard error.

use std::collections::VecDeque;
use std::fmt::Display;
use std::io::{IsTerminal, Write, stderr};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use indicatif::{ProgressBar, ProgressStyle};
use tidewarp_api::Overview;
use tidewarp_model::{ModelSpec, Time, format_clock};

use crate::outlook::{Shown, shown};

const BAR_INTERVAL: Duration = Duration::from_millis(100);
const LINE_INTERVAL: Duration = Duration::from_secs(2);
/// The same for one of a chain's many runs, whose lines would otherwise bury those of the command.
const BRIEF_LINE_INTERVAL: Duration = Duration::from_secs(15);
/// Rates are taken over this long, since the pace changes through a run.
const RATE_SPAN: Duration = Duration::from_secs(5);
const BAR_STEPS: u64 = 1000;

/// Of runs that go on side by side, one speaks for all.
static HAS_SPEAKER: AtomicBool = AtomicBool::new(false);
static RUNS: AtomicUsize = AtomicUsize::new(0);

#[derive(Clone, Copy)]
pub struct Sample {
    pub gvt: Time,
    pub committed: u64,
    /// The share of executed events that were not undone.
    pub efficiency: f64,
}

impl Sample {
    pub fn of(overview: &Overview) -> Self {
        let counters = &overview.statistics.counters;
        let efficiency = 1.0 - counters.events_undone as f64 / counters.events_executed.max(1) as f64;
        Self { gvt: overview.gvt, committed: overview.events_committed, efficiency }
    }
}

pub struct Progress {
    spec: ModelSpec,
    bar: Option<ProgressBar>,
    recent: VecDeque<(Instant, Sample)>,
    is_brief: bool,
    speaks: bool,
    last_line: Instant,
}

impl Progress {
    pub fn new(spec: &ModelSpec) -> Self {
        RUNS.fetch_add(1, Ordering::Relaxed);
        Self {
            spec: spec.clone(),
            bar: None,
            speaks: false,
            recent: VecDeque::new(),
            is_brief: false,
            last_line: Instant::now(),
        }
    }

    /// For a run of a chain, which shows the command's outlook in place of its own.
    pub fn brief(spec: &ModelSpec) -> Self {
        let mut progress = Self::new(spec);
        progress.is_brief = true;
        progress
    }

    /// Cheap enough to call thousands of times a second.
    pub fn show(&mut self, sample: Sample) {
        let now = Instant::now();
        if self.recent.back().is_some_and(|(at, _)| now - *at < BAR_INTERVAL) {
            return;
        }
        self.recent.push_back((now, sample));
        while self.recent.get(1).is_some_and(|(at, _)| now - *at > RATE_SPAN) {
            self.recent.pop_front();
        }
        if !self.speaks {
            if HAS_SPEAKER.swap(true, Ordering::Relaxed) {
                return;
            }
            let style =
                ProgressStyle::with_template("{wide_bar:.cyan/blue} {msg}").expect("the template is sound");
            self.bar = stderr().is_terminal().then(|| ProgressBar::new(BAR_STEPS).with_style(style));
            (self.speaks, self.last_line) = (true, now);
        }
        let (share, line) = (share_done(&self.spec, sample.gvt), self.line(now, sample));
        if let Some(bar) = &self.bar {
            bar.set_message(line);
            bar.set_position((share * BAR_STEPS as f64) as u64);
        } else if now - self.last_line >= if self.is_brief { BRIEF_LINE_INTERVAL } else { LINE_INTERVAL } {
            self.last_line = now;
            note(line);
        }
    }

    fn line(&self, now: Instant, sample: Sample) -> String {
        if self.is_brief
            && let Shown { outlook: Some(outlook), run: Some([name, _]) } = &*shown()
        {
            if RUNS.load(Ordering::Relaxed) > 1 {
                return outlook.to_string();
            }
            return format!("{outlook}; {name} is at {:.0}%", 100.0 * share_done(&self.spec, sample.gvt));
        }
        let (then, earlier) = self.recent[0];
        let seconds = (now - then).as_secs_f64().max(1e-3);
        let share = share_done(&self.spec, sample.gvt);
        let share_a_second = (share - share_done(&self.spec, earlier.gvt)) / seconds;
        let left = Some((1.0 - share) / share_a_second).filter(|left| (0.0..1e7).contains(left));
        format!(
            "{} {:3.0}%  {:>6} events/s  efficiency {:3.0}%  {} left",
            self.spec.format_time(sample.gvt),
            100.0 * share,
            short(sample.committed.saturating_sub(earlier.committed) as f64 / seconds),
            100.0 * sample.efficiency,
            left.map_or("?".into(), |seconds| format_clock((seconds * 1000.0) as u64)),
        )
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        if let Some(bar) = &self.bar {
            bar.finish_and_clear();
        }
        HAS_SPEAKER.fetch_and(!self.speaks, Ordering::Relaxed);
        RUNS.fetch_sub(1, Ordering::Relaxed);
    }
}

/// Prints a line, over the bar if there is one. Unlike `eprintln!`, it survives a terminal that has gone away.
pub fn note(text: impl Display) {
    let erase_line = if stderr().is_terminal() { "\r\x1b[K" } else { "" };
    stderr().write_all(format!("{erase_line}{text}\n").as_bytes()).ok();
}

pub fn share_done(spec: &ModelSpec, gvt: Time) -> f64 {
    (gvt.saturating_sub(spec.start) as f64 / spec.end.saturating_sub(spec.start).max(1) as f64).min(1.0)
}

/// A number to three digits, such as `12.3M`.
pub fn short(number: f64) -> String {
    let (unit, suffix) = [(1e9, "G"), (1e6, "M"), (1e3, "k")]
        .into_iter()
        .find(|&(unit, _)| number >= unit)
        .unwrap_or((1.0, ""));
    let decimals = if unit == 1.0 { 0 } else { 2_usize.saturating_sub((number / unit).log10() as usize) };
    format!("{:.decimals$}{suffix}", number / unit)
}

/// Prints a command's answer. A reader that has seen enough, such as `head`, is no failure.
pub fn say(text: impl std::fmt::Display) -> anyhow::Result<()> {
    match std::io::Write::write_fmt(&mut std::io::stdout(), format_args!("{text}\n")) {
        Err(error) if error.kind() == std::io::ErrorKind::BrokenPipe => Ok(()),
        written => Ok(written?),
    }
}
