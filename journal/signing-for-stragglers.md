# A payment stayed at one node

**Found** by an independent tester of the Bitcoin back end, in three ways. With two signers down, a node that lost its peers for 3 s kept a payment `committed` for good. At btcd's default pace of relay, signers said `too-few-signers` after most payments. A restarted host never got a waiting payment again.

**Cause.** A signer dropped a template once its own node had it, and ignored shares for it. That suits one shared ledger. With a node each, those left were fewer than five. The tests relayed every 50 ms, which hid it.

**Fix.** On Bitcoin, a signer answers a peer's every second share of a committed template in flight with its own. The peer then submits to its own node.

| other option | why not |
|---|---|
| Send the whole transaction | It is a new message, which 0.5.0 refuses. |
| Answer every share | An answer is a share, so two signers would answer each other for ever. |
| Report no missing signers once a template is `submitted` | The answers end the false alarm, and this would hide a true one after all nodes lost it. |

**Cost.** A signer may sign a template a second time. A liar gets back half of what it sends. Signers of 0.5.0 use the answers, but give none.

**Tests.** `TestFiveSignersFillFiveNodesThatRelayNothing` and `TestALiarGetsOneSignatureOfWhatIsCommittedAndInFlight`. At btcd's default pace, `TestFiveSignersPayThoughTheirNodesRelayNothing` and `TestAHostThatRestartsIsSentThePaymentsAgain`.
