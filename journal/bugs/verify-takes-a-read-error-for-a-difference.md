# `verify` took a read error for a difference

A part that could not be read, or was of a later version, gave exit code 4, though its rows may be right. Every failure of the
comparison had that code.

A read error now gives 1, and an unknown version 2. The tests are `verify_does_not_take_a_read_error_for_a_difference` and
`verify_checks_the_count_of_rows_and_refuses_a_later_part`.

**Tried against it.** A part that was cut short, emptied or removed still gave 4, and a folder in its place gave 1.
