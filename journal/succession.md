# Replacing a group without paying twice

**Problem.** Members make the address, so replacing an operator means a new group. Release 0.2.0's runbook said to set one up, withdraw the funds to it, and "settle every open request first". But clients are told that sending an id again is always safe, and settled ids are sent again too: by a back end that replays its queue, or by someone who runs last week's payout file. [replace-by-0.2.0.txtar](../experiments/replace-by-0.2.0.txtar) follows that runbook with real processes. On `bf87e32` the id `paid` gets a second transaction, and the withdrawal of the funds is refused with `amount_limit`.

Only the chosen design was built. The others were set aside by argument. A group that can't vote is [salvaged](salvage.md).

## How the ids travel

| option | why not, or why |
|---|---|
| The successor asks the old group about each new id | The plan would depend on something outside the order, and the old group could never stop. |
| Change the members inside one group | It keeps the ids for free, but every quorum rule, chain and receipt would need epochs of membership. |
| A Bloom filter of the old ids | It can't give the old txid, or tell a retry from a conflict, and a false hit refuses a good id. |
| Copy the old checkpoint | Its bytes hold the old wallet's coins and change with every epoch, so two operators would not get the same digest. |
| **A file of all requests, whose SHA-256 is in the charter** | It is what opening coins already do. It is read through the list that `audit` uses, where three signers vouch for each row. |

Inherited requests become the successor's first records, under the same numbers. So the look-up of an id, the list, checkpoints and recovery from an empty disk needed no new code, and a second successor is no special case. Equal numbers also keep "recorded under version 1" meaningful for renamed keys.

`BenchmarkInherit` founds a successor on a real disk. The most heap in use was 98 MiB for 2 million ids and 85 MiB for 20 million. It took 3.7 and 2.2 µs an id, in single runs with a load average of 60 on 32 cores, so those times are only a bound. Nothing was run with hundreds of millions, where the id filters grow to their cap of 384 MiB. The export's speed was not measured.

## Two votes, not one

The successor's address is known before its charter, so one vote could close the group and name the address. The funds would then leave before anyone could check the charter, which can't exist until the list is final. With two, `succession sweep` reads the list again and refuses a charter that lacks it. The price is a second reading while payouts are stopped.

The successor begins paused. Otherwise a requester that switched before the funds arrived would have its ids refused for ever with `insufficient_funds`.

## The sweep

| option | why not, or why |
|---|---|
| Lift the limits, and withdraw `spendable` | Every requester's key could take everything meanwhile. It would also merge all coins first, 64 at a time, and miss later deposits. |
| Exempt one address from the policy | A requester would choose the time and the amounts, and the closed group would have to admit ids. |
| **Templates that pay no request** | Up to 128 coins each, paced like consolidations. Each coin is spent once. |

In one run of seven real signers, with one killed a second into the sweep, 165,497 coins left in 1,293 transactions, and the audit passed. The 822 that stayed held 382 satoshis on average, less than the fee to spend one. That group's 50,000 ids of 37 characters made a file of 5.2 MB. The run was not timed.

The address can't be changed once it is approved. That spares storing a script with each template, and three operators can still pause.

## Held requests

A removed key's requests can stay `received` for ever, so waiting for them would let a thief block a succession. Refusing them would take a status back. Letting the successor release them would need their keys in the file, and an audit that tells which group paid an inherited number. They are handed over as `received`, neither group ever pays them, and their status says so. The old group must not release them either, or the file would be false.

## The votes' bytes

0.2.0 refuses a block with an unknown action. If newer programs accepted one, a single faulty member could split a group during an upgrade, with an approval that nobody else need sign. A block's validity can't depend on the plan's version, since blocks are checked before they are ordered. So the two votes are encoded as a resume and a policy for a version of the rules above 2^62, which 0.2.0 verifies and ignores. Its own code decoded and verified both.

## Under faults

Seeds from 10^12 on close the simulated group at a random point of the storm. They have a range of their own so that no earlier seed changes: the table of paths for the fixed seeds was the same before and after.

Of the first 800, 615 closed during the storm and 541 gave a handover in it. They found no fault in the close, the handover or the sweep. One failed on the known cap on events, with twins keeping an idle group's rounds running. An earlier pass, before the notaries were asked, had one stall with two liars' twins. Neither group had closed.

None of the first 150 runs had a request held at the close. So four seeds in 13 now follow the stolen-key runbook with shared transactions, and close once something is held, which 71 of the 800 reached. Two checks were wrong for a closed group: a client's wait for a held request never ends, and a sweep needs the resume that ends a pause.

Two others were first relaxed too far. A balance could be short by anything up to all that was ever swept, and a signer's word that a request was held excused it. A planted close that held every waiting request passed the first 60 seeds. Now a balance must be exact for the sweeps planned by then, and a hold needs a pause that lacked the request's key. Three of the 60 catch that bug, and the first 400 pass without it.

The notary runs on goroutines, so only its rule for what to sign is simulated, against each signer's state.

## Wrong guesses

- That health needed no change. A swept group said that it refuses requests for lack of funds, so `closed` became a cause of its own.
- That the key bindings were all that says whose an id is. Version 3 also stores which names have a past, and which old records a retry has claimed. Without the claims, another payment under a claimed id would have been paid by the successor. They are in the file, and a closed group makes no more.
- That opening a store restores the names' order. It first numbered the charter's names, which for every earlier group are the first ones. A successor with other names would have looked for ids under the wrong requester after its first start. Every test with one name passed; the one with a renamed key and two successions failed.

## The rules in plan 5

A group ends in two changes, each approved by five. Neither can be undone, but a later vote can redirect the sweep. The [runbook](../docs/succession.md) has the commands.

| | rule |
|---|---|
| close | No id is recorded again. Admitted requests are paid, but those that are held stay `received` and are never paid, by this group or a later one. One that a pause holds after the close can still be released until the resume, or later if it then lacks only volume. If the funds or the limit then cease to cover it, as when fees rise, the handover waits: raise them, or cancel it. So once the rest are confirmed, the list of requests is final. |
| handover | A file with every request and its outcome, the requesters' names, and their keys. It also has the addresses of the group's ancestors, which no successor may have. It takes about 100 bytes for a confirmed id of 36 characters. |
| successor | Its charter names the old address, the number of requests and the file's SHA-256. It begins paused, with those requests under their old numbers, and numbers its own on from there. They are answered, listed and handed on like its own, but make no events. A key keeps its name. |
| doubts | A withdrawal is `ambiguous` if an inherited request has its id, address and amount under another name. So is one with the address and amount of a payment that a salvage handed over [with no id](../docs/salvage.md#payments-with-no-id), until five operators assign that. |
| sweep | Once no admitted request lacks a template, every confirmed coin goes to the successor's address, largest first, 128 to a transaction and eight transactions at a time. Later deposits follow. Only the policy's fee rates apply, and a pause stops it. Coins that aren't worth spending wait for a lower rate. |
