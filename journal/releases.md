# The changelog up to 0.4.0, in full

The changelog keeps only the steps that an upgrade still needs. This is its text at 01c4113, with every fix of those releases. Its links were to that commit's manual.

## 0.4.0

### Upgrading from 0.3.0

| change | what to do |
|---|---|
| A signer's folder gets format 3 at its first start, and earlier releases refuse it. | To go back, start the earlier program on an empty folder. |
| A halt on an unknown spend outlasts a restart. | Follow the runbook. |
| A group whose signers have all restarted answers new requests with `unavailable` until the ledger is back. If it had been restored from backups, it could take an old payment for a new request's. | Retry with the same ids. |
| A signer that sets its disk aside keeps the earlier ones too, and a repair keeps the files that it replaces until all is whole. | Delete `damaged*/` yourself. |
| Off regtest, a group with a charter of 0.1.0 or 0.2.0 refuses batches and read credentials that don't name the charter, since a trial's were good in production. That cuts off earlier clients and command lines, `pause` included. | **Upgrade every client and operator's command line before the first signer.** They work with signers of 0.2.0 and 0.3.0; from 0.1.0, switch them midway. Give the Python client the charter, and let a proxy pass `Quorate-Credential`. Your own code must tag each batch, and sign reads for `ADDRESS/FINGERPRINT`. |
| Under version 4 of the plan a payment's lock time is a tag, so that a restored group can't take an old payment for a new id's. Ledger nodes and `audit` of 0.3.0 refuse such a transaction. | Upgrade those before the signers. Payments wait while the node is old, and an earlier `audit` fails with "the lock time is not 0". |
| Version 4 of the plan begins by itself, and new charters name it. | Upgrade the signers one operator at a time, and check that `quorate health` shows it. To repeat a charter of 0.3.0, give `--plan-version 3`. |
| In a group from 0.1.0, a withdrawal that it recorded under another name is `ambiguous`, and no longer paid again. The clients return that at once. | Have an operator read the request that the error names. |
| Under version 2 of the plan, signers refuse a resume that may pay a removed key's request, even with `--pay-waiting`. If an earlier signer takes such a vote, the group stops until five upgraded ones are up. | Finish the upgrade. Before any such vote, you can also list the key again. |
| A TOML file with two keys that differ only in case, such as `deny` and `Deny`, is refused. The later one used to replace the earlier. | Run `quorate config check`. In a charter that is in use, delete the earlier key, which keeps the fingerprint. Then check that the policy is what was meant. |
| The Python client's pinning failed open beside `truststore` or `pip-system-certs`. | Install the client again. If it ran beside either, replace its key and audit what it called confirmed. |
| A call's results count toward its requester's share of a signer. | If your own code keeps over 100 large look-ups or 60 lists open at one signer, retry on `overloaded`. |
| A ledger node keeps payments to addresses that it doesn't know yet, and gives back those that it dropped. A node that wouldn't start because a treasury "has its coins on this node" sends them on. | Upgrade the ledger nodes first. Each converts its folder, which earlier releases then can't open. Copy a folder of 0.1.0 first, since a damaged transaction leaves it to neither release. |
| `audit`, `faucet` and `ledger deposits` exit with 3 if the ledger doesn't answer, not with 1. | Run them again on 3. |
| A payout file is refused if uneven rows could move its amounts, a title or column may name another unit, it may have been cut off, a row begins like a comment, or a new row has a txid, a mark of payment or a `status` that doesn't say that it is to be paid. | End each file with a line end; it needs one if its last column is the id, or may hold a status, a txid or a unit. Delete rows that are not to be paid. If only some ids begin with `#`, put an apostrophe before those. Try your files with `--dry-run`; the error names the row and the remedy. |
| A flag with two different values, an empty value, or the next flag as its value exits with 2. `010` is ten, not eight. | Give each flag once, and leave out empty ones. Write `--id=--x` for a value like a flag. |
| The results of `payouts.jan` go to `payouts.jan.results.csv`. Only `.csv`, `.tsv` and `.txt` are dropped. | Read the new name, or give `--results`. |
| An interrupted `events --follow=false` exits with 3, and so does a file whose earlier rows can't be seen or are on their way. A dry run with refused rows, and any command whose output is lost, exits with 1. | Check scripts that rely on 0 or 1 there. |
| `init`, `fleet start --found` and `succession sweep` need the ledger's answer. Without it, they could found a spent treasury again, or sweep funds in a circle. | Start the ledger node first. If the successor is on another node, list it in the old group's directory. |
| A reload just after a start could leave the signer dead under systemd. | Install `quorate.service` again. |
| `succession salvage` hands over every id in `--requests`, and the successor pays none of them. It always needs every requester's records, since a forgotten refusal would be paid. A ledger that is behind needs `--ledger-lost-history`, and with `--without-data` an unpaid id needs `--unpaid`. `succession check` exits with 3 while old coins could pay an unpaid id. | Follow the runbook, and send what is still owed under new ids. |
| A group with no data doesn't start beside an earlier release's folder whose name the directory lacks, or that another group of the host can't start on. If its treasury was renamed, it began again on an empty one. | Rename that folder, or move it out of the data folder, as the error says. |
| A new successor's `resume` refuses while the old address could still pay an id that was handed over as unpaid. | Move the funds first. See pause and resume. |
| `succession salvage` no longer guesses which of several equal payments is whose. | Give the records the columns `txid` and `vout` if it asks. Name a transaction with which a wallet paid a request in `--by-hand`. |
| A successor that closes under version 4, or is salvaged, hands on its ancestors' addresses, and no later group may have one. Release 0.3.0 refuses that handover. | Found the next group with this release, under version 4. Make a successor's salvage again if 0.3.0 wrote it. |
| After a salvage of a group from 0.1.0, the successor could pay an id again if the folder had missed a key's rename. That retry is now `ambiguous`. Release 0.3.0 refuses the handover. | Found the successor with this release, under version 4. Make the salvage again if 0.3.0 wrote it. |
| `keygen` refuses an age recipient (`age1…`) as a passphrase, since it is public. | If you locked a key with one, it still opens. Lock it again: `age --decrypt`, then `age --passphrase`. |
| A signer that moves back to a host sets aside the folder that it left there. Moves by earlier releases are not counted. | Delete the data folders that those left behind. |
| A ledger node gives back what it dropped only to a treasury that its directory lists, or that has spent there. | Start a lone node with `--directory` if such payments are missing. |
| While any ledger node of the directory is down, a request that lacks funds is `undecided`. It could be refused although a top-up had confirmed. | Send the same id again. |
| `faucet` refuses a used `--id` with another amount or count, and more than 21 million bitcoin at one address. | Use another id. |
| With several ledger nodes, `fleet place` needs the node of a new charter that has opening coins. | Name it in the column `ledger`. |
| None of the suggested alerts fired for a dead signer. | Add the first two alerts. |
| `quorate health` also fails with `no-funds` while the volume limit refuses everything, and with `no-ledger` once the ledger has confirmed nothing for 90 s. | If a script treats those as emergencies, read the reason too. |
| `CheckReceipt` and `Verifier.check` no longer pass a conflict, whose receipt is of the earlier request. | To prove that one, accept `ErrConflictingReceipt` or `ConflictingReceipt`. |

