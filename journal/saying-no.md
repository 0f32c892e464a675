# An approver says no

**Problem.** In a trial as an exchange, a reviewer who found a bad payment could only let it expire. `quorate cancel` under an approver's key answered "the policy doesn't list this key", with exit code 3.

**The code of a rejection.**

| option | verdict |
|---|---|
| A new code, `rejected` | Lost. Both clients of 0.6.0 let only `cancelled` and `expired` follow `pending`. To them any other refusal contradicts the acknowledgement, so a waiting call would resend, and shun honest signers. Receipts, handovers, salvage and the audit each list the late refusals too. |
| `cancelled`, with a page of names and reasons beside it | Chosen. None of those changed. The cost: no receipt covers the reasons, so clients take them from three signers, as they do fees, and a successor doesn't inherit them. |

**Who may reject.** The first design let any key that can approve reject alone. But with no `[[approver]]` the operators approve, with the key that their signer holds. After an upgrade, one faulty signer could then have used up the id of every reviewed request, under a policy that nobody had changed. So there it takes a weak quorum. With five approvals of seven, three noes are also exactly what makes approval impossible. A listed approver rejects alone, since five operators chose it.

**Under plan 6.** To 0.6.0 `reject` is an unknown field, which makes the item invalid and leaves the block valid. So the new parser's item is blanked in the same way until plan 7 begins, as `if_repeat` is under plan 5.

**The reason** is checked by fixed ranges of characters. `unicode.IsPrint` would have been shorter, but its tables change with Go, and signers must agree on every item.

**Wrong guesses.**

- `Result.Rejections` was first a slice. That stopped results from comparing with `==`, which programs may do. It is now a small comparable type.
- The first simulation sent rejections only around new requests, and 60 seeds ended in 5 sightings of a rejected request. Aiming at requests that are pending gave 111 in 30 seeds.
