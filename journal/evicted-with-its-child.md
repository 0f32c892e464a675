# A payment that was evicted with its child waited until fees fell

**Found by** the simulation's miners. It was a known issue.

**Cause.** Each further child spent the last one's output. Nodes take a package of only one parent and one child, so the grandchild brought nothing back.

**Fix,** in plan 6. If no node has taken a grandchild by the time that two blocks have passed it, the payment begins a new line of children on another output of its change. No coin is in two templates. Once the payment is mined, the first child and the grandchild are a package.

**Cost.** The grandchild's fee and two blocks come first, since the plan has no other sign of an eviction. It was tested only with simulated nodes.

**Test.** `TestAPaymentThatIsEvictedWithItsChildConfirms`.

## Still open

None of these remedies was built.

| case | remedy | why not |
|---|---|---|
| A payment whose only free output went to the first child (`TestAPaymentWithOneChangeThatIsEvictedWithItsChildConfirms`) | Keep a second output in every payment | That output and its later input nearly double every payment's fees. |
| A payee fills its cluster | Chain only on the group's own fan-outs | Payments on one fan-out are one cluster too. So only no chaining would do, and a coin would pay 1 request a block, where it pays 22. |
| A sweep | Give it change for a child | That change needs a sweep, which has none. The stored form of a sweep has one script, and audits and salvages tell a sweep by its outputs. |
