# The page showed treasury 0 as any other

**Found by** an independent tester of the page, in Chromium.

**How it showed.** Each treasury's page had treasury 0's address and stalls under its title, and suggested a `cancel` that acted on treasury 0. It missed the group's pause and the votes for that, a retirement, and a lack of funds. The requester `2/shop` led treasury 0's look-up into treasury 2.

**Cause.** The template read the charter and the signer's health, whose plain fields are treasury 0's. Only two of them were overwritten for the chosen treasury, and the group's own rules were never read.

**Fix.** The type `shown` has all that the page says of one treasury, with its name for commands. `Health.Of` narrows the stalls, for the API and the page alike. The read that fetches the treasury's rules fetches the group's too.

These had causes of their own:

| fault | fix |
|---|---|
| A cancelled, unknown id had an amount of 0 and a time of receipt. | It has only its status. |
| A request that a retirement ended was "not approved in time". | Its record doesn't say which ended it, so the message for `expired` names both. |
| Amounts broke on a phone, and the header hid the balance's title. | Two rules of style |
| A stop cleared the typed id, and a requester's field stayed empty. | The form is always there, and an empty field takes the first value that comes. |
| An unknown treasury gave a bare 404. | The 404 is a page, with a link back. |

**Cost.** One more question to the signer's loop at each refresh of a further treasury.

**Tests.** `admin/shown_test.go`, and `TestThePageOfSeveralTreasuriesInABrowser`.
