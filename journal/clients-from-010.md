# No documented order kept the clients of a 0.1.0 group working

**Found by** an independent tester of the clients, on testnet. New clients don't work with signers of 0.1.0, which know no receipts. Upgraded signers turn the clients of 0.1.0 away, since their batches name no charter. The changelog said "clients first" in one place and "clients last" in another.

**Cause.** The first was written with signers of 0.2.0 and 0.3.0 in mind. The second was true until batches had to name their charter.

**Fix.** The runbook now has the clients switch in the stop that this upgrade already has, between the third operator and the fifth. No code changed. Letting either side fall back would bring back a yes on one signer's word, or a trial's batch that is good in production.

**Test.** None is new. The tester's script tries only the two old orders, and so still fails. It does show both halves of the new one: old clients pay at old signers, and new ones at new.

**The whole runbook** was later walked on testnet, with real signers and both command lines at each step. The old one paid with one and two signers upgraded, and the new one with five, six and seven. So the clients add no gap to the signers' own stop. In that stop neither gave a final error. All 59 ids were then sent again, and the ledger had 59 payments.

**Cost.** Requesters must take part in that stop. One that is late waits, and loses nothing.
