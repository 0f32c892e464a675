# Funds stayed behind a dead successor

**Found by** an independent tester of the salvage, on btcd. Group A, of two treasuries, was salvaged into B. B died before the move, and was salvaged into C. `move` then took neither charter.

**Cause.** A move went only to a direct successor, and with several treasuries only to one that runs.

**Fix.** It also goes to a group whose charter names A as an earlier one. Numbers and ids pass down unchanged. It demands B's operators' checks, since it makes C's handover final, and A's, since nothing else would ever ask for those.

Moving to the dead B was the other option. But only running signers can show that a charter is no draft, and C's names B by its address alone.

**Cost.** A's directory must list B, and both sets of checks must lie in or under `--checks`.

**What stays.** An independent tester had a payment of A's mined after C's founding. Its id stays `ambiguous` at C, which takes late payments only from B's checks. Nothing is paid twice.

**Test.** `TestFundsCanMovePastADeadSuccessor`. With real processes, either set alone was refused, and with both C paid from the funds.

That tester also found that `move` refused if B had closed, since it took C's handover for A's. It now judges only its own by that. Only the tester's script shows this one.
