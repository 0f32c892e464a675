# The last false answers

The list of known issues still had answers that were wrong, and not only slow. Nothing here was timed. Unless it says otherwise, the options that lost were not built.

## Events of all treasuries

One cursor serves every treasury that lists a key. While one had dropped the key, the cursor moved past its deposits, and the reader was never told.

| option | verdict |
|---|---|
| Go on showing that treasury's events | A stolen key would read for ever. |
| Send the missed events when the key returns | They lie behind the cursor, and clients match signers' streams by rising numbers. |
| Have every client send `covers`, as the gateway does | A reader that starts while the key is out sees nothing amiss. It would have to store the set. |
| **End the stream while a treasury that once listed the key doesn't** | Chosen. It needs no memory at the reader. `without` names the treasuries that are gone on purpose. |

The check runs on the signer's loop, with the read that it guards. In the HTTP handler, a key could leave and return between the two. The plan [stores the removed keys](volume-and-dropped-keys.md) for a restart.

## The order of a gateway's items

The gateway gave its client one item at a time, and the client cut batches wherever it liked. Waiting for each item would take a round trip each. So the client got `SendTogether`, whose calls it never parts: not in the queue, when a treasury moves to its lane, or when it samples postponed calls. A call of over 500 goes in two stages. Cancels and approvals form stages of their own, within which they still race.

`retry` was true when the client had asked a second signer. Reporting it only after a single try would err the other way, and a back end that debits on a false `retry` would debit twice. No set of signers can vouch for it, so the gateway leaves it out.

## Stalls of other treasuries

An earlier survey fed `quorate_stalled`, so one empty wallet raised the alarm that payments have stopped. It also read every empty treasury again each second. The new one reads only those that an epoch has woken, and feeds a count of its own. Keeping the counts in the plan would survive a restart, but every epoch would pay for it, and not one pass a second.

A retired treasury 0 is no longer a stall of its group. The gateway's health names stalls but stays 200, or a pause would take every gateway out of its load balancer.

The watchdog blamed the disk for any turn of over a second, also while a signer was catching up. It can't know the cause, so in those phases it now names none. The long turn itself was not looked into.

## Volume

To give a cancelled amount back, the plan must know whether it is still in the window. Taking it from the newest slice would let a requester cancel an old request and exceed the limit. A request's number doesn't say when it was counted, since a held one counts from its release. So a counted request has a page with that epoch while it waits, and a quota's slices keep their last epochs. A requester with no limit of its own pays for one test of a bit.

An estimate now goes through the same test of volume as an admission, at the signer's clock, since the group's time stands still while it is idle.

## A successor's operators

The close fixes the policies, and only then did a smaller successor turn out to lack approvers. Capping `approvals` would weaken a policy unasked. `succession close` now reads what each treasury needs, and asks for `--operators` if that is more than one.

## Left as limits

- **The books' time** after three clocks run ahead. That is one more fault than the group tolerates. The fifth-highest clock is stale after an idle spell, when three reports apply a deposit. Letting the time fall would reopen periods that have ended.
- **Opening coins are not deposits.** Listing them would keep 30 million rows for ever, and a back end would credit them to customers.
