# A signer that was started before `init` could never be founded

**Found by** an independent tester of the operator's tools, at 36f56d3.

**How it showed.** Four operators started the signer, stopped it, and ran `init`. It said "just start the signer", and all seven stayed `recovering`.

**Cause.** Any file in the folder passed for a history, and an empty signer writes some.

**Fix.** A folder is founded unless its state or logs hold something, it has a disk that was set aside, or it can't be read. The ledger's guard applies as it does to an empty folder. Beside a running signer, `init` says to stop it.

The first fix removed the whole folder. A tester of it kept `signer.key` there, followed `init`'s advice, and lost the key. Only the blank disk is replaced now.

**Test.** `TestAFolderThatNeverHeldAHistoryCanBeFounded`. The tester's case passes on real processes.

**Cost.** `init` and `fleet start --found` open each folder once more.
