# One car pool leaves all other cars one lane of three

**Found by** independent testing of the fixes to lanes, signals and routes. 102 hours became 1,438.

**Cause.** Unstated lanes were dealt out between classes of one turn as between different turns.

**Fix.** Classes of cars that make the same turns have the same lanes, and gain or lose lanes together.

**Test.** `signal_lanes::a_car_pool_with_a_queue_jump_takes_neither_the_lanes_of_others_nor_an_added_one`.

**Cost.** None.