### Fixes that need no action

- A signer with gaps in its logs waits for what it lost. It used to give up after 3 s, which could lose acknowledged requests or pay an id twice.
- A signer keeps its newest blocks, its logs' marks and its state's certificate twice, so losing one copy stops no group.
- A ledger node rebuilds a damaged index, where that loses nothing.
- A backlog of deposits no longer stops signing.
- A ledger node accepts a payment that only its change takes past 21 million bitcoin, even one that was stuck. Version 4 of the plan keeps shared payments and sweeps within that amount.
- A signer no longer takes a stored volume or sweep of over 21 million bitcoin for damage. A restart made the whole group set its data aside.
- One bad bit in a recent write can't delete what a signer knows of itself. At four signers, that stopped the group.
- A handover can hold requests that a wallet paid in a transaction of over 500 outputs.
- A signer refuses a ledger node's folder, which it used to write over.
- A ledger node refuses another node's folder, and delivers a backlog over a slow link. `audit` fails a sweep that the payer's node still holds.
- An n-of-n group recovers from an old or empty disk.
- Health no longer names the slowest signer for `signatures`, or calls a signer `ready` while it catches up after a cut of a second, or once it hears no peer. It says which calls wait for the ledger.
- A signer far from the ledger gets ready under load, and one whose feed shows no entries says `no-ledger-here`.
- A restored ledger is noticed also before the first entry after an opening, or after an upgrade from 0.1.0.
- A signer that has followed the wrong ledger no longer holds up reads and pauses once it is back on the right one. Nor does it halt there over payments that the group has confirmed.
- A far signer no longer forgets, while it reads a restored ledger, a confirmation which that ledger has lost.
- A step of the wall clock doesn't hold up an idle signer's timers.
- Five upgraded signers leave version 1 of the plan at once, even beside signers of 0.2.0 or 0.3.0. In a pause, they leave version 2 without waiting for signers that are down.
- A group that is restored before version 4 of the plan doesn't take an old payment for a new id's on the word of one or two earlier signers.
- Signers on sound disks don't give way to one that was restored along with a whole group, or order its blocks.
- Under version 4 of the plan:
  - Of one id twice in a batch, the first stands even if it lacks funds or volume.
  - No request is refused for funds or volume on what the group knew before the call.
  - A backlog that claims all the funds or volume is paid in parallel, if more slowly when its largest amounts come first.
  - Wrong clocks neither hold the volume's window shut nor open it, new requests can't starve a held one of volume, and fan-outs leave it its funds.
  - Payments that an outage held back count towards the volume limit from when they are confirmed.
  - A request that a pause holds after the close can be released until the resume, and the handover waits for that.
  - An idle group consolidates eight times as many coins at once, and smaller payments of many coins go ahead of a large one.
  - A backlog beyond a lowered volume limit is paid in parallel.
  - Liars can't complete a change whose approvals expired in an idle spell. For that, each change but a pause waits until its epoch is committed.
