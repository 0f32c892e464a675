# An emptied bucket went unnoticed

**Found by** an independent tester of backups. With a payment each second, health passed for 90 s, and then `restore` failed.

**Cause.** Only an idle stream read its head. A write succeeds in an empty bucket, and a save checked no entry.

**Fix.** A busy stream reads its checkpoint's root every 5 s. Any stream lists all that a restore needs every minute, and each sweep checks the entries. A loss ends the run, so the signer saves all again, and evicts no segment on the old run's word. The checks use the state's lane, so no round waits for them.

Reading the run's first entry was proposed, but that holds whole logs. Listing every 5 s would take dozens of calls for a long log.

**Cost.** One read every 5 s while busy, and four listings a minute.

**Tests.** `TestABusySignerNoticesLostObjectsAndWritesThemAgain` and `TestASaveDoesNotHideLostEntries`.
