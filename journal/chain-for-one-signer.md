# One liar's large blocks left an honest signer out

**Found by** the simulation's `TestASignerThatAloneGetsALiarsLargeBlocksIsNotLeftOut`, which was an expected failure. Each call at that signer took 256 rounds, or 22 s on links of 40 ms, for as long as the liar went on.

**Cause.** The liar sent a chain of the largest blocks to one signer alone. There each was punctual, and so took nothing of the liar's allowance. The others got each a round late, and took in only an allowance at a time. Every block of the one signer rested on the whole chain, so they fell ever further behind with those.

**Fix.** An author is *overdrawn* at a signer that has linked more than an allowance of its blocks for free, which the epochs of their own rounds then left out. The signer builds on no more of them until the order has caught up, unless it needs one for a quorum. The call now takes 260 ms, against 220 with small blocks.

**Why it is safe.** It changes which accepted blocks a signer names, which was always free. Nothing new is waited for. Only an epoch ends an overdraft, so the rule is off while the order is stuck: signers that differed on who is overdrawn might otherwise decide nothing for ever. Unlike [the rule against habitual twins](habitual-twins.md), it shuns nothing that the others link. They had left the chain out already.

**Cost.** An honest signer with over 2 MiB of blocks that reached only one or two peers in time is held to the allowance by those too, as it was by the rest.

## Still open: a hoard that a quorum needs

If a signer's links are slow for over 500 ms, it may need a liar's block for its quorum. It then builds on whatever lies behind that. If the others hold twins of that history, they have no room for it, and the signer is left out until it falls below the floor. `TestASignerThatBuiltOnAHoardIsNotLeftOut` is still expected to fail.

| cure, on paper | why not |
|---|---|
| Never build on a hoard | An honest signer's history can be as heavy, and five must pay. |
| Wait longer for a heavier history | A slower link brings the same, and five signers pay later. |
| Give a left-out signer's history the room of a standstill | A second liar can pose as left out, and so fill disks while the rounds run. |
