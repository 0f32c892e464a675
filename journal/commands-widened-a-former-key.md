# list and events widened for a former requester's key

**Found by** an independent tester of the clients. Once the key was a reader's, the same command printed another requester's refusal under the id of its own payment.

**Cause.** The commands asked for `requester=*` for every reader, which undid the signers' guard.

**Fix.** They keep to the former name, and say so on standard error. An operator's key sees everyone, as it did while it was a requester's.

**Cost.** Such a key needs `--requester '*'` to see everyone.

**Tests.** `test/cli/former-requester.txtar`.
