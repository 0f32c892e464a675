# Freezing plan 5

**The problem.** Release 0.5.0 (683b6bd7) has plan 5, and must upgrade one signer at a time. A fix that changes what an epoch derives or stores, with no check of the version, makes the first upgraded signer diverge. An independent reviewer made seven such changes: the golden history missed six, since it has no second treasury, review, retirement or Bitcoin.

| option | why not |
|---|---|
| Copy the package into `past`, as for plans 1 to 4 | It has 11,000 lines, and two packages need a conversion of the state at the switch. |
| Raise the state's format | Stored bytes are attested, so old and new signers would differ at once. |
| **One package, which branches on `agreement.since(6)`** | Chosen. |

The gate moved into `agreement`, which every account can reach. Its stored bytes are the same.

**What guards it.** `TestPlan5DerivesWhatItDid` is that reviewer's test, which caught all seven changes. It hashes 100 histories with all features at once, and the hash was taken at 683b6bd7. The golden history lost its flag `-update`. Both now have signers that say they know only plan 5. `TestAllFeaturesAtOnce` runs the same histories into plan 6, half of them with the switch in mid-run.

Four tests counted epochs or expected an idle group, and met the switch in their second epoch. Their charters now begin under the latest plan, and their assertions are unchanged.
