# The report missed the queue for a trip's first link

**How it showed.** A link that cost its trips 599 vehicle-hours was listed with 11, below one with 56.

**Cause.** Trips wait for their first link off the road, so the wait is in `trips` and not in `link_stats`. Neither table says
which link a trip began on, and their columns are pinned by the main job's digests.

**Fix.** The list says that it leaves these waits out, and how many hours they are if every trip finished. For an imported network
a second list, "Worst origins", ranks the places whose trips lost most. The hours are still not charged to the link itself, since
the tables allow only an estimate of that.

**Test.** `the_report_shows_where_trips_queue_at_their_origin`, in `crates/cli/tests/end_to_end/study_figures.rs`.

**Cost.** The report reads one more column of `trips`.

**Tried against it.** The hours were still missing from the link. They are now charged to it exactly wherever they are recorded: in
every study's report, and in that of a run with `output.delays` (`recorded_waits_at_an_origin_are_charged_to_their_link`). A plain run
and a comparison still left them out.

So `import` now writes `output.delays = true` into its scenario, and that test covers both. It costs such runs two or three more tables,
and so another digest. On Lima, Anaheim and Chicago the tables grew by 8% at most, and no run was measurably slower. Whoever adds keys
of `[output]` to that file must put them in the section that is there. A network that was imported earlier needs the key set by hand.

The imported scenario was then run with and without `delays`, with other tables and none, with another bin, an early end and a shut road. Workers and the
sequential engine agreed each time. The key changed neither `trips` nor `link_stats`, nor the figures of a study or a comparison, and `--against` took a run without it.

The synthetic city's runs [are a case of their own](city-report-leaves-out-origin-waits.md).
