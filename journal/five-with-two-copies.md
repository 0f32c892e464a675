# Five honest signers paid nothing if two ran on copies

**Found by** an independent tester of regressions. Release 0.4.0 paid. One copy beside one empty disk stops them too. So do two signers that start while their lapsed backups are out of reach. A first fix was undone, and a second stands.

**Cause.** A copy is nobody's intact peer, and needs four. With three originals, nobody can go first.

## The first attempt

**The fix.** A signer on a copy or an empty disk counted another copy as one of its four peers, if all such signers that it had heard were no more than the two faults. Three sound originals meet every quorum, so within the fault model that loses nothing. The five then paid, in the simulation and on real processes.

**Why it was undone.** An independent tester of that fix lost a refusal with it, on real processes, in two of two runs:

1. Signers 0, 1, 2, 5 and 6 refuse an id for good, while 3 and 4 are down.
2. 5 and 6 go down. 0 and 1 come back on older copies, and 2 on an original whose copy has run.
3. No client shows a milestone. Signers 0 to 4 go on with no operator's word, and pay the id.

That takes three old disks, which is one more than the promises allow. But 0.5.0 waits there, and loses nothing. The five can't tell this run from one with a sound signer 2, so any rule that pays in one pays in both. With the fix, one unnoticed old folder could do the harm that otherwise takes three.

The tester also found that the fix missed a current backup beside an empty disk, and made upgraded signers refuse `quorate moved` beside copies that ran 0.5.0.

`TestAnUnnoticedOldDiskBesideTwoCopiesForgetsNoRefusal` is that run, and fails with that fix.

## The second attempt

Backups are now required, and expose signer 2's folder. The proposal was that three originals suffice if each has passed its backup's check, since three meet every quorum.

**Spin refuted that** (`models/run originals-alone-5-of-7`). With one liar and one old disk at a time:

1. Signers 3 to 6 and the liar 0 sign rounds 1 to 4, while 1 and 2 are away.
2. 6 starts on an old disk, and signs round 3 again.
3. 6 starts on an old disk once more, and hears from 0, 1 and 2. It levels at round 0, and is sound at once, since the rounds that it waits for were decided long ago.
4. That leaves room for a fault. 4 starts on an old disk, and signs round 3 again. The round has three equivocators.

**The rule that was built** keeps four witnesses. One may be unsure of its disk, if the other three are checked (`group/assurance.go`).

| model | case | four intact witnesses | the new rule |
|---|---|---|---|
| `forget.pml` | Two faults, with the races of levelling | holds | holds at 3-of-5, with old and empty disks. At 5-of-7 with old disks nothing changes, since the model always let those testify. With empty disks that search ran out of memory. |
| `unsure.pml` | Two faults | not run | holds |
| | Five honest signers, two of them unsure | stalls | goes on |
| | Any number of old disks, all noticed, and no liar | holds | holds |
| | The same, and one disk that went back together with its backup | holds | **loses the request** |
| | Two liars, and one old disk whose backup is out of reach | loses the request | not run |

**The cost** is the fifth row, which has three faults. The model leaves out that a noticed old disk signs nothing while its own backup is ahead, so the two others' backups must also be lost, lapsed or out of reach. A liar can take the place of the third disk. The five can't tell that run from a sound one.

The last row shows that the manual's second fault model was never true. It counted a disk only if its backup had lost the writes too. The manual now states one: every old disk counts.

**What else it took.**

- A signer with gaps in its logs says `NotIntact`, like an emptied one. But damage is no fault, so it must not be the fourth witness. A status therefore says *unsure* or *checked* outright, in a field that releases 0.6.0 and 0.7.0 don't read. Their signers say neither, and count as before.
- Beside a copy that runs such a release, the others still say `restored`, and take `quorate moved`.
- The first attempt also counted the unsure signers that it heard, and waited if they were more than two. Who is heard first is a race, so that protects nothing. Three checked originals now bring four copies level. The simulation's move of a group expected a wait there, and now demands that the group goes on, with every check in force.

**What stays.** Five signers still stop if two of their backups fail before a lapse is recorded, with or without a restart. Three recorders would mend that, but four backups could then be lapsed at once, and a request be in only one (`TestFivePayThoughTwoOfTheirBackupsFail`).

**Tests.** `TestFivePayThoughTwoOfThemAreUnsureOfTheirDisks` has eight pairs of disks, and `TestFivePayThoughOneIsRestoredAndAnotherEmpty` one on real processes. `TestTwoOldCopiesForgetNoRefusalBesideThreeOriginals` is the run that undid the first attempt, with backups.
