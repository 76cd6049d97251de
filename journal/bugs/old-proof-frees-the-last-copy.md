# An old proof could free a good copy, or the last one

**Who found it.** Review of the design. It was then shown on real agents: a deletion was held up while both holders lost the piece, and the run stopped for it.

**How it showed.** A machine with a surplus copy was suspended after its holders' proofs, or its deletion was slow. It removed the copy though a holder had been lost meanwhile. A proof that was renewed read nothing, so it also missed decay.
A deletion that failed was reported as done, and the copy stayed for good.

**The cause.** The deletion was the last step, and only a clock tied it to the proof.

**The fix.** [The holders prove their copies again after the deletion](../freeing.md), and the machine puts the piece back unless they all do. A failed deletion fails the errand, and the disk still reports its surplus.

**The tests.** `sim::freeing`, and the agent's `a_piece_is_put_back_unless_each_holder_proves_it_after_its_removal_too`, `a_holder_may_take_long_over_its_proofs` and `a_removal_that_fails_is_not_called_done`.

**What it cost.** A freed piece is read five times where it was read twice, with two copies.
