# Commands panicked when their output was closed

`status`, `verify`, `runs` and `salvage` printed with `println!`, which panics if a reader such as `head` has gone. They now take
that for no failure, as `follow` does. The test is `a_reader_that_has_seen_enough_is_no_failure`.

**Tried against it.** Ten more command lines were run with both outputs closed. `example`, `import` and `credentials` still
panicked, and `completions` exited with 1. They are mended, and in the same test.