- Replays of an operator's other votes to pause don't keep its present one out.
- An approval expires by the group's time, and not by one signer's clock.
- A day's wait for older programs doesn't end while fewer than five upgraded signers are in touch.
- A signer repairs a damaged `MANIFEST`, `SYNCED`, `FORMAT` or Bloom filter, a short volume and a sector that returns EIO. These used to cost its index or its whole disk, or stop it at every start.
- A signer repairs a lost volume, which used to jam it, and stays intact through the loss of a sector of its newest writes.
- A signer that copies the state of a restored group no longer takes known ids for new ones.
- Damage to the newest data after a power loss no longer passes for a torn write, which could lose acknowledged requests or pay them twice. Each round, and each of the ledger's blocks, takes a second fsync for that.
- The Go and Python clients send no withdrawal or approval whose caller gave up while they were connecting.
- The Python client reads a charter whose members are in any order. Its `load_key` skips an identity file's comments, and doesn't take a busy processor for a wrong passphrase.
- A removed key can't read at a signer that is catching up.
- Large look-ups, slow readers and `HEAD` on a stream can't stall a signer or fill its memory.
- `audit` checks that what was sent to a successor or another treasury has arrived. It no longer reports theft for a removed requester's payments, spends before the charter's opening, or a sweep that begins meanwhile.
- More of the ids that a spreadsheet has changed are held back, and `="007"` works as documented.
- A payout's result file is written even if the terminal or the output's pipe closes.
- `events --json` gives a `vout` of 0.
- `init` founds a folder on which a signer was started too early. A group's folder follows its treasury's new name, and an old folder of that name is not taken for it. `fleet start --found` serves the other groups while one waits.
- `succession salvage` and `succession check` take `--passphrase-file`. A salvage also writes the folder's policy for the successor, commented out until the operators confirm it.
- `succession check` passes at a folder of 0.1.0 that lags the salvaged one, even if it was restored and started, and asks to salvage a folder that is ahead.
- A successor that inherits unpaid ids of absurd amounts no longer shows a negative `held`.
- A `fleet move` that fails can be repeated.
- `charter reveal-key` prints a descriptor that a wallet can import. `charter create` takes a requester that is in both the policy and a card.
- Key files may be armored, and any identity in a passphrase file opens them. A replaced output keeps its owner. A fleet's lists take the separators and empty rows that payout files do.
- A refused `fleet place` or `fleet move` changes nothing, and neither replaces a key that its copy of the folder lacks. A ledger node starts although its directory misplaces a treasury, and bounds the memory that callers hold.
- Both clients and the curl recipe load the key that `quorate keygen requester` makes. Go has `LoadKey`, and the recipe uses `quorate keygen reveal`.
- The Go client follows events on slow links and past its credential's life, reads again once a fast clock is mended, lists by status in any m-of-n, reads confirmed ids without a quorum, and reaches a process's second group with `RootCAs`. Callers that wait for `Submitted` share look-ups.
- `list`, `audit` and the check of a payout file end while withdrawals keep arriving. They could chase the end of the list in groups such as 6-of-7, or beside two liars, or from far away at peak load.
- Neither client ends with `paused` or `undecided` once a resend has had no answer for 2 s, since it may have been admitted. Before that, the message says that the outcome is unknown.
- Two signers that are always full can't hold up the Go client's reads, and in an overload its oldest calls keep their place. So does one whose acknowledgement the group has contradicted.
- After one outage, neither client says `overloaded` falsely, Go's backlog leaves at once, and a liar can't hide a confirmation from Go.
- Python's `status` keeps the receipt of `received`, an undecided withdrawal holds up no other, and an interrupt in `concurrent.futures.wait` no longer hangs the client.
- A backlog doesn't swamp a slow link to the ledger, and chained payments return at once after its restart.
- The page keeps up while it is in use, and marks what may be old. The vote stage's wait lasts until the commit.
- A server exits on a fatal error though nobody reads its log.
- libsecp256k1 derives every signing nonce. A fault in the project's own derivation could have released signatures that give a key away. A signature costs about 2.5 µs more.
- Silent connections from many addresses no longer keep new ones waiting at the API's port or the ledger's.
- Both clients find a confirmation that a liar withheld in good time, even among many waiting calls.
- With an operator's key that the policy also lists, `list`, `events`, `audit` and `succession export` cover every requester.

