# The plan's version could change with four signers left

**Found by** an independent tester of the operator's tools, from the code. With five upgraded, the wait for the other two ends after a day. A signer that has died meanwhile still counts, by its last block. The two old ones then stop, and four are left.

**Fix.** Programs of 0.3.0 compute the same wait, so its rule can't change. Instead a signer that sees the day end, by its own clock, with fewer than five upgraded signers linked, says the old version in that block. That starts the wait again in every release. The group's time can't pass the day without the clocks of such blocks.

**Test.** `TestTheWaitForOlderProgramsEndsOnlyWithAQuorumToGoOn`, on the plan alone. It was not run on real processes, which would need clocks a day ahead. A signer that dies in the very moment, before its links are seen to be down, still counts.
