# Each twin cost a fetch

**Found by** the simulation. On slow links, liars that signed twins stopped the epochs for seconds, and kept a request `undecided` for a minute.

**Cause.** Each honest block named a twin that some peers lacked, so they accepted it a round trip late. The liars' blocks filled the quorums meanwhile, the honest signers missed each other, and slots waited for anchors.

**Fix.** A signer follows its own block with the small blocks that it has just linked of any author with twins in the last 16 rounds (`relays.passTwins`). They arrive as a fetch would have brought them, and under the same throttle. Nobody waits for anything new, and nobody is shunned, which is where [the earlier attempts](habitual-twins.md) did harm. Release 0.5.0 takes such blocks too.

| | before | after |
|---|---|---|
| The six worlds of `slow_twins_test.go` that failed: epochs in 30 s | 111 | 227 |
| Their longest gap, on average | 3.26 s | 1.16 s |
| 124 worlds, with those: epochs in 30 s | 322 | 437 |
| Their longest gap, on average | 1.17 s | 0.62 s, and none over 2.5 s |
| Eight refusals on links of 500 ms | 12.6 to over 30 s | All within 10 s |

Those figures are of the first version, which passed on a suspect's blocks for 256 rounds, without a bound on bytes. An old disk would then have added to the load for too long, and a hoard would have overflowed the link.

**The second version did harm.** It passed on up to 2 MiB, and the simulation gives bytes no time. An independent tester ran one signer twice with blocks of 200 KB, and gave the rest uplinks of 20 Mbit/s. The group made 41 rounds in 20 s, against 124 without the rule. The bound is now 4 KiB, and `TestOnlySmallTwinsArePassedOn` guards it.

**Cost.** A signer sends each peer up to 4 KiB more for each such author and round, even where the peer has the same block.

**Still open.** Liars that pad their twins still cause the old delay, and `TestLargeTwinsOnSlowLinksLeaveNoRequestUndecided` is expected to fail. An author's first twins after 16 clean rounds also cost a fetch. Liars that have controlled the network still cost 12 s, which takes no twins.

**Tests.** `TestTwinsOnSlowAndUnevenLinksStopTheEpochsOnlyBriefly` and `TestTwinsOnSlowLinksLeaveNoRequestUndecided` were expected to fail. In the scenario `twins.txt`, the ledger now has the payment just before the acknowledgement.
