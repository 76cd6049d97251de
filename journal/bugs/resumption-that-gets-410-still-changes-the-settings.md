# A resumption that got 410 had still changed the settings

**Who found it.** Independent checking of clients' records against the promises.

**How it showed.** A cancel came in the moment between a resumption taking effect and its answer. The resumption was refused, though it had ended the hold.

**The cause.** The request waited with the run's job, and whatever ended the job refused all that waited.

**The fix.** A job that ends or is replaced confirms a resumption which it has carried out. A repeat of one whose settings have taken effect gets 204, whatever has come since.

**The test.** `a_resumption_that_has_taken_effect_is_not_refused_for_a_cancel` in the coordinator.

**The cost.** None.
