# A payment stayed at the wrong node, which then never started

**Found by** an independent tester of the money's path, at 36f56d3.

**How it showed.** Somebody read a treasury's deposits at the wrong node before the directory listed it. A later payment to it was in that node's outbox at a restart. The payee got none of 700,000 confirmed satoshis, and the node exited at every start with "has its coins on this node".

**Cause.** The read had made an empty account. Couriers began before the directory was read, saw no route, and deposited there. The node then refused the directory for ever.

**Fix.** A start hires no courier. Only the directory or a call does, and calls come after the directory. That alone isn't enough, since a payment may now be claimed on a node before any directory lists its address. So an account that has never spent, and that no directory placed on the node, follows its owner: one write moves its coins to the outbox and ends it. That is also the way back for a node in the old state. The check of a directory and the admission of spends now exclude each other.

The first design forwarded at once. A wrong `--address` makes every treasury look foreign, and would have ended accounts whose signers were running. The other node must now answer for the address first.

**Tests.** `TestCoinsFollowAnAddressToTheNodeThatItJoins`, with a power cut at each step; `TestAnOldFolderGivesBackWhatItLost`; `TestAMistakeInTheDirectoryMovesNoCoins`. The tester's case passes on real processes.

**Cost.** A read lock for each call that submits, and for each write. Reading a directory holds both up for one fsync.
