# A finished folder recorded a `--cluster` that lacked its run

**Who found it.** Independent testing of the operator's tools.

**How it showed.** `resume DIR --cluster WRONG` succeeded in silence, and the folder forgot its own cluster.

**The cause.** The request was saved before any agent was asked, and a 404 passed for success.

**The fix.** It is saved only once the cluster has shown that it knows the run. Otherwise the command warns.

**The test.** `test_a_finished_folder_records_no_cluster_that_lacks_its_run` in `testing/operations/test_orders.py`.

**The cost.** A finished folder cannot be given the URLs of a cluster that is out of reach.
