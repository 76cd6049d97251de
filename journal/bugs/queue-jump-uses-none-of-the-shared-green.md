# A queue jump's class uses none of the green that it shares

**Found by** a developer, who tried a fix to queue jumps. Two lanes passed 1,840 vehicles an hour for about 1,660.

**Cause.** Classes that share lanes were held only to their sum over whole cycles. So the part of the jump that nobody used was lent to the common green.

**Fix.** A vehicle that crosses in another group's lanes and green takes one of that group's headways.

**Test.** `signal_lanes::car_pools_that_come_in_everyones_green_use_some_of_it`, in the end-to-end tests.

**Cost.** Edition 5.