## 0.3.0

### Upgrading from 0.2.0

Payments go on throughout, and the upgrade may take days.

1. **Give every operator the new command line.** It works with signers of 0.2.0, and only its `resume` refuses to pay the thief if a requester's key is stolen midway.
2. **Upgrade the ledger nodes, and then the signers,** one operator at a time. If the group has over 134 million ids, let each log `wrote the file of filters` before the next begins.
3. **Check that `quorate health` shows plan version 3.** That begins by itself. Until then, put off replacing a disk if you can, and stay paused if a key is stolen.
4. **Upgrade the clients.** They work with signers of 0.2.0 too, but get full speed and receipts only from the third upgraded signer on. Install the Python client again.
5. **Replace kept receipts,** by `quorate status --receipt`. The new programs accept none of 0.2.0's format.

| if you | see also |
|---|---|
| have alerts, or scripts that read health | Monitoring |
| size disks or memory, or run a proxy in front of the API | Hosts |
| script the command line, or found or replace a group | Commands and runbooks |
| store results, or use the Go or Python client | Clients |
| call the API from your own code | The API |
| ran a trial with the group's own wallet keys | The first row of the API |
| have a group that 0.1.0 founded | Groups from 0.1.0 |

The other changes need no action.

### Monitoring

| change | what to do |
|---|---|
| A signer that trails its group, or has just woken from a freeze or got its quorum back, is `catching-up` and fails `/readyz` until it is level. One whose loop hangs is `unresponsive`. Both used to say `ready`. | If you match phases or causes by name, add `unresponsive`. |
| An empty treasury that has had a request is the stall `no-funds`, which fails `quorate health`. The log counts refused requests. | Fund the treasury. A script that upgrades an empty one should check `ready` in `--json`. |
| Signers name a peer that is up and not doing its part, whichever release it runs. `quorate health` fails if three do. | Alert on `quorate_peer_neglects`. |
| Overload is no longer reported as `no-ledger` or `too-few-signers`, and a lost message leaves no stale cause. | To alert on overload, use `quorate_stage_wait_seconds`. |
| Each signer scrubs its state in the background, at up to 2 MiB a second. Health has `damaged_segments` and `scrubbed_ms`. | Add the alert for a disk that is going bad. |
| A signer checks its own signatures, and raises an alarm if one is wrong. `quorate health` then fails. | Alert on `quorate_signing_alarm`. |
| A full or closed standard error no longer stops or ends a signer or a ledger node. Lines that it doesn't take are lost and counted. | Alert on `quorate_log_lines_lost_total`. |
| A signer with CPU to spare runs up to four times as many rounds, and the Go client then sends its batches sooner. Waits are shorter, and a moderately loaded signer uses up to 0.6 of a core, with more syncs. Capacity is the same. | Raise any alert on CPU to above 60%. |

