# Twice the volume limit could leave after an outage

**Found by** an independent tester, from the code. It was reproduced on the plan alone.

**Cause.** An amount was dated by the votes that commit it. If the ledger or the quorum was then away for a window, the amount had expired before it left, and the next window's payments went with it.

**Fix.** Under version 4 an amount stays undated, and so counts, until the ledger holds its templates and all before them. That epoch goes in the hash chain, and its votes give the date.

**Test.** `TestWhatAnOutageHeldBackCountsFromWhenItLeaves`.

**Cost.** A group with a limit may need one more vote after a payment is submitted. While the ledger lacks a template, neither its volume nor that of later ones comes free.

`joinSmallest` is reached under every version, but only version 4 has amounts that await the ledger. `TestEarlierRulesKeepTooManyUndatedAmountsAsTheyDid` reaches it under versions 2 and 3, and gets the chain and the pages that 0.3.0 does.
