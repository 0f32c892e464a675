# A held block and an empty disk wait for each other

**Open. Found by** an independent tester. Five signers ran, one on an empty disk. Another had restarted while its backup was full, though readable. Four backups worked, so its lapse should have been recorded within two seconds. Nothing was paid for 45 s, until that backup had room.

**Cause.** The restarted signer had a block that never reached its backup, and so must not send it. But its status counts that block, which completes a round. So the empty signer can't get level with it, and lacks a fourth witness. Until it is level it leaves its own backup alone, so it can't be the fourth to record the lapse that would free the block.

It is narrow: the backup must fail within about two seconds of the other signer's death, or across a crash.

**Not mended, and not tried.** A status could leave out a block that was never released. But that changes what a witness claims, on which recovery's safety rests.

**Test.** `TestFivePayThoughOneIsEmptyAndAnotherRestartsBesideItsFullBackup` is expected to fail. Without the restart, the same five pay.