### Hosts

| change | what to do |
|---|---|
| In an old group a new id costs one read, where it cost 7 to 12. The ids' filters now follow `memory_mib`, for all of a process's groups together. The ledger node does the same. | Allow 4 bytes of disk for each id ever made. With over 134 million ids, the first start writes a file of filters at full speed. |
| Background work gives way to payments, and less is moved to reclaim space. A state can take 2.5 times its live size for a while, where it took 2.3. | Allow for that on the disk. |
| On Linux, the heap of a signer or a ledger node uses transparent huge pages where the kernel gives them on request. Its peak memory can be some 50 MiB higher, and it may stay near that peak after a burst. | Set `GODEBUG=disablethp=1` to keep small pages. |
| Signatures cost a sixth to a quarter less, and their bytes are the same. Vector signing makes them six times cheaper again on processors with AVX-512 IFMA. It is off by default. | If signing limits the group, set `vector_signing = true` at up to four of seven operators. 0.2.0 refuses that key. |
| A signer repairs a damaged disk from its peers, and keeps the rest. It used to set all of it aside, so replacing one disk could halt a group whose other disks each had a bad bit. | Replace a disk only once all have upgraded, if you can: 0.2.0 still gives up its disk when a copy meets damage there. |
| `GET status` takes 1,000 ids of any length. Past 64 KiB of URL it used to get a plain-text 431. | Let a proxy in front pass 512 KiB, or use `POST status`. |
| Answers name the signers that the group is going on without, in the header `Quorate-Silent`, and the Go client leaves those at once. A signer that has lost the ledger gets no share of the signing. | Let a proxy pass that header. |
| The Go client's `Send` no longer waits behind expired calls, it keeps its stream when the whole group is slow, and it leaves a frozen signer sooner when the group is far apart. | Let a proxy pass `HEAD /v1/openapi.yaml`, which is its ping. |

### Commands and runbooks

| change | what to do |
|---|---|
| Under version 3, a pause holds the waiting requests of any key that the policy lacks. A resume used to pay them, even to a thief. | If a key is stolen during the upgrade, stay paused until `quorate health` shows version 3. A request from before that is held if its name has ever lost a key; list all its keys again to pay it. |
| `resume` shows what it is about to pay, and with `--json` has that as `due`. | Look with `--dry-run` first. |
| Until the group is under version 3, `resume` refuses to vote while requests wait, since a stolen key's would be paid. It makes an exception if the pause was the group's first change of the rules. | If no key was stolen, give `--pay-waiting`. |
| `rules propose` refuses a file that would lift a limit by leaving out its key. | Begin from `rules show --toml`, and write 0 or `[]` to lift one. |
| `charter create --network mainnet` needs `--policy`, and a mainnet policy must state `max_amount` and `volume_limit`. Existing charters load as before. | Write 0 for no limit, which repeats an earlier charter's fingerprint. |
| A group with a new charter, on any network but regtest, takes only batches and read credentials that are signed for that charter, so a trial's can't be replayed. It refuses clients of 0.2.0 and 0.1.0, and their curl recipe. Regtest groups, as from `quorate dev`, and groups that those releases founded serve them as before. | Upgrade the clients before they use such a group, or make its charter with `--plan-version 2`. If you sign by yourself, use the `audience` from `quorate charter show`. |
| Five operators can close a group, and sweep its funds past the policy's limits to a successor that begins with all its ids and outcomes. By the old runbook, an id that was sent again was paid again. | Follow the new runbook, once the group is under version 3 of the plan. A group that replaced another by the old one still lacks those ids: never send them to it. |
| `quorate succession salvage` and `check` give a halted group a handover, from one data folder and the ledger. By the old runbook, its new group paid any id that was sent again. | Follow the new runbook. |
| `--receipt` exits with 3 if there is no receipt, where it used to exit with 0. `withdraw --receipt` waits for the confirmation of a payment that is past `received`. | Run the same command again after exit code 3. |
| `quorate receipt` prints `Conflict` for a stored conflict, keeps its `error` with `--json`, and exits with 1. It used to print `Proved`. | Check saved files again. |
| A CSV row has at most 128 KiB, and a TOML, key or host file 16 MiB. A larger one could take gigabytes before it was refused. | Remove longer notes from payout files. |

