# An n-of-n group stopped after one old or empty disk

**Found by** an independent tester of the operators' tools. In 3-of-3, the signer stayed one epoch behind until a sound peer was restarted.

**Cause.** A certificate takes every member there, and the one that came with the replayed history held the peers' statements of the next epoch. The signer checked it, and then kept only those statements, which it couldn't count yet. So it had proven nothing, excused no missing parent, and waited for blocks that its peers had dropped.

**Fix.** The signer keeps that certificate as it is, stores it, and serves it. Only moving the horizon, as the tester tried, would let it build on blocks that it couldn't help a peer to accept.

**Twin.** "Enough peers to include an honest one" was n of the n−1 peers, so such a signer never knew that it was behind. It is now all of them.

**Test.** `TestAGroupThatNeedsEverySignerOutlivesAnOldOrEmptyDisk`. **Cost.** None.
