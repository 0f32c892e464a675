# Python blamed the ledger for a halt

**Found by** an independent tester of milestones. Against a halted group, `withdraw` ended with `no_ledger`, though the ledger was up.

**Cause.** A halted signer stops reading the ledger. The client took every signer without a connection for one whose ledger is down.

**Fix.** Three halted signers give the reason `halted`. The Go client makes no such inference.

**Test.** `test_a_halt_is_not_blamed_on_the_ledger`.