### Clients

| change | what to do |
|---|---|
| A Byzantine signer can no longer make a client return `received` for a request that has moved on. Under version 3 of the plan an acknowledgement proves itself fresh. Until then the clients read the status after each. | Upgrade the clients, which works with 0.2.0's signers too. A program that calls the API itself needs the same rule. |
| A request that is received, refused or confirmed has a receipt at any age, and after restarts. It needs three upgraded signers, or five for a confirmation that 0.2.0's clients ask for. | Read the status of the payments that you have no receipt for. |
| Receipts name the charter, so a trial with the same keys proves nothing in production. The clients and `quorate receipt` accept no receipt of 0.2.0's format. Callers that don't ask for the new one get the old as before. | Replace kept receipts once three signers are upgraded. A program with its own checker adds the header `Quorate-Receipt-Format: 2` and one step. |
| With a signer of 0.2.0, new clients send each batch to three, and keep no receipt. They steer to upgraded signers by themselves. | For full speed and receipts, upgrade the clients after the third signer. |
| A closed group answers a new id with `closed`, which is not final. 0.2.0's clients keep trying until their timeout. | Send the same id to the successor. Upgrade the clients first: 0.2.0's can't use it. |
| Under overload, the Go client turns away at once a withdrawal that would miss its context's deadline. The code is `overloaded`, which is not final. | Send the same id later, or give no deadline. |
| Python's `Result.from_json` keeps a stored conflict, which it used to load as a success. It also reads every result that Go and the command line store. | Load stored results again. One that 0.2.0 loaded and stored anew has lost its conflict: compare its address and amount with your order. |
| Python's `Client(...)` and `Verifier(...)` take a `Charter`, without which they accept no receipt, and a group with a new charter refuses them. | Nothing with `from_directory`. Otherwise pass `charter=Charter(fingerprint, plan_version)`. |
| The Python client keeps connections, batches across callers, shares one stream of confirmations, and asks another signer as soon as one is late. `submit` and `AsyncClient` don't block. | Install it again, since it needs `aiohttp` and no longer `bech32m`. Share one client between threads. |
| The Python client works on a daemon thread. The undocumented `Signer.call` is gone. | Under uWSGI, enable threads. |
| Python's `UnknownOutcome` names a stall, such as `no_ledger`. Under overload it can come before the timeout, with `overloaded`. It always has a result for each withdrawal. | Call again with the same ids, as before. |

### The API

| change | what to do |
|---|---|
| For a charter of 0.2.0 or 0.1.0, the clients end each batch with a tag that names it. Under version 3 of the plan no other group pays that batch. A batch with no tag is still good under any such charter with the same address that lists its key. | If a trial has shared both the group's wallet keys and a requester's key, replace the requester's key. If you sign by yourself, add the tag. |
| While requests are held, the balance has `held` and `held_requests`. They are not in `owed` and `waiting`, so `balance` rises by their amounts. | If you follow the balance by its events, subtract `held` from it first. |
| A signer's queues are bounded by time, so `overloaded` comes at once and sooner, where a call used to wait up to 5 s. | The clients need nothing. A program that calls the API itself must send again after `retry_after_ms`. |
| A resend of known requests takes no place in the queue, and one of settled requests takes no round. A batch whose caller has already hung up is not ordered. | Wait for the answer before you close a connection. |
| Once five signers are upgraded, a lookup of statuses usually takes no rounds, and so hurries none. In a process with many busy groups, a round that nobody waits for can be put off by 1 s, where it was 500 ms. So `committed`, `submitted` and events can show later. `confirmed` shows no later than before in lookups and streams of confirmations. | To hear of `committed` or `submitted` at once, use `wait`. |

A program that signs requests or checks receipts by itself also needs the rules for audiences and fresh acknowledgements.

### Groups from 0.1.0

