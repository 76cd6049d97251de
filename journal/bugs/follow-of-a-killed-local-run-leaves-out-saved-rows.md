# `follow` left out a killed local run's last rows

**Who found it.** Independent testing of the clients.

**How it showed.** It printed none of 16,646 saved rows, and did not say so.

**The cause.** Only an orderly stop writes a tail, and no reader looked in `machines/`.

**The fix.** `follow` reads on from there. `status`, `report` and Python name the file that the folder lacks.

**The test.** `after_drawn_commands_kills_and_damage`, in `crates/cli/tests/end_to_end/agreeing_readers.rs`.

**The cost.** Python starts the program for each table of a folder that has no summary.
