# A plain `resume` took back a priority that was set over HTTP

**Who found it.** Independent checking of clients' records against the promises.

**How it showed.** An operator made a run urgent. Its owner gave `tidewarp resume DIR` with no options, and it was normal again.

**The cause.** The client sent every setting in its folder but the copies, whether or not the user had given it.

**The fix.** It sends only the options that were given, to a cluster and to local agents alike. [The design](../named-settings.md).

**The test.** `test_resume_leaves_the_settings_that_it_is_not_given_though_its_folder_has_others` in `testing/operations/test_orders.py`.

**The cost.** An option of a `resume` that never reached the agents must be given again, and an edit of the settings in `run.json` has no effect on a run that exists.
