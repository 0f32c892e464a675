# After an upgrade from 0.2.0, a lost volume alone cost integrity

Found by an independent tester of the last mends. A group of 0.2.0 was upgraded and paid 300 more. Four signers then lost only their volume, and the group stopped for good, with too few intact.

**Cause.** A folder of 0.2.0 has no repeated proof. The first start wrote one just after it had flushed the index, so until the next flush only the volume had it. Without it, and with the page of progress gone too, the signer could not bound how far its state had gone back.

**Fix.** The store's `Flush` follows that batch. The first version rewrote a vital key to the same end, and did so after every copy. The finder's script passed twice, and failed beside that without the fix. The test is `TestTheFirstRepeatedProofOutlastsTheVolumes`. The same case after 0.1.0 was not run.

**Cost.** One more flush of the index where there was no repeated proof, as at the first start on an old folder.
