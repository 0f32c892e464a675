# In Python, one undecided withdrawal kept its whole batch from an answer

**Found by** an independent tester who recorded the clients' calls. With signers 120 ms apart and the ledger down, one caller asked for more than the funds. Others in the same batch were `committed` at the signers, and ended after 25 s as unknown.

**Cause.** A signer holds a batch for its second look, for 20 rounds. The client gave each try 2 s, and then sent the same batch elsewhere, for ever. Go gives a try 12 s.

**Fix.** A batch gets the signer's own limit of 5 s on top of the client's patience. Once the patience is over, another signer is asked in any case.

**Cost.** A frozen signer keeps a connection for 5 s longer.

**Test.** `test_a_batch_that_every_signer_holds_for_a_while_is_answered`.
