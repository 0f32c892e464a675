# A signer without a state didn't say that its group had halted

**Found by** CI, once, on a commit that had passed it on another machine. `TestAHaltOutlastsTheCut` waited three minutes for seven signers to say `halted`.

**Cause.** One signer was behind at the cut, so it needed a peer's state. The others halted 1.4 s into the new era, before it had one. A halted group gives a newcomer nothing, on purpose. A signer with a state then says that its group has halted. One without said "waiting for a peer to offer its state" for ever, and its operator would have looked for a fault in the network.

**Fix.** Both ask the same question of the peers' statuses. Letting a halted signer serve its state was the other option, but that spreads the history which the halt exists to contain.

**Test.** `TestAnEmptySignerSaysThatItsGroupHasHalted` stages it in the simulation, and failed before the fix.

**A third place.** A signer that is still in the cut had the same gap, and now asks too: `TestASignerThatIsLateForTheCutSaysThatItsGroupHasHalted`. The first test's set-up also raced under release 0.4.0, where two old signers joined after the halt and so never stored it. It now keeps the ledger down until all seven have joined.

**Lesson.** One green run says little about tests of real processes. Repeat them, on few cores and on many.
