# Five honest signers pay nothing if two run on copies

**Found by** an independent tester of regressions. Release 0.4.0 paid. One copy beside one empty disk stops them too. So do two signers that start while their lapsed backups are out of reach. Two fixes were built, and both were undone. The bug is open.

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

**The rule that was built** (868b37d7) kept four witnesses. One could be unsure of its disk, if the other three were *checked*: intact originals that their backups or their peers had borne out.

| model | case | four intact witnesses | that rule |
|---|---|---|---|
| `forget.pml` | Two faults, with the races of levelling | holds | holds at 3-of-5, with old and empty disks. At 5-of-7 with old disks nothing changes, since the model always let those testify. With empty disks that search ran out of memory. |
| `unsure.pml` | Two faults | not run | holds |
| | Five honest signers, two of them unsure | stalls | goes on |
| | Any number of old disks, all noticed, and no liar | holds | holds |
| | The same, and one disk that went back together with its backup | holds | **loses the request** |
| | Two liars, and one old disk whose backup is out of reach | loses the request | not run |

The last row shows that the manual's second fault model was never true. It counted a disk only if its backup had lost the writes too. The manual now states one: every old disk counts.

The fifth row seemed a fair cost, since it took a backup that was rolled back, and the manual forbids that.

**Why it was undone.** An independent tester lost a refusal with no backup rolled back, in four of four runs on real processes. It is the run above, with 0 and 1 on new hosts, and 2 on a snapshot from a time when its backup had lapsed. That backup was behind the disk, and so bore it out. Release 0.7.0 waits there.

That signer knows of its lapse, and could say so. But the lapse can also come just after the snapshot. The disk and the backup then agree, and neither has the lapse. Its four recorders are 0, 1, 5 and 6, so none of the five knows of it. They paid the refused id in two of two runs, and 0.7.0 waited. They see just what they see if signer 2 is sound, so no stricter meaning of *checked* would have helped.

| the old disk's backup | can its signer tell that this shows nothing? | how that is known |
|---|---|---|
| lapsed before the snapshot | Yes | run |
| empty or new | Yes, but it then saves the old disk there, and its next start finds that the two agree | read |
| damaged at its end | Only if the damage shows | read |
| optional since the snapshot, and behind | No | read |
| replaced since the snapshot, which names the earlier one | No | read |
| lapsed after the snapshot | No | run |

So a backup can show that a disk is old, but never that it is the latest.

The tester also found that upgraded signers refused `quorate moved` beside an empty disk that ran 0.7.0, though nobody could get level. That went with the rule.

**Not tried.** An unsure witness could count only if its own backup is readable and not empty. That would wait beside two new hosts. It still takes a backup's word, so it needs a model of lapses and of changed stores first.

## What stays

Five signers wait for a sixth if two of them are unsure of their disks (`TestFivePayThoughTwoOfThemRunOnCopies`).

They also stop if two of their backups fail before a lapse is recorded, with or without a restart. Three recorders would mend that, but four backups could then be lapsed at once, and a request be in only one (`TestFivePayThoughTwoOfTheirBackupsFail`).

**Tests.** `TestAnOldDiskBesideTwoNewHostsForgetsNoRefusal` fails with the second rule, for both times of the lapse. `models/run unsure-witness` shows the loss too.
