# A toll in an unnamed currency is weighed as dollars

**Who found it.** The developers, who had listed it as a known issue.

**How it showed.** A toll of 50 yen sent every driver a quarter of an hour round.

**The cause, as it was.** An hour was worth 20 in any currency that no file named.

**The fix.** If the middle toll of every class is over 15, the import or the project is refused until `--vot` or the currency is given. That also catches tolls in cents. A smaller toll in a weak currency still passes, as a listed guess.

**The test.** `a_large_toll_in_no_named_currency_needs_a_value_of_time` in `crates/models/traffic/import/tests/import/checks.rs`.

**The cost.** A network whose usual toll really is over 15 dollars must name its currency.
