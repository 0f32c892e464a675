# A late payment left a salvage with its funds split

**Found by** an independent tester of the salvage of several treasuries, on btcd.

**How it showed.** A signed payment was in no operator's mempool, so its id was handed over as unpaid. It was mined ahead of its treasury's move, while the other treasuries' moves went through. `check` refused the handover, and `move` and `resume` asked for new checks.

**Cause.** The only remedy for a handover that lacks a payment was a new handover. But further treasuries' addresses follow from the charter, and so from the handover's digest. On Bitcoin no check can rule out a later payment before the coins have moved.

**Fix.** A founded successor can be told. `check --successor` signs such payments as late, each with its request if a template or a tag proves that. `move` takes those checks. `succession assign --checks` is a vote that adds the payments: one that all the checks give to the same request confirms it, and any other becomes unassigned. `resume` refuses until the history of rules has each.

| option | verdict |
|---|---|
| Derive the addresses without the digest, and found anew | It drops the successor's votes and cancels, needs the first start block again, and changes every client's derivation. |
| Let `move` go on, and salvage the successor in turn | A third set of keys, and a second move. |
| Let `resume` pass | The id would pass for unpaid. |
| A vote that amends the handover | Chosen. It serves one treasury too. |

Staging this showed another bug. A salvage on Bitcoin refused a sound node as one that "lacks some of the group's history", since it compared the folder's position with its own index's. Those differ once a deposit has come before its address was watched. The advised `--ledger-lost-history` would have switched off the search for undone deposits. On Bitcoin it now goes by the folder's deposits and payments alone.

**Cost.** A round of checks, and a vote for each treasury with a late payment. An assign has a second encoding, which is valid only under a charter that names a salvage, and so only in plan 6.

**Tests.** `TestASuccessorLearnsOfPaymentsThatWereMinedAfterItsFounding`, `TestALatePaymentHasARequestOnlyIfAllChecksProveIt`, and on btcd `TestASalvageEndsThoughAPaymentIsLateAndDepositsGoOn`.
