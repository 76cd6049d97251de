# Moving a large tile took agents far past their `--memory`

**Who found it.** Independent testing of the engine.

**How it showed.** With tiles of 96 MB, agents with `--memory 64MiB` took 299 to 367 MiB.

**The cause.** A tile was never divided between frames, and the relay holds a frame about three times. It checks its limit only between frames. That limit was also 16 MiB each way, whatever the agent's memory.

**The fix.** No frame has more than 1 MiB of tiles. A larger tile goes in several, and its new owner joins them. GVT needed no change: they all have one colour, and it is held until the last has been counted.
The relay's limit is now a 32nd of the agent's memory each way, which by default is the same 16 MiB.

**The test.** `a_large_tile_moves_in_small_frames` in `testing/simulator/tests/limits/main.rs`, whose results are held to the sequential engine's.

**The cost.** Every frame has one more byte.
