# A near tie converges with too few hours

**Found by** the benchmark of near ties, as case 7162: 1,348 hours for 1,392.

**Cause.** A batch of freed places came back when its first was due. A long link that filled quickly thus held more than it can, was slower than it ever should be, and sent its first drivers round.

**Fix.** A link that is over half full takes a batch's places one by one, as they fall due.

**Test.** `by_hand::batches_let_nobody_onto_a_full_link_sooner`, in the tests of the model.

**Cost.** Edition 5, and an event for each such place. The synthetic city keeps whole batches, since the main job's digests must stay.
