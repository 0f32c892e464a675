# A restore by root left a folder that the service couldn't open

**Found by** an independent tester of the runbooks. Only root can read the passphrase, so root runs `backup restore`.

**Cause.** The files were the caller's.

**Fix.** Root gives its files in the group's folder to the owner of `data`. It follows no link, since that owner could point one at any folder. Taking on the owner's identity first would fail where only root can read the backup.

With no `data`, root made one of its own. It now makes it for the key file's owner, or else for the user who is named like that file's group. Missing folders above it get mode 755, since an independent tester found that a strict umask shut that user out. Refusing would have stopped restores that work, since the packaged unit takes over a folder of root's by itself.

**Cost.** A part that is linked to another disk still needs `chown`.

**Test.** `TestRootRestoresAFolderForItsOwner`.
