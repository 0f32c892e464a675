# A salvage gave equal payments each other's txids

**Found by** our own review of the salvage. The two smaller faults were leads of an independent tester.

**How it showed.** Two forgotten ids with one address and amount were both `confirmed`, each with the other's txid, if the records listed them in another order than the ledger.

**Cause.** They took the payments in turn. The reader dropped the txids that the records had.

**Fix.** A payment goes to an id only on evidence:

1. Under version 4 of the plan, the tag of a transaction that pays one request is a hash of its id. That also stops `--unpaid` from naming a paid id.
2. Otherwise the records' `txid` and `vout` count.
3. One id that is left takes the one payment that is left.

If more are left, nothing is written, and the error lists them. A template that the folder never saw on the ledger is in the same doubt beside a forgotten equal, since a restored signer may have planned it for another id.

An independent tester of this fix found two salvages that the tag then blocked. A forgotten payment to the treasury's own address was proved paid and left unpaid; it is now confirmed. And two equal payments whose ids share a tag, which has 32 bits, took one txid; a tag now counts only if one id and one transaction have it. That tester also showed the salvage asking which of 40 equal requests were unpaid, and then refusing each guess by the tags. Tags now settle that before anyone is asked.

**Rejected.** Handing such ids over as confirmed with no txid. The API, the receipts and both clients promise one.

**Two smaller faults.** `succession check` passed a file that confirmed an id of `--unpaid`. It now fails, unless the folder has that id's template and no forgotten equal was passed over. And `--ids` took one form for all of a requester's files; it now takes a path too.

**Tests.** `assign_test.go` and `test/cli/halted.txtar`. One earlier test now gives a txid for two equal payments. Another, of a template that is a forgotten id's transaction, now runs under rules 1, since a tag rules that out.

**Cost.** Equal forgotten payments of an earlier plan, or in shared transactions, need txids in the records. Where no requester was ever told one, any sharing out agrees with all that was said, but a person must write it down. The salvage holds about 100 more bytes for each transaction, by the size of the entry.

**Later.** An unpaid id could still [take the payment of one that the records leave out](salvage-omitted-id.md).
