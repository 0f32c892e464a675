# Lists and results lacked times in silence

**Found by** an independent tester on links of 400 ms, and in a recorded load on quick links, which had three confirmed requests without times.

**Cause.** A signer made one ordered read for the times, gave it 1 s, and ignored its failure. The Go client also counted signers that had yet to see a confirmation as witnesses that it had no time. Which of these the recorded load met is not known.

**Fix.** A signer reads until it has the times, for as long as any ordered call may take. A list fails if it can't get them. Both clients take a figure for absent only from a weak quorum that has reached the status, and `Itemize` reports a confirmation with no time.

**Cost.** A look-up of new requests takes longer on slow links. It still answers without times if the order stops just then, since a final status must be readable without a quorum.

**Tests.** `TestAListThatCannotBeDatedFails`, `TestReadsWaitForTimesThatTakeSeveralViews` and `TestSignersThatTrailDoNotHelpALiarBlankATime`.
