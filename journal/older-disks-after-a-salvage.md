# A move that older disks can't see

A salvaged group is ended by a move of its coins, since its signers halt on a spend that they didn't plan. On Bitcoin each signer's index knows only the wallets of its own state. So after `succession move --wallets 1`, disks from before wallet 1 saw nothing, and could pay an id that the successor had paid too.

| option | why not |
|---|---|
| Tell operators to move the oldest wallet too | It was the first answer. Nothing checked it. |
| Have the resume demand a move from wallet 0 | A group that has replaced its members has usually emptied wallet 0, and its keys are with former operators. Nearly every such salvage would need them, or an oath that they are destroyed. |
| Have old disks halt on a deposit that carries the chain of eras | It needs a new rule in plans that are frozen. |
| **Demand, for every era, a spend that its disks see and can't have planned** | Chosen. |

A move is such a spend for every era from its wallet on. So is a transaction of the group's own that spends a coin of an era's wallets and has change, or another input, in a later wallet, which that era didn't know. A group that has spent old coins after each new wallet therefore needs nothing more. The wallet of an input comes from its witness, which the Bitcoin index keeps.

`TestAResumeDemandsAMoveThatTheOldestDisksWouldSee` runs the case on btcd.
