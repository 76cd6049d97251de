# A resumption that had taken effect was answered with 409

**Who found it.** Independent testing of the core under load.

**How it showed.** The coordinator was lost before its answer arrived, and another resumption came meanwhile. The repeat was called overtaken, though its first try had ended the hold.

**The cause.** A repeat was known only while it was the run's last command.

**The fix.** A resumption whose id is among those that gave the run settings gets 204, as in [the case of 410](resumption-that-gets-410-still-changes-the-settings.md).

**The test.** `a_resumption_that_has_taken_effect_is_not_refused_for_a_cancel` in the coordinator.

**The cost.** None. The repeat of a resumption with no settings still gets 409 if the run has been cancelled since.
