# An interrupted file was paid again by another treasury

**Found by** an independent tester of payout files. A clerk forgot `--treasury`, pressed Ctrl-C, and ran the file at the right one. Every row was paid twice, with exit code 0.

**Cause.** A run lists its rows in `sending-NAME.csv` before it sends them. The next run took a list with its own requester's name for its own, and asked its treasury which rows had been sent. But a request is a charter, a treasury, a name and an id.

**Fix.** The file's name carries all of the first three: see `payouts.Sender`. Any other sender's list counts as sent, and is never overwritten or removed. That covers two runs at once. A successor takes its predecessor's list for its own, since it has those ids, so the advice to send the same file there still needs no flag. The charter names a predecessor only by its address, which is why the label has two hashes.

A record that can't be examined is now an error too. It used to count as absent.

**Cost.** A list that 0.5.0 left names no treasury, so its open rows need `--repeats`.

**Tests.** `TestAnInterruptedRowIsARepeatWhereverElseItsNameIsListed`, `TestASuccessorFinishesAnInterruptedRunWithNoFlag` and `TestResultsThatCannotBeReadAreNotTakenForNone`.
