# Python gave no classes for results beside their import

**Who found it.** Independent testing of the clients.

**How it showed.** `classes()` was empty for a run with cars and trucks.

**The cause.** A label that was in place already was never listed, and Python took an unlisted one for none.

**The fix.** Such a label's checksum is listed, though its name is not claimed. For earlier folders Python goes by the summary's totals.

**The test.** `test_each_class_has_its_own_results`, in `python/tests/test_classes.py`.

**The cost.** None.
