# Calling a key unknown

## The problem

The [outside check](independent-check.md#receipts-rules-and-restores) got `key_not_listed` for a key that another signer had already shown in the rules (seed 8, at 81b64f0). The signer had been split off for a second. It answered from its own copy of the policy whenever it thought itself ready, and it can't know at once that it is cut off. Reads got `unknown_requester` the same way, which is final.

## Options

Only the last was built, so the costs are counted, not timed.

| option | cost | why not |
|---|---|---|
| Weaken the manual | None | Every caller would need its own retries after a change of keys |
| Trust a policy that was fresh a moment ago | None | Any such window gives the same wrong answer, less often |
| A read barrier for each call | One ordered read a call | A stranger needs no credential, and could fill the signer's queue of calls |
| Join the barrier in progress (`singleflight`) | One read at a time | It may have begun before the change that the caller saw. Planted, this fails `TestNoCallTrustsABarrierThatBeganBeforeIt`. |
| **Join the next barrier, and space them** | 800 calls in 2 s take 9 barriers | Chosen |

Barriers begin 250 ms apart and may overlap, so a call waits for one only: 2.25 s at most. The key is looked up in the policy that the barrier read, because the signer publishes its own copy later in the loop's turn. Every failure gives the same `recovering`, so a stranger learns nothing of the cause.

## What it costs

- Strangers can keep an idle group running rounds, for four reads a second at each signer.
- They can fill the 256 places. A new key then gets `overloaded`, but only at a signer that has yet to learn of it.
- An operator's key takes no barrier, since `health` must work without a quorum. If that key has just become a requester's too, a signer that lags reads it as only an operator's.
