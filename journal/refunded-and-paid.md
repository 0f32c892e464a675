# The manual had a back end both refund a withdrawal and pay it

**Found by** a tester, whose script took its rules from the manual's text.

**How it showed.** A retirement refused a pending request. The back end sent the refused id to another treasury, which paid it. Then the first treasury's webhook came, and the back end refunded it.

**Cause.** Two pages gave two instructions for one refusal, and the check before a refund left out the treasury.

**Fix.** An id stays with the treasury that it was first sent to. At a retired one, the back end cancels each unfinished id. A refused id is refunded, and any further payment has a new id. The commands' message says the same.

**Test.** `TestTheManualGivesOneRuleForARefusedID`.
