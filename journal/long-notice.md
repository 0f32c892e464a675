# A long notice with one bad bit kept its signer in recovery

**Found by** an independent tester of the core, as a regression of 34157fd.

**How it showed.** Under heavy load on far links, a stored notice had 14 or more runs of templates. With one bad bit in it, the signer copied a peer's state three times a second, for ever.

**Cause.** The value had grown past 255 bytes, so the store kept it in a volume and not in the index. Nothing mends that key, since it had always been in the index.

**Fix.** At most 13 runs are stored, and the last covers the rest. The point then gives way only once the templates between those are confirmed too, which is later and never sooner.

**Test.** `TestAStoredNoticeStaysInTheIndexAndKeepsAllItsPayments` fails without it. The tester's script can no longer set its case up: of about 3,000 notices, none had more than 13 runs.

**Cost.** A signer that read another ledger under such a load may halt where it would have gone on.
