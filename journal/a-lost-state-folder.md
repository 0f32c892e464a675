# A lost state folder cost the logs too

**Found by** an independent tester of the core. With `current/state` deleted at four signers, each set its whole disk aside, and the group stood for good. With every byte of that folder zeroed, it mended itself.

**Cause.** `rebuildState` refused a folder with no volume, which is how one of format 1 looks.

**Fix.** In the present format a signer begins an empty state and marks it suspect, as for zeroed volumes. It keeps its superblock and logs, and stays intact. Earlier formats keep facts in the state, and a ledger node has no peer to fetch it from, so both are refused as before.

**Test.** `TestFourSignersOutliveTheLossOfTheirState`, without the folder, its files or its volumes. `TestLostAndDamagedDisksAreRebuiltFromPeers` expected the disk to be set aside, and now expects the repair.
