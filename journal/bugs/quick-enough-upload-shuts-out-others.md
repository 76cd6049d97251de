# An upload that was just quick enough shut out the others

An upload announced 128 MiB, sent 65 at once, and went on at 100 KiB a second. Submissions of 1 MiB got 503 meanwhile, and it would have lasted ten
minutes. Its room had doubled to all that there was.

Room is now taken in steps of at most 256 KiB. So a submission waits only for an upload that has less than that submission's own size still to bring.
The test is `an_upload_that_is_just_quick_enough_keeps_only_the_room_that_it_has_filled`. The fix cost nothing.

**Tried against it.** Six honest uploads of 25 MB at once, which is more than the room, were all accepted within 3 s by clients that retry after
503. By reading, the smaller steps cannot jam uploads that announce their size, since each grows only if all its rest would fit.
