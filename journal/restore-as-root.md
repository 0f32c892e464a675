# A restore by root left a folder that the service couldn't open

**Found by** an independent tester of the runbooks. Only root can read the passphrase, so root runs `backup restore`.

**Cause.** The files were the caller's.

**Fix.** Root gives its files in the group's folder to the owner of `data`. It follows no link, since that owner could point one at any folder. Taking on the owner's identity first would fail where only root can read the backup.

**Cost.** A part that is linked to another disk still needs `chown`.

**Test.** `TestRootRestoresAFolderForItsOwner`.
