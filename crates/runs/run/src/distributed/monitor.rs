//! Shows a run's progress and incidents, and gathers its timeline. Nothing here can fail a run.

use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tidewarp_client::{Run, Watch};
use tidewarp_results::TimelineRow;
use tokio::time::sleep;

use crate::hold::Lookout;
use crate::progress::{Progress, Sample, note};

const INTERVAL: Duration = Duration::from_millis(250);

pub struct Monitor<'a> {
    run: &'a Run,
    watch: &'a Watch,
    timeline: Vec<TimelineRow>,
    /// How many rows the present coordinator has given.
    rows_received: usize,
}

impl<'a> Monitor<'a> {
    /// `timeline` holds the rows of earlier commands.
    pub fn new(run: &'a Run, watch: &'a Watch, timeline: Vec<TimelineRow>) -> Self {
        Self { run, watch, timeline, rows_received: 0 }
    }

    /// One of a chain's many runs is `brief`: it says little, and shows only the incidents after its start.
    pub async fn show_until_the_end(&mut self, is_brief: bool) {
        let watch = self.watch;
        tokio::select! {
            _ = watch.end() => {}
            _ = self.keep_showing(is_brief) => {}
        }
    }

    async fn keep_showing(&mut self, is_brief: bool) -> Infallible {
        let mut progress =
            if is_brief { Progress::brief } else { Progress::new }(&self.watch.manifest().spec);
        let (mut shown, mut hides_start) = (Vec::new(), is_brief);
        // The runs of a chain queue behind each other all the time.
        static WAS_QUEUED: AtomicBool = AtomicBool::new(false);
        if !(is_brief && WAS_QUEUED.load(Ordering::Relaxed))
            && self.run.status().await.is_ok_and(|status| status.state == "queued")
            && !(WAS_QUEUED.swap(true, Ordering::Relaxed) && is_brief)
        {
            note(format_args!("The run is queued behind others, and is safe on the cluster's disks."));
        }
        let mut lookout = Lookout::default();
        loop {
            lookout.see(self.watch.manifest().gvt);
            if let Ok(overview) = self.run.overview().await {
                for incident in overview
                    .incidents
                    .iter()
                    .skip(hides_start.into())
                    .filter(|&incident| !shown.contains(incident))
                {
                    note(format_args!("at {:.1} s: {}", incident.wall_ms as f64 / 1e3, incident.text));
                }
                progress.show(Sample::of(&overview));
                // A new coordinator's first incident is no start, but the loss of the old one.
                hides_start &= overview.incidents.is_empty();
                shown = overview.incidents;
            }
            self.extend_timeline().await;
            sleep(INTERVAL).await;
        }
    }

    pub async fn extend_timeline(&mut self) {
        // A new coordinator counts from 0 again, which shows in that the last row is no longer where it was.
        let overlap = self.rows_received.min(1);
        let Ok(rows) = self.run.timeline(self.rows_received - overlap).await else { return };
        let mut rows = rows.into_iter();
        if overlap > 0 && rows.next().as_ref() != self.timeline.last() {
            self.rows_received = 0;
        } else {
            self.rows_received += rows.len();
            self.timeline.extend(rows);
        }
    }

    pub fn into_timeline(mut self) -> Vec<TimelineRow> {
        // A command that attends to a run again may be given rows that an earlier one had.
        self.timeline.sort_by_key(|row| (row.epoch, row.wall_ms, row.worker));
        self.timeline.dedup();
        self.timeline
    }
}
