# Calls to a node are bounded by bytes and by silence

**Found by** an independent tester, who put the faults of other projects' bug reports before btcd.

- Behind a proxy that takes 1 MiB, ten evicted payments of 100 coins each stopped all seven signers. One call held up to 200 transactions, its failure failed the poll, and the next poll made the same call.
- Over 3 Mbit/s, a signer never got past a block of 3.9 MB. Its hex needs 21 s, and each call had 15 s.

Both are one mistake: a bound on the wrong quantity. [An earlier fix](large-transactions-in-the-mempool.md) had patched one call of that kind, and is gone now.

## The rules

1. A post holds at most 256 KiB of calls, and its answer 16 MiB. One call alone may be larger.
2. A post of several calls is made again with half of them after a 413, a page that is no answer, a broken connection, or too long an answer. Every call is safe to repeat.
3. One call that gets 413 has that as its refusal. So a transaction that no proxy takes holds up no other.
4. A post is given up after 15 s without a byte in either direction. The signer's own limit of 10 s on a submission no longer applies on Bitcoin.
5. What the chain's entries don't need runs beside the polls: resends, fees, and the reading of the mempool. A poll waits 200 ms for such an errand, so that a prompt node still shows no eviction which a resend has undone.

| option | why not |
|---|---|
| Halve only after 413 | A proxy may hang up while the body is still being written, or send a page with another status. |
| Halve after silence too | A hung node would cost 15 s for each halving before anyone noticed. |
| Remember the size that passed | It needs a rule for growing again, or one outage shrinks every later call. Forgetting costs two failed posts for each batch behind a limit of 64 KiB. |
| Keep the resend in the poll, and ignore its error | A resend that hangs would still hold up every entry for 15 s. |
| Leave the wait for a connection to net/http | Calls that queue behind slow answers would pass for silent. |

The earlier entry rejected rule 4, because a node may build a whole answer before it sends any. That still holds, but such an answer now has the same 15 s that the whole call had.

A 503 was repeated every 10 ms for 15 s. Proxies give it for a node that is down, so the pause now doubles up to a second.

**Result.** Both of the tester's cases pass. On the slow link the node sent 16 MB, which is the block twice. The evicted payments also came back through nginx with its defaults, which refused no post.

**What remains.** Listing the mempool and fetching a new block still happen inside a poll. A node that sends a byte every few seconds is never given up.

**Tests.** `TestABatchIsSplitUntilItPasses`, `TestCallsOverASlowLinkTakeAsLongAsTheyNeed`, `TestAnAnswerThatStopsHalfwayIsGivenUp`, `TestANodeThatIsDownBehindItsProxyIsNotHammered`, `TestLostPaymentsReturnThroughAProxyThatTakesLittle`, `TestAPaymentThatNoProxyTakesHoldsUpNoOther` and `TestAResendThatFailsEndsNoStream`.
