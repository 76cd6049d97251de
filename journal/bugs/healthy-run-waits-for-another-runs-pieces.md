# A healthy run waited for another run's pieces

**How it showed.** After two coordinators were lost, a run that lacked nothing stood for the whole patience of one that did. Seeds 62074660
and 62086984 were this.

**The cause.** Runs that may have ended coordinators are taken up one at a time, and one that was waiting kept its turn.

**The fix.** A run that finds something lacking gives up its turn. No turn lasts over 6 s, since in seed 81027779 three runs that were merely
slow kept a fourth waiting.

**The tests.** `a_suspect_that_waits_for_pieces_keeps_no_other_waiting` in `crates/engine/coordinator/src/attempts/tests.rs`, and the
kept case `run-waits-behind-a-broken-one`.

**The cost.** A run that takes over 6 s to end its coordinator can have a harmless one beside it again, and [a slow one could be stopped](harmless-run-stops-beside-a-deadly-one.md).

**Tried against it.** It was read, and simulated plans mixed runs that end coordinators with killed agents and sick machines. None of their
failures was traced to it.
Against the turn of 6 s, sixty simulated plans had two to four runs lose two or three coordinators and then meet a slow machine or a lost piece,
half of them beside a deadly run. The watched run never stalled, and none was stopped falsely.
