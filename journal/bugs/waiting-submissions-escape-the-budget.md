# Waiting submissions escaped the budget

Twenty submissions that waited for machines held 1.6 GiB after their clients had left. A body's room ended with its request, but the job kept the scenario.

The coordinator now counts the submissions that it has not saved, with their models, against a quarter of its budget. Refusing newcomers would let one
hopeless submission keep out all others for its whole patience, so those that wait for machines give way first. The commands that wait for jobs are limited in number too.

The test is `submissions_that_wait_for_machines_give_way_to_others`. The cost is that such a submission may get 503, and its patience begins again when it is repeated.

**Tried against it.** With a budget of 64 MiB, 500 small hopeless submissions at once and then thirty of 10 MiB through another agent took no agent
past 112 MiB, and a sound one was taken after them. Submissions that did not wait [were held for as long as they
ran](scenario-copies-escape-the-budget.md), which is mended.
