# A long string in the wrong place escaped the budget

A JSON submission with a string of 120 MiB where a number belongs took an agent to 1,607 MiB. The decoder's complaint quoted it whole, at six bytes
for each, and was copied before it was cut.

The shape of a body is now checked first without its long strings, and the same request takes the agent to 157 MiB. The test is
`a_long_string_in_the_wrong_place_is_not_quoted`. The cost is a second pass over such a body, and that the column in a complaint leaves out those
strings.

**Tried against it.** A string of 100 MiB stood for a setting, for the overrides and for the whole body. Each got 400, and the agent peaked at 164
MiB. Honest long strings full of quotes and backslashes, as text and as files, were accepted, and their runs finished.
