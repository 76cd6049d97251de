# Raising a narrowed link's capacity costs hours

**Found by** independent testing of the fixes to lanes, signals and routes. Going from 1,800 to 1,980 an hour cost 402 hours.

**Cause.** A stated capacity took away the link's wider end, so its stop line fell from 3,600 to 1,980.

**Fix.** A rise goes to the narrowest stretch, and the end keeps its flow until that is the lesser. Scaling the end too would double a stop line when its bottleneck is removed.

**Test.** `signal_lanes::a_narrow_stretch_that_is_eased_leaves_the_stop_line_as_it_was`.

**Cost.** None.

**Still open.** The same change with a `from` alone saves 24 hours where it should save none ([reproducer](rounded-headway-gains-a-vehicle-in-each-green.md)). That fits a 37th vehicle in each green of 36 s, from a headway that is rounded to just under 1 s.
