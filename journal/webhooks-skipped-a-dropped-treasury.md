# Webhooks of all treasuries skipped deposits for good

An independent tester of the gateway showed two ways, and gave a lead to a third.

| how it showed | cause |
|---|---|
| A treasury was created, used and dropped the key while the receiver failed. Its events were never posted. | The gateway kept a cursor only for treasuries that it had seen, and `covers` summed only those that list the key now. |
| An operator's key that was also a requester's lost what came while a treasury lacked it. | Its events were chosen by the key, its list of treasuries by its role as an operator, and `covers` was ignored. |
| A signer could pass a key's removal and return between two pages. | `covers` was checked when a page was sent, and not when its events were chosen. |

**Fix.** One thing now says what a key is shown: its *listings*, which are the treasuries that list it or once did, with its name in each. `GET listings` gives them with a digest. A stream takes that digest, and the signer's loop checks it each time that it chooses events. The gateway parks every dropped treasury at the present cursor, which can't have moved since the listings changed. `covers` is checked in the loop too, and an operator that gives it gets the ordinary check for dropped treasuries.

**Not chosen.** Naming the dropped treasuries in `without`, which needs no new call: a rotation over many treasuries would outgrow a URL. Starting each new treasury from the first event: every creation would read the whole history again.

**Tests.** `TestATreasuryThatComesAndGoesUnseenLosesNoWebhook`, `TestAnOperatorsKeyThatIsARequestersTooLosesNoWebhook`, `TestCoverageIsCheckedWhenEventsAreChosen` and `TestListingsAreTheSameAfterARestart`.

**Cost.** These webhooks need upgraded signers. A signer's start reads the policy's page once more for each treasury whose rules have changed.
