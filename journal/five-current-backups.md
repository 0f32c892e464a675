# A restore that forgot an acknowledged request

**Found by** the simulation, in [two seeds](ten-thousand-seeds.md#a-restore-that-forgot). All disks were lost, three backups had lapsed, and two had gone back in time. The group said `ready`, and called an acknowledged request unknown.

**Cause.** A restored backup was upheld once four peers had answered from any backup. A lapsed one knows the lapses, but lacks the blocks that would expose a backup that went back. A lapse that fewer than four peers knew was also dismissed, though the fourth may have forgotten it.

**Fix.** The four must each be on an original, or on a backup that has made up for its last known lapse. No lapse is dismissed. Those five share three signers with any five that acknowledged a request, so one has it even if two went back. A restored peer is hopeful until it hears of its own lapse, so its hope counts only once its status lists that.

| option | verdict |
|---|---|
| Keep four, and tell the cases apart | Impossible. After three lapses, the backups with two rolled back are byte for byte those from before the request. |
| Allow only two lapses | A third store's outage would then silence its signer. |
| **Take five** | Chosen. It is what the manual promised. |

**Cost.** After three lapses, a total loss needs the operators. A lapse that was signed and freed nobody now counts too. In 200 seeds with backups (700031700250 to 449, with both failing ones), 147 groups came back by themselves. The others had chosen progress, or had harmed or lapsed backups.

**What remains.** One lapsed backup and two that went back to before its lapse still hide it, if the other two recorders stay away. Those five are again byte for byte a sound group's.

**Tests.** `TestLapsedAndRolledBackBackupsDoNotHideARequest`, `TestABackupIsUpheldOnlyAmongAQuorumOfCurrentOnes`, `TestALapseCountsHoweverFewPeersKnowOfIt` and `TestFourCurrentBackupsLeaveItToTheOperators`. The simulation now fails a group that comes back from too few current backups, and `harmedUnseen` excuses no lapse. It still excuses a rolled-back backup whose lost blocks no restored disk has, since nothing can show those.

**A wrong guess.** That check first counted every lapse that was sent. Seed 700031700396 failed it: the backups had stalled before any kept a lapse, so nobody had gone on.
