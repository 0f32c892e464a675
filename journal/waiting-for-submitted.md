# Callers that waited for Submitted used up the process's files

**Found by** an independent tester of the clients. In an outage of the ledger, 5,000 callers held all 8,192 files and over 600 MiB.

**Cause.** The stream carries only confirmations, so each such caller polled three signers by itself, outside every bound.

**Fix.** They share look-ups of up to 500 ids, eight at a time for each status, and count toward `MaxPending`. The same 5,000 now held 42 files and 86 MiB.

**Cost.** A signer holds a look-up until all its ids have the status, so a caller can wait up to 0.5 s for a slower one beside it. Up to eight callers still have a look-up each.

**Test.** `TestCallersThatWaitForSubmittedShareLookUps`.
