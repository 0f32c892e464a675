# Two reads that left rows out

## A list since a time

Inherited requests, and those from before 0.5.0, have no time. `since` counted them as earlier than any time, so a successor's `list --since 2020-01-01` showed none of them, and exited with 0.

| option | verdict |
|---|---|
| A count of omitted rows in each page | Each client must agree on it and pass it on, and a program that ignores it still misses rows. |
| An error for such a time | A back end that asks for the last day would fail for a day after a succession. |
| List them, unless they are proved earlier | Chosen. It is one decision at the signers, and such a row shows itself by its lack of `received_at`. |

My first bound for "proved earlier" was the time at which the books began. But a first epoch with fewer than three clocks begins them at second 1. The bound is now the first time that the books gave a request or a change of rules, which a quorum's clocks set. The cost: a group that has done nothing since its upgrade lists its old requests for any past time.

## A reader's stream

A stream that named no requester had everyone's requests for a reader, and only its own once a policy made that key a requester's. The signer ended the stream at the change, and the client opened it again with the narrower meaning.

Having the client remember the first meaning fails at its next restart, since a cursor doesn't say what it was for. So such a stream now has one meaning, the key's own requests, and a key with no name must ask for `requester=*`. Three cases were not in the first description of the bug:

- An operator's key narrows in the same way, and so does the stream of confirmations.
- At `ADDRESS.all`, a key can have a name in one treasury and only read another. That stream now ends with `conflict`, like one that would pass over a treasury.
- The gateway's cursor remembered a requester's name, and not the lack of one. A reader's webhooks would have gone on under the new name. They now wait.

A stream of deposits alone is the same for every key, so it needs no name. Lists keep their old default, since they have no lasting cursor.
