# events hung while no archive could be read

**Found by** an independent tester of backups.

**Cause.** Signers send heartbeats while they try to read, and the command took those for progress.

**Fix.** A heartbeat counts only once the stream has reached the cursor that was the present at the start. Otherwise the command exits with 3 after `--timeout`, and names its cursor.

**Cost.** None.

**Tests.** `TestEventsGivesUpOnHeartbeatsFromThePast`.
