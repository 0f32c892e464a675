# A signer keeps an idle group busy

**Found by** the simulation, in seed 1000000000013 and others. One cause is mended, and two are open.

## Mended: a fee rate that is never ordered

A signer asked for rounds until a block of its own with the present rate was ordered. If its blocks all lose to twins, as a second copy's can, that never ends: 708 rounds in 5 s.

It now gives up after losing 16 such blocks in a row. The cost is that its rate then reaches the order only with the next round that anyone needs. The test is `TestAFeeRateThatOneSignerCannotGetOrderedKeepsNoRoundsGoing`.

I took this for the seed's whole cause. The seed still failed.

## Open: health's own reads

A signer that trails makes reads to show that it is level. One that fails is followed by the next at once. I tried a pause after a read that fails among the signer's own twins, doubling from 5 s to a minute.

| rounds in 80 idle seconds; depth 16, and blocks that count as the largest | as it is | with the pause |
|---|---|---|
| one signer runs twice, and lies about its clock | 5,616 | 1,149 |
| two run twice | 8,314 | 7,957 |

The seed passed with both changes. But the second row shows a further cause, which I didn't trace, so the pause is not in the product.

## Open: a liar that begins rounds

`TestALiarCannotKeepAnIdleGroupRunningRounds` has a liar begin a round every 50 ms. An honest signer whose client reads the balance that often causes 600 rounds in the same 10 s, and its blocks carry no proof of the reads. They are marked urgent, but a liar can set that mark. So a limit on joining would slow honest reads too, or pass only this test. None was built. A cure needs blocks that prove their demand, which is a new format.

## A second try at the rounds that outlast the lying

I showed one signer a chain that nearly fills an allowance, and the others a twin of its head. Then the liar ran the real program. The group fell silent within five rounds, on links of 1 and 40 ms, with and without a signer down. So [that stall](simulation.md#two-seeds-that-upgrade) still has no test.

## A signer that only runs twice

The busy seeds above all had copies that lied too. `TestASignerThatIsStartedTwiceLeavesAnIdleGroupIdle` runs honest copies of one or two signers: on a current, an old or an empty disk, heard by all peers or by some. In 48 seeds the group ran no round in 30 idle seconds. Nor did seven real processes in 20 s, in six runs with a copied or an empty folder. So since the fee rate was mended, the known issue is about liars only.
