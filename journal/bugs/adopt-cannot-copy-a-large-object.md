# `adopt` could not copy a piece of over 5 GB in S3

**Who found it.** A review of the design.

**How it showed.** It was read in the code, and not seen.

**The cause.** S3 refuses one `CopyObject` of that size.

**The fix.** A larger object is downloaded, and uploaded in parts.

**The test.** `an_object_that_is_too_large_for_the_store_to_copy_is_sent_in_parts` in `os/bucket.rs`, with a lower limit and a store in a folder. It has not been tried on S3.

**The cost.** Such a piece passes through the agent, and each adoption lists the other folder once more.
