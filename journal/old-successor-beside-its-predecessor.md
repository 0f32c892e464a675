# A successor of release 0.5.0 could run beside its predecessor

**Found by** a reviewer, and shown by a tester with both releases' programs.

**How it showed.** Release 0.5.0 salvaged a group and founded its successor. This release resumed that with no move. The old signers started again, and both groups paid one id.

**Cause.** Such a charter doesn't say how its predecessor ended, and that was taken for "closed".

**Fix.** It counts as salvaged, also in a row of salvages. A sweep on the ledger proves that the group closed, so the usual succession needs no flag. Otherwise it takes a move, or each voter's `--predecessor-closed`. `--unpaid-is-final` no longer skips this.

**Tests.** `TestAPredecessorWhoseEndIsUnknownMustHaveMovedOrSwept`, and `test/cli/unknown-end.txtar`.
