# A test of damage leaned on a read that nothing promised

`TestAGroupOutlivesDamageAtEverySigner` failed once, under the race detector on a very busy machine. In "the plan finds it", one signer never found its bad page, and was otherwise well.

The step sent each damaged request again, so that every signer's plan would read it. But a retry of a settled request takes no round. The other signers read the page only because the notary asked them for a receipt, and it asks only those that it hears at that moment.

The step now also sends another amount under the id, which goes through the order. Its limits and checks are the same. With that amount alone it passed 22 runs of 22, of which 12 had the race detector. A second reader found it sound, and asked to keep the plain retry beside it.

**Not shown:** that this was the cause. The old test passed 16 further runs. A first guess, that some links were still down after the restart, was wrong in 45 restarts of 45.
