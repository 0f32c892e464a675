# The recovery of funds failed on a checksum

**Found by** an independent tester of the operator's tools. The runbook put a secret key in place of a public one, which spoils the descriptor's checksum.

**Fix.** `reveal-key` prints the descriptor with that operator's secret in it, and its checksum. The five then sign one PSBT in turn, so that no machine holds two secrets. The checksum is checked against BIP 380's vector; no wallet was run.

**Tests.** `test/cli/setup.txtar`, and `wallet_test.go` in package bitcoin.
