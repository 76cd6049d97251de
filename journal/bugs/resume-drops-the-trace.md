# `resume` dropped `--trace`

By reading: `resume` keeps every option that is left out, but it turned tracing off, and left the stopped run's `trace.json`
beside the finished results. It now keeps that option too. The test is `resume_keeps_tracing`.

**Tried against it.** A sequential run [dropped it too](sequential-run-drops-options.md), with four other options.
