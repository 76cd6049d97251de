# Readers of a trace escaped the budget

Stalled readers of `/trace` each held a copy of it. Only rows and pieces were counted, because each handler had to count its own answer.

Every answer is now counted in one place, `crates/cluster/node/src/http/answering.rs`. Traces, timelines and tile maps wait for room and are made one at a time. Any other large answer that
finds the room full is dropped, and made again when there is some.

The tests are `stalled_readers_of_any_answer_stay_within_the_budget` and `a_stalled_reader_of_a_view_is_cut_when_its_room_is_needed`.

**Tried against it.** By reading only: every route behind the token passes the one place that counts, and so do answers that are passed on from the
coordinator. What the coordinator keeps for those answers [was not counted](notes-escape-the-budget.md), and now is.
