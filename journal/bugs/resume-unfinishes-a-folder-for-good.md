# A part that was away left a folder stopped for good

With the data folders deleted and one part away, `resume` made the summary stopped, with nothing missing. It never looked at the
parts again, since it did so only for a finished summary.

It now does so for any summary that describes the whole run, and keeps that summary in `.earlier-summary.json` while it works. A
stopped summary's `missing` is worked out from the folder each time. The test is
`a_folder_is_finished_again_once_its_part_is_back`.

**Tried against it.** A finished study's `runs/` was moved away for one `resume`. The study was then stopped, and finished again
once that was back.
