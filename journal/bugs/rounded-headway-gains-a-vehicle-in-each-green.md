# A rounded headway gains a vehicle in each green

**Found by** a developer, who tried a fix to narrow stretches with a change for some hours. A change that should save nothing saved 23.6 hours.

**Cause.** A lane group's headway was rounded, divided by the rule's factor, and rounded down: 999 ms for 1,000, so 37 vehicles for 36. One lane of six had 1,998 ms all day, and passed 760 an hour for 720.

**Fix.** `Pace::of_group` alone gives the headway of each spell, and the queues' factors are made from it. If a green is within rounding of a whole number of headways, it passes that number.

**Test.** `signal_lanes::a_narrow_stretch_that_is_eased_leaves_the_stop_line_as_it_was`, and `a_saturated_green_passes_its_lanes_flow_however_the_links_headway_is_rounded`.

**Cost.** Edition 5.
