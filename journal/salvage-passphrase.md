# Salvage could not get its passphrase under systemd

**Found by** an independent tester of the operator's tools. The configuration names the service's credential, which is gone once the service stops, and a salvage needs it stopped.

**Fix.** `succession salvage` and `succession check` take `--passphrase-file`, as the runbook said. Letting the environment override the file would have changed what running signers read.

**Test.** `test/cli/halted.txtar`.
