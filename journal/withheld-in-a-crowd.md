# A withheld confirmation was found late among many waiting calls

A lead from an independent tester of the clients. The ledger took 30 s to confirm, a client sent 1,000 a second, and the stream's signer left out one line. That call timed out in one run of six.

**Cause.** After 5 s every waiting call is overdue, and both clients looked up 256 a second, in turn. Among 30,000 a turn takes two minutes.

**Fix.** Each look-up also takes the oldest calls. The honest ones among those soon leave, so a withheld one is among them within moments of its confirmation. The tests are `TestTheCallThatHasWaitedLongestIsLookedUpWhateverTheCrowd` and `test_the_oldest_call_is_looked_up_whatever_the_crowd`.

**Not chosen.** Looking every overdue call up each 5 s: with 200,000 in flight, that is 40,000 results a second at three signers. Taking only the oldest: held requests would fill those places for ever.

**Cost.** Up to twice the look-ups while the ledger is slow. With over 64 older calls that never finish, a withheld one still waits for its turn.
