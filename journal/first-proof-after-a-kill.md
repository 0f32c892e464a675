# A kill at the first start left the repeated proof out of the tables

**Found by** a reader of [the first fix](first-proof-not-in-the-tables.md), and shown with a unit test.

**Cause.** That fix flushed the index only in the run that wrote the first repeated proof. After a kill between the write and the flush, the next start replayed the batch, found the key right, and flushed nothing. A lost volume alone could then cost the signer its integrity, as before.

**A twin.** A state of 0.1.0 has no stored proof. The start derives one, and only synced it, so that gap needed no kill.

**Fix.** Whenever a signer finds a whole state on its disk, it flushes the index, whether or not it had to write the proof. The derived proof is flushed too.

**Tests.** `TestTheFirstRepeatedProofOutlastsTheVolumes` has a new case with the kill, and `TestTheProofOfAStateWithoutACertificateOutlastsTheVolumes` has both. Those three failed without the fix. The twin's test passed at first: on a new group's folder the start also claims the folder, and flushes for that reason.

**On real processes.** Four signers on folders of 0.2.0 were killed by a debugger as they entered the flush. They were started again, the group paid 100 more, and then they lost their volumes. The parent of 78f95b2 then paid nothing within 25 s, in its one run. 913d3ae went on even without this fix, as did the fixed program. Probably 78f95b2 hides the gap there by chance: its note of unchecked payments is vital, so writing that flushes the index. After 0.1.0, with no kill, all three went on, so only the unit test shows the twin.

**Cost.** One flush of the index at each start, after each copy, and after a repair that suspended the signer.
