# The currency went into `quantities.csv` as a formula

**Who found it.** Independent testing of a planning office's work.

**How it showed.** With `currency = "=1+1"`, the column `unit` began with `=`.

**The cause.** That column alone was not guarded.

**The fix.** It gets the apostrophe, which Python takes off.

**The test.** `test_a_currency_stays_text`.

**The cost.** None.
