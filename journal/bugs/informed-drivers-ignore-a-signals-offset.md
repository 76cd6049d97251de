# Informed drivers ignore a signal's offset

**Found by** independent testing of the fixes to lanes, signals and routes. A green wave turned red, and nobody took the bypass: 139.4 hours for 110.0.

**Cause.** A day timed its routes by the lights' mean waits, which no offset changes.

**Fix.** It follows the real lights, as a study does, both today and on the usual day.

**Test.** `drawn::days::a_green_wave_that_turns_red_is_news`, in the end-to-end tests.

**Cost.** Edition 5. Behind a queue, what a driver expects to save can be out by a red.
