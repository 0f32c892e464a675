# What a call and a group take on in an outage

## A batch that is ordered late in its call

It had no time for a second look, and answered `undecided`. [An earlier note](late-looks-and-returns.md) rejected a longer call, since clients count on its 5 s. They don't: the API allows 10 s, and the Go client 12. So a batch now has at least 3 s from when it is ordered. One that is never ordered still ends after 5 s.

## What a slow group acknowledges while the ledger is away

Only a count bounded that, so a slow group owed minutes of work at the ledger's return. [A bound by time](overload-beside-signing.md) moves that wait to the clients. That is the right place, since promise 5 is about what was acknowledged. The bound is now eight seconds of signing.

Nothing is paid in such an outage, and the load before it says nothing of capacity. So the bound goes by the speed of signing. My first try used the running mean, which counts no input as over 1 ms, and so took the test's signers for twice as quick as they were. It now uses the best run of 128 inputs, which a freeze can't spoil.

On real signers that figure was up to twice the library's true speed, so the bound errs towards the old count. Signing during the outage would be better still, but a signer must not sign before it has read the ledger to its end.

**Tests.** `TestABatchThatIsOrderedLateInItsCallGetsItsVerdicts` and `TestWhatASlowGroupTakesInAnOutageIsPaidWithinSeconds` were expected failures, and now pass unchanged.
