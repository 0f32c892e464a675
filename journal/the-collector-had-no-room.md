# The collector had no room

**Found by** [the soak](the-soak.md), with the least `memory_mib`, which is 384. After each outage its clients had over a thousand calls waiting at each signer, and the group took longer and longer to clear them.

**Cause.** That target left the runtime 186 MB. About 90 MB of live heap, 25 MB of stacks, half-empty spans and the runtime's own tables took all but 15 to 20 MB of it. So the signer collected up to eight times a second, where it otherwise does so about once. A profile showed 55% of its time there. Calls then waited longer, and held still more memory. Any target does this once what is in use comes near it.

**Fix.** After each collection, the runtime's limit becomes the target, or 64 MiB more than is in use if that is higher.

**Cost.** A signer that has nearly filled its target takes up to 64 MiB more.

**What showed nothing.** A run of four minutes took turns between the old and the new program at 384, and the old one at 900. It killed six signers for 5 s each time. The next payment took 2.3 to 4.9 s, 2.1 to 4.8 s, and 1.9 to 5.1 s. That group was young, and a restarted signer's live heap was only 30 to 50 MB in the samples that I read.

**Test.** `TestTheMemoryLimitLeavesRoomAboveWhatIsInUse`.
