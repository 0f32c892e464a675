# A fleet's move switched the backup off

**Found by** an independent tester of the runbooks. Seven moves and seven health checks passed, and no backup was kept.

**Cause.** The setting is the host's, and a signer that starts empty can't know that it had a backup.

**Fix.** `fleet move` refuses a new host that has no backup, or only an optional one, if the old host's is stronger. Copying the settings was rejected: they name the old host's mounts and key file, and would bind the new host's other groups.

`place` and `move` also dropped the settings of a `signer.toml` that they couldn't parse. They now fail before they change anything.

**Cost.** One edit before the move. **Test:** `TestAMoveSwitchesNoBackupOff`.