| change | what to do |
|---|---|
| Under version 3, a key that 0.1.0 renamed and named back pays no retry again, and a requester that is listed from now on inherits no ids. Once a retry has found a request under a retired name, status reads find it too, and other content under its id is a conflict. | Retry such a key's old requests only once `quorate health` shows version 3. List a key that 0.1.0 removed only under its last name. |
| A read of an id that 0.1.0 recorded under a name that has since left the policy is `ambiguous`, until the id is sent. It used to say `unknown`, even if it was paid. Signers of 0.2.0 still do. | Send the same withdrawal again. Earlier clients get `forbidden` for the whole read, and so for a payout file with such an id: pay that with the new command line. |

### Changes that need no action

Ordering:

- Large blocks on uneven links no longer stop a group. Rounds could go on for ever with nothing ordered, though nobody lied.
- A bare quorum resumes after a liar has filled its skipped rounds with two chains of large twins. One honest signer's next block could be refused for good.

Recovery:

- A signer with a damaged log of blocks or history keeps the other records, and counts as intact again once it has fetched what it lost. If no peer has that and the group needs the signer, it recovers as from an empty disk. One flipped bit in each of four logs used to halt a group.
- A signer that is far behind, or has an empty disk, copies from all its peers at once, in chunks that fit the link. On a slow link it used to fetch the same bytes many times over. Peers of 0.2.0 share the work only when they happen to be at the same checkpoint.
- A signer sends a peer that is behind one answer with blocks at a time, and none that it could not use yet. One that is behind waits for an answer to end before it asks another peer. On a slow link the answers piled up, and a bare quorum could take a minute to pay again. A peer of 0.2.0 still piles them up.
- Signers write no history for a member that has missed over 32 MiB of it. That member copies the state instead.
- Every folder above a data folder, a key or an output is synced. A power loss soon after an install could leave an empty store, and no error.
- A signer that dies or freezes gets a stand-in for its share of the signing within two rounds. It used to cost a timeout.

Speed:

- A signer decodes, plans and proves a request with less CPU. With AVX-512 it hashes 16 messages at once, in assembly of its own.
- A signer at its limit carries more. Rounds lengthen to 50 ms for the slowest signer that must sign, and that one is spared collecting. Large calls and answers take fewer packets.
- A lightly loaded signer does less for each round. Six signers, not all seven, sign an epoch of 9 to 48 inputs.
- Memory, restarts and copies no longer grow with the checkpoint's manifest. `quorate bench --past-ids` starts groups that are already old.
- The ledger node spaces a busy address's blocks out, from 2,500 spends a second, to at most 15 ms.
- With AVX-512 IFMA, the ledger node verifies signatures three times as fast.

Other:

- In Go, the result of an invalid withdrawal has its `Error`. `CheckReceipt` fails if a result's error and refusal differ, unless it is a conflict.
- The admin listener gives an answer 30 s, and a profile its own duration more.

## 0.2.0

### Upgrading from 0.1.0

1. Upgrade the ledger nodes. Signers of 0.1.0 work with the new node, but new signers don't follow an old one.
2. Check that `quorate health` passes: until the new rules begin, a signer that is empty or far behind needs three peers that are level. Then upgrade the signers, in any order and with payments in flight. The two programs refuse each other, so payments stop from the third operator until the fifth. The plan's new rules begin by themselves then. If five upgraded signers stay `recovering`, upgrade a sixth.
3. If the policy has a `volume_limit`, raise it to cover fees. Requests that wait during the upgrade count twice for one window.
4. Replace any requester's key that was moved between two names that are both still listed.
5. Upgrade the clients last, unless you go straight to a release after 0.3.0. The Python client now needs `base58` and `bech32m`. Clients of 0.1.0 and the curl recipe keep working, but take a yes on one signer's word, and the Go one hears of confirmations about 30 ms later.

Data folders are migrated at their first start, and 0.1.0 then refuses them. It also can't read a charter that names a `plan_version`, as new ones do unless made with `--plan-version 1`, or a policy that sets `min_amount` or `share_up_to`. A ledger node reads its whole history once.

### Answers

