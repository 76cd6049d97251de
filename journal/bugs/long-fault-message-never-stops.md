# A model's long panic message never stopped its run

**How it showed.** With a message of 2 MB etcd refused the record, and the coordinator lost its office every six seconds.

**The cause.** The reason for a stop went into the record whole.

**The fix.** A reason's text is cut to 2,000 bytes, and [the record bounds them all together](cancel-reasons-overfill-the-record.md).

**The tests.** `a_long_text_is_cut_between_letters` in `crates/engine/checkpoint/src/outcome.rs`, and the tests of the record's size.

**The cost.** The rest of a long message is not kept.

**Tried against it.** The change was read for holes, and none was found. Nothing more was run.
