# Refusals were kept for ever

The refusal of a bad scenario quoted the whole value, here 20 MiB. It was logged twice, and stayed among the coordinator's notes on the run.

A message now quotes 200 characters of a value, a key or an override, and the reason for refusing a scenario has at most 1,000. The notes on a run that
never came into the record are dropped with its job. The test is `a_refusal_quotes_little`.

**Tried against it.** A file's name, a model's name, an override, an override's key and a file's key, each of 500 KB, gave refusals of about 1,000
characters at most, and all the logs had 11 KB. The JSON decoder [quoted a whole string](misplaced-string-escapes-the-budget.md) before that was cut,
which is mended.