| change | what to do |
|---|---|
| Answers can carry a receipt. The clients and the command line believe nothing on the word of two signers or fewer. | A program that calls the API itself should check receipts, or ask three signers. `quorate receipt FILE` checks one that was kept. |
| A batch whose key is not listed gets `key_not_listed`, which is not final: HTTP 403, exit code 3, and `UnknownOutcome` in Python. It got `unknown_requester`, and could still be paid later. | Send the same ids again once the key is listed. |
| A batch that is turned down for its path, parameters or headers gets `final: false`, since anyone who saw it can send it again. | Mend the call, and send the same ids. |
| During a pause a new id gets `paused`, and nothing is recorded. It used to be admitted. | Send it again after the resume. The clients do. |
| A refusal for funds or volume waits for fresh news of the ledger or the time. If that doesn't come, the answer is `undecided`. | Send the same id again. The clients do. |
| A new key works at every signer at once. A call with an unknown key waits up to 2.25 s, and may get `overloaded` or `recovering`. | |
| A balance's `cursor` agrees with its figures. An event cursor from the future is the error `cursor_ahead`. | |
| Results, receipts and exports have `vout`. `health` has `ledger_position`. The Go client has `RulesInForce`. | Before turning on `share_up_to`, keep books by `txid` and `vout` together. |
| If fewer than five running signers have read the ledger since their start, and payments are in flight, a status gets `unavailable`. It could show `submitted` after `confirmed`, after disks were lost in turn. | Ask again once the ledger is back. |
| `GET events` no longer repeats events or shows confirmations early. | Use `GET confirmations` for the soonest ones. |

### The plan

- The volume limit counts fees, change given up, consolidations and fan-outs, and a liar can't backdate a request. The policy has a `min_amount`.
- A key keeps its first name for ever. A policy that gives it another does not take effect.
- The group's time returns when five clocks are back below it, and a pause works whatever the time. Fee reports lapse.
- Change is valued at `min_fee_rate`, not at a spike's rate. Confirmed coins are spent before unconfirmed change. No transaction is under 65 bytes.
- With `share_up_to`, one transaction pays up to 500 requests. It is off by default.
- Small payments leave very large coins whole, and can't starve a request that is being consolidated.

### Signers

- A signer can copy the state from any one peer, and replaces its state only with a whole, certified copy. It is `ready` only once the group has ordered a few epochs with it.
- A signer halts if the ledger's history differs from what it applied.
- Requesters, and the groups of a process, share capacity. Give a bulk job a requester name of its own.
- Status, health, metrics and the log say why payments stall. An idle group without a quorum is unready within about 3 s, and `quorate_peer_connected` is 0 for a silent peer.
- Signers relay blocks around cut links.
- An epoch holds at most 6 MiB. Twins and blocks with missing parents are bounded on disk and in work. No flood of approvals holds up a pause.
- Every port has a share of the limit on open files, and drops idle connections first. A signer refuses to start if the limit is too low: 256 serves one group, and 65,536 a thousand.

### Speed

- Signing starts a round sooner, rounds cost less CPU, and the groups of a process share their writes. See the figures.
- Events that nobody waits for, such as deposits, can come three rounds of 20 ms later, or of up to 500 ms in a process with many busy groups.
- Under heavy load a signer writes about an eighth as much. A power loss during a start no longer sets a sound folder aside.
- A signer that is far behind copies the part of the state that differs.
- The Go client prefers near signers, and those with the fewest open calls.
- The ledger node keeps its unspent coins in memory, and `--block-interval` is for each address.
- `quorate bench` reports the bytes written and each stretch's worst group. `quorate bench ready` waits for a fleet. The outside checker has `--link-delay`.

### Command line

- `quorate health` fails on any stall, a pause included. A script that upgrades a paused group should check `ready` in `--json`, or `/readyz`.
- No command replaces a file that is not its own earlier output.
- A payout file stops before anything is sent for an id that a spreadsheet may have changed, a unit other than satoshis, stray quotes, a pause, or a row that would not be admitted. Rows go from the largest amount down.
- Exports write `;` in an id as `；`, unless a letter or digit follows. A program that reads exports must change it back.

### Building

- `.ci/run` also needs Spin, for the models.

## 0.1.0

The first release.

- Leaderless m-of-n groups that pay each withdrawal request exactly once, and recover by themselves from crashes, old disks and empty disks.
- Set-up with no dealer, keys encrypted with age, and a policy that operators change, pause and resume by approval.
- An HTTP/JSON API with an OpenAPI description, Go and Python clients, payout files and an audit.
- Metrics, health checks, a status page and a systemd unit.
- Fleets of many groups, a benchmark, and a simulated ledger, which is the only ledger so far.

Every stored format, the API and the protocol between signers are at version 1.
