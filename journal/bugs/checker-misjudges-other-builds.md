# The simulator's checker misjudged four seeds with another build

The system was right in these, so the checks were replaced. [The second reading](../replaced-tests.md) judges each.

| seed, and kept case | what happened | the check now |
|---|---|---|
| 85000808, `whole-checkpoint-is-of-another-build` | The usual build's checkpoint was broken, and another build's was whole at the same GVT. The run stopped for the missing pieces | `lacks_a_piece` ranks all the checkpoints in reach, where it looked only at the record's |
| 85069663, `further-checkpoint-is-of-another-build` | The record offered a broken checkpoint, and only another build could load the whole one. The run stopped for that | `needs_other_build` does likewise |
| 86029226, `ruling-build-has-too-few-machines` | Two hosts of three ran another build, and a run needed three copies. The rest [must stand aside](../../docs/reference/formats.md) | `is_ruling_build_short` counts the machines of the build that most hosts run |
| 85094457, `resumption-is-on-another-build` | A run had been resumed, but the manifests that showed it were on another build | A run counts as only submitted if none of its manifests shows a command |
