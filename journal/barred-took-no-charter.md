# Anyone could call `GET barred`, as fast as the group answered

**Found by** a tester, before the route was released.

**How it showed.** A caller with only the group's address learned which addresses were in a closed wallet. Calling in a loop, it made an idle group run 1,434 epochs in 5 s, and another signer write 80 MB. Calls with an unknown key cost 63 epochs and 4.7 MB.

**Cause.** The route took the fingerprint as proof of the charter, but `GET eras` gives that to anyone once the group has had a change. And each call made its own read through the group.

**Fix.** The caller gives an HMAC of the address, whose key is a hash of the whole charter under a tag of its own. As with the key of [tags](../docs/treasury.md#tags), the part that a stranger lacks is the first policy's keys, so a charter that lists none might be guessed. The answer is read within the barriers that unknown keys share, four a second. One barrier takes at most 256 such reads, even of callers that have hung up.

| option | verdict |
|---|---|
| The proof alone | Payees who check receipts have the charter, so the calls still need a pace. |
| Await a shared barrier, then read | Each read would still cost its own epochs. |
| Take the fingerprint out of `GET eras` | Released clients check it there, and the first link is signed over it. |

**What stays.** The fingerprint is all that the marker's chain code takes. With it and the wallet's keys, a stranger derives every address without asking, and the chain of eras says which wallets are closed. So the proof hides only how many addresses the group has, and a closing that is under way. Another chain code would change every address. Hiding the fingerprint only in new groups' answers was weighed too. But the answer's bytes are documented, so a client that follows 0.7.0's manual would work with such a group until its first change of members, and then stop. This is a [known issue](../docs/known-issues.md#holes).

**Tests.** `TestOnlyWhoeverHasTheCharterLearnsWhatIsBarred`, `TestCallsForWhatIsBarredShareTheBarriersOfStrangers` and `TestCallsThatHangUpLeaveFewReadsBehind`. `TestAStrangerCannotDeriveAnUnspentAddress` is expected to fail.
