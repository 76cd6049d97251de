# `/health` told a stranger another cluster's id

**Who found it.** Independent testing under stress and misuse.

**How it showed.** With no token, `GET /health` said whose record was in the way.

**The cause.** It gave the same reason as the requests that need a token.

**The fix.** The reason is given only with a token.

**The test.** `test_health_says_what_is_in_the_way_only_to_those_with_a_token` in `testing/operations/test_etcd.py`.

**The cost.** None.
