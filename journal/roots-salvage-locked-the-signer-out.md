# Root's salvage left a folder that the signer couldn't open

**Found by** an independent tester of the operator's tools. Three operators ran `succession salvage` as root to compare their folders. Their signers then failed to start, with "permission denied".

**Cause.** Reading a folder renews its seals and some of the database's files. Only `backup restore` gave root's files back to the owner of the data.

**Fix.** `host.ReadRemains` does so too. Every command that reads a stopped signer's folder for a salvage goes through it.

**Test.** `TestRootRestoresAFolderForItsOwner`.
