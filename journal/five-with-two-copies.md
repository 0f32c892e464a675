# Five honest signers paid nothing if two ran on copies

**Found by** an independent tester of regressions. Release 0.4.0 paid. One copy beside one empty disk stopped them too.

**Cause.** A copy was nobody's intact peer, and needed four. With three originals, nobody could go first.

**A wrong answer first.** The wait was kept once, since a third fault would make paying unsafe. But the promises allow two, and within two it is safe: the five then do just what they do on two old disks that nobody has noticed, which the models cover.

**Fix.** A signer on a copy or an empty disk counts another copy as one of its four peers, if:

- it hears a quorum, with fewer than four originals;
- it and all the copies and empty disks that it hears, or has counted in this run, are no more than the faults that the charter allows; and
- it has run for two seconds, as a restored backup does, so that all peers have had time to answer.

Three of its peers are then on originals, and those meet every quorum. So copies alone lose nothing, however many there are. Once it is level, it is the fourth original that the others need. No message changes.

**Cost.** Margin beyond the promises. Two old copies and a liar, with the other two signers away, used to wait. They can now forget a request that only those five had. Copies that are started two at a time beside three originals now join without the operators' word.

**Tests.** `TestFivePayThoughTwoOfThemRunOnCopies` was expected to fail. It now also uses old copies, an empty disk and backups, and demands a refusal that only one original knows. `TestFiveWaitIfThreeOfThemRunOnCopiesOrAreEmpty` is the bound.
