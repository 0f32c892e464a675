# `backup verify` read a retired identity's backup

**Found by** a tester, who gave a fleet's host a configuration from before a rotation. The signer found its present key, but `verify` called the old backup whole while the one in use was damaged, and `restore` restored the old one.

**Cause.** Only the signer's loader added the later key. The commands had two loaders of their own.

**Fix.** Every command that acts as the signer goes through `host.LoadForCommand`, which shares that step. That step relies on the data folder, which is just what a restore has lost. So the backup's commands also try each later key file that no known chain names, and ask its backup who the members are. A missing head there no longer passes for no backup. `verify` fails on a retired identity's backup. `restore` still takes one and says so, since the manual needs that when the new identity had no time to save.

A reviewer then ran `verify` with only a founder's retired key, and no folder or chain. Nothing on such a host shows the change, so `verify` now asks the signers. If too few answer it only warns, since a backup must be checked while the group is down. `restore` doesn't ask.

**Test.** `test/cli/retired-backup.txtar`.
