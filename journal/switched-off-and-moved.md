# A signer without its backup couldn't be moved

**Found by** an independent tester of backups. After the group had switched its backups off, a moved signer waited for ever.

**Cause.** A copy is bound again, since its original may have made up for the lapse. But peers that have switched off record no lapse.

**Fix.** With no backup set, a copy's stored lapse stands. It signs a new one once it is level, and waits for nobody. That is no weaker than an empty disk without the setting. A recorded choice of progress also stands when both settings are removed at once.

**Test:** `TestASwitchedOffBackupHoldsNobodyUp`.
