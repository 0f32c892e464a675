# Five honest signers pay nothing if two run on copies

**Found by** an independent tester of regressions. Release 0.4.0 paid. One copy beside one empty disk stops them too. This is still open: a fix was built, and undone.

**Cause.** A copy is nobody's intact peer, and needs four. With three originals, nobody can go first.

**The fix that was tried.** A signer on a copy or an empty disk counted another copy as one of its four peers, if all such signers that it had heard were no more than the two faults. Three sound originals meet every quorum, so within the fault model that loses nothing. The five then paid, in the simulation and on real processes.

**Why it was undone.** An independent tester of that fix lost a refusal with it, on real processes, in two of two runs:

1. Signers 0, 1, 2, 5 and 6 refuse an id for good, while 3 and 4 are down.
2. 5 and 6 go down. 0 and 1 come back on older copies, and 2 on an original whose copy has run.
3. No client shows a milestone. Signers 0 to 4 go on with no operator's word, and pay the id.

That takes three old disks, which is one more than the promises allow. But 0.5.0 waits there, and loses nothing. The five can't tell this run from one with a sound signer 2, so any rule that pays in one pays in both. With the fix, one unnoticed old folder could do the harm that otherwise takes three.

The tester also found that the fix missed a current backup beside an empty disk, and made upgraded signers refuse `quorate moved` beside copies that ran 0.5.0.

**Tests.** `TestAnUnnoticedOldDiskBesideTwoCopiesForgetsNoRefusal` is that run, and fails with the fix. `TestFivePayThoughTwoOfThemRunOnCopies` is expected to fail.
