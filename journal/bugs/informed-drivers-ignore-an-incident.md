# Informed drivers ignore an incident

**Found by** independent testing of the traffic model. A closure cost 163 vehicle-hours as an incident, and 29 as a project.

**Cause.** Closures were read from the project alone.

**Fix.** They are read from the two graphs, whatever put them there. A new incident also moves the day's end. See [the design](../today-less-usual.md).

**Test.** `drawn::days::a_day_depends_on_its_surprise_alone_however_that_is_given`, in the end-to-end tests.

**Cost.** Edition 5, and a second graph of the roads on each machine.
