# Half-written files stayed in a store for good

With `--store file://`, an object is written as `NAME#NUMBER` and then renamed. No listing shows such a file, so one that a killed agent left was
never removed.

An agent now removes them from its own folder as it starts. The test is `an_agent_removes_what_its_last_life_left_half_written_in_a_folder`. The fix
cost nothing.

**Tried against it.** Agents that shared a store were killed and restarted four times while the others saved a run. None lost a file that it was
writing, no half-written one stayed, and the digest was right. By reading, an agent looks only in the folder of its own address, and only once it
holds its port.
