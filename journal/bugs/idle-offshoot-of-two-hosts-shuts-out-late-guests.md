# An idle offshoot of two hosts shut out late guests

**Who found it.** Independent testing of the operator's tools.

**How it showed.** Two of four hosts started once with a mistyped list. Later a run was deleted while two guests were off, and another run with parts only on them stopped.

**The cause, the fix, the test and the cost** are those of [tie-shuts-out-the-disks-of-half-the-hosts](tie-shuts-out-the-disks-of-half-the-hosts.md). The guests keep the deleted
run's files in their old folders, until an operator removes those.
