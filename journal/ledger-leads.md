# Four leads on the ledger and the audit

**Found by** an independent tester of the ledger's mends, from reading. Each repeated in a test; none was shown on real processes.

| showed as | cause | fix | test |
|---|---|---|---|
| A node started on another node's folder, and would have taken payments to its own treasuries into it. Their payers then forget them. | Treasuries that were placed away from their coins were only logged. | A directory is refused if, besides, the folder has none of the treasuries that it places here. | `TestANodeRefusesAnotherNodesFolder` |
| A backlog never crossed a link that can't carry 25,000 coins in 5 s. | Every attempt sent the same load. | A failure halves the load, and a success doubles it. | `TestABacklogCrossesALinkThatCannotCarryItAtOnce` |
| The audit passed a sweep that the payer's node still held. | For a successor that the auditor's directory lacks, it read only that the node had a route. | It fails, and says where the payments are. | `TestASweepToAnOutsideNodeMustHaveLeftThePayers` |

The test of the link cuts each connection after 64 KiB, in place of waiting for the time limit.

The fourth, a smaller count under an id of 0.3.0, is in [the faucet's entry](faucet-id.md).

**Cost.** After an outage of the payee's node, a large backlog takes up to 15 more calls. A node whose only treasuries are new doesn't start while the directory misplaces its old ones.
