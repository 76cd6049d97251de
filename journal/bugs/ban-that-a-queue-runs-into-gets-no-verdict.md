# A ban that a queue runs into gets no verdict

**Found by** independent testing of the fixes to lanes, signals and routes. [An earlier fix](projects-ban-that-a-third-drive-through-has-no-effect.md) only withheld the verdict.

**Cause.** A driver who is delayed into a ban drives on, so the ban costs nothing.

**Tried, and undone.** In `7e798279` and `d1b31744`, a comparison's drivers with no lawful way waited off the road for the ban's end, and then turned one by one. With one way or two into the
banned link, that was within 5% of a calculation by hand, of 450 and 420 hours. But independent testing found confident verdicts that were wrong:

- Drivers waited until 18:00 beside a way that opened at 09:00, since routes know nothing of waiting. That cost 3,276 hours for 260. A changeover from one ban to another cost 122 for 5.
- Making a ban endless saved 126 hours, since 13 trucks waited in the base and drove on with the project.
- Waits in the base took a widening's saving from 486 hours to 612, with no warning.

**Fix.** [The second try](../trips-with-no-way.md#the-second-try-at-bans) answers each of those.

**Test.** `drawn/bans.rs`, in the end-to-end tests.
