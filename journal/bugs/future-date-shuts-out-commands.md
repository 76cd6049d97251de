# A resumption that was dated in the future shut out every later command

**How it showed.** A resumption with settings had one digit too many in its `?after=`. It was carried out, and a cancel that followed was refused as overtaken.

**The cause.** Such a resumption [overtakes all that is dated earlier](late-resumption-undoes-settings.md), and its date was taken on trust.

**The fix.** The date counts as no later than the record's own revision.

**The test.** `a_resumption_that_is_dated_in_the_future_shuts_out_no_later_command` in `crates/cli/tests/cluster/api.rs`.

**The cost.** None.

**Tried against it.** By reading only. A cancel in the future is entered at the record's own revision, and a future date under another record
shuts out no fresh command. A late copy of a command with such a date counts as new, so it can still undo a later one.
