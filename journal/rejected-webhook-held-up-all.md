# One webhook that was always rejected stopped every treasury's

It was a known issue. `Webhook.post` tried the message again in place, for ever.

**Fix.** A gateway of all treasuries parks that treasury at its cursor, as it does one that drops the key. It tries the parked message once a second, and reads that treasury's events again from there when it is taken. A rejected batch is first split by treasury.

A failure of the whole back end should reorder nothing, and can't always be told from one bad event. So 400, 409, 413 and 422 park after three tries. No answer, 408, 429 and 502 to 504 never do. Any other status, such as 500, parks after a minute.

**Tests.** `TestARejectedWebhookHoldsUpNoOtherTreasury` and `TestAParkedTreasuryCatchesUpInOrder`.

**Cost.** After a parking, order holds only within each treasury. The others wait while a parked one catches up.
