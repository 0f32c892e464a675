# Two more refusals that came too soon

**Found by** a tester, on the simulated ledger. Both used up an id with `insufficient_funds`.

## A row that was too dear

**How it showed.** At a high fee rate, a row between `spendable` and the balance got `fee_limit`. A later row of its batch was admitted, and the first row's next copy was refused.

**Cause.** The plan judged the copy again with the later rows' sum added to the funds. But the verdict on fees reads the real coins, so it now came out otherwise, and the row seemed to lack funds by itself. A row that was short of volume could be refused in the same way.

**Fix.** Under plan 8, a row that was overtaken, and whose own turn found no lack of funds, is never refused for funds. For a row that did seem to lack them, only the sum decides.

**Cost.** Such a row gets `short_of_funds` for as long as the treasury remembers it, even if it is far too large.

**Test.** `TestARowThatWasTooDearIsNotRefusedAfterALaterRow`, under both plans.

## Coins that were set aside

**How it showed.** After a closing was cancelled, 10,000 small deposits and a refill came back at 256 an epoch. A withdrawal was refused meanwhile, though the refill had long been confirmed. Only plan 8 sets coins aside.

**Cause.** The check before a refusal asked whether the feed was applied, and these coins had left the feed.

**Fix.** No signer's view of the ledger counts as reached while such coins are owed. So the second look waits for them, as it does for a backlog of entries.

**Test.** `TestNoRequestIsRefusedWhileWhatWasSetAsideComesBack`.
