# A model that ended before its start stopped other runs

A cluster took a model whose start was after its end. The healthy run beside it then failed again and again, and stopped. A model with an end of `u64::MAX` hung.

Nothing checked a model's spec. Its manifest then failed validation at every agent, and an agent took an invalid message for a broken link, which ends the epoch of every run.

`ModelSpec::check` now refuses such a span, and also no LPs, impossible tiles and two tables of one name. It is called wherever a scenario becomes a model, so commands exit with 2 and agents refuse
the submission, and by the sequential engine itself. An invalid message now ends only the epoch that it names.

The tests are `a_span_that_no_engine_could_run_is_refused_by_commands_and_by_agents` and `an_invalid_message_troubles_only_its_own_epoch`.

**Tried against it.** In local runs only: an end one tick before the start exits with 2, an empty span finishes, and a span that ends at 2^63 - 1 runs until the model's own failure stops it. Nothing was found.
