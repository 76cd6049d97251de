# A narrow segment shrank the signal's lanes

**Found by.** Independent testing of the importers.

**How it showed.** A stretch and a stop line that each pass 1,800 an hour passed 900 together.

**Cause.** The narrowest stretch's flow was taken for the stop line's saturation flow.

**Fix.** The rules keep the lanes at a link's end. A meter holds its lane groups together to the link's capacity.

**Test.** `a_narrow_segment_narrows_the_stop_line_only_if_it_reaches_it`, in `crates/models/traffic/import/tests/import/gmns_signals.rs`.

**Cost.** Edition 5, and version 10 of `network.bin`. Earlier imports must be made again. A metered approach books nobody ahead.
