# A dripping upload shut out the others

An upload that announced 128 MiB was given all the room at once, and kept it by sending a byte every 5 s. Every other large submission got 503.

A body now takes room as it comes. It may grow only while all the rest of it would fit, so large uploads cannot jam each other. One that is too slow gets 408, and sooner
if another waits for its room.

The tests are `an_upload_that_is_only_announced_takes_no_room` and `slow_uploads_keep_nobody_out`. The cost is that an upload needs 1.6 KiB a second, and 64 KiB while it is in the way.

**Tried against it.** Others were served at once beside a burst of 65 MiB that went on as a drip, announced or chunked, and beside a hundred small
drips. But a burst that went on at 100 KiB a second [kept them all out](quick-enough-upload-shuts-out-others.md), which is mended.
