# A read hung beside a dead signer

**Found by** an independent tester of the clients. In a busy 6-of-7 or 3-of-5 group with one signer dead, about one `quorate balance` in four ran into its timeout. With two of 5-of-7 dead and operators voting at once, so did about one `pause` or `resume` in 130. Release 0.3.0 did neither.

**Cause.** When answers differ, the Go client asks the same signers again, once 100 ms have passed since its last call. Our mend for [reads without a quorum](reads-without-a-quorum.md) made it try signers that are down too, every 100 ms. Each such try put the new pass off.

**Fix.** A pass is timed from its beginning, and ends when nobody is left who has neither answered nor failed in it. The tester proposed timing it from the last answer. That would have left a twin: with two dead signers that fail slowly, there is always one to try, and the check was never reached. The Python client rests each signer by itself, and has neither fault.

**Test.** `TestSignersThatDisagreedAreAskedAgainBesideDeadOnes` has both cases, and both fail without the fix. The tester's script then made 229 reads, none over 0.3 s.

**A twin.** Another tester had two near signers answer `overloaded` in turn, and no other was ever asked. Release 0.3.0 hangs there too. Those that have failed in a pass now come last, as the tester proposed: `TestTwoNearSignersThatAreAlwaysFullHoldUpNoRead`.

**Cost.** None was measured. A signer is still asked at most once in a pass.
