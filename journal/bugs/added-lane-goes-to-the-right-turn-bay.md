# A widening's lane goes to the right-turn bay

**Found by** independent testing of the fixes to lanes, signals and routes. A lane that saves 197 hours saved 4.

**Cause.** A bay as wide as the through lanes, with more green, became the main group.

**Fix.** The importer marks lanes beside the link's own as bays, and a group of bays alone ranks after the others.

**Test.** `signal_lanes::an_added_lane_goes_to_no_bay`.

**Cost.** A file that numbers a left bay 1, against GMNS, has its outermost lane taken for the bay.
