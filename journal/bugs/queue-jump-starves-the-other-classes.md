# A saturated class with a queue jump starved the others

**Found by** a developer, who tried [an earlier fix](queue-jump-uses-none-of-the-shared-green.md).

**Cause.** Each of its vehicles put off the other group by a headway, and nothing put off its own. With a queue it took every headway of the green that both have.

**Fix.** While the other group waits for the stop line, the class takes at most half of that group's flow. Serving both in the order of arrival was not built: the class would then always wait for its jump.

**Test.** `signal_lanes::a_saturated_class_with_a_queue_jump_leaves_the_others_their_part_of_the_green`.

**Cost.** Edition 5. Where both are saturated, the shared green is halved whatever their numbers.
