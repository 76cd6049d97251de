# The black-box judge blamed a slow answer

On an overloaded machine the judge now and then failed a correct history of `idle-workers`. A status was asked for while the run was
being resumed, so it could rightly say "stopped", and it arrived just after another client had seen the run going.

The judge dated that stop by the answer's end, and so took it for a second stop that no `resume` had lifted. It now dates it by the
request, since an answer may have been true at any moment in between. A stop that was asked about after the resumption still binds.

`test_a_slow_answer_shows_a_stop_only_from_when_it_was_asked_for` has both histories, and its correct one failed before. It cost nothing.

**Tried against it.** By reading only. A second reader [found it as strict as a client can be](../replaced-tests.md#changed-with-the-fixes-of-listed-bugs), and that
its test has a history on each side of the rule.
