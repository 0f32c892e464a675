# A salvage gave one requester's payment to another's equal id

**Found by** an independent tester of [the search by tag](salvage-shared-search.md), on real processes, with whole records.

**How it showed.** A forgotten shared transaction had paid a shop's `invoice-7`. A second requester had an unpaid id with the same text, address and amount. The salvage and all seven checks passed. The successor called the second one's id `confirmed`, and the shop's `received`. Sent again under a new id, as the runbook says, the invoice was paid twice.

**Cause.** A tag hashes one requester's name and the ids, since a transaction pays for only one. The salvage asked for the tags of lists that mixed requesters, and got that of the first one's name. So the wrong list fitted with certainty, where we had counted on two in a million.

**Fix.** A mixed list has no tag, which also mends the check of tags. The search goes requester by requester, so another's equal ids no longer use up its tries.

**Twins.** The other two users of a tag ask for one request's. The plan never mixes requesters.

**Test.** `TestASharedTagGivesNoPaymentToAnotherRequestersEqualID`. Both of its halves fail without the fix. The tester's script passes in both forms.

**Cost.** The chance of a wrong list now counts once for each requester that has ids for all of a transaction's outputs.
