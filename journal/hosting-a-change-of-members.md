# Hosting a change of members

## The problem

The protocol can end an era with one seat changed. The process could not follow: a signer made its links, its notary and its API's keys once, at its start, and stopped if its era had another committee. The directory had to list exactly the founders, and a key that was no founder's was a configuration error. The aim was that the six who stay do nothing but vote, and that payments pause for at most 3 s.

## The signer

| option | verdict |
|---|---|
| The host stops the signer and starts another | Least code. But all links close, and a peer that dials while the other side has no route is refused and waits a second. The API would answer "no such treasury" in between, and calls in the queue would fail. |
| Swap the keys inside the links and the notary | A message that the leaver sent can be in the middle of delivery, and would be taken for its successor's. |
| **One object for each committee** | Chosen. A `tenure` has the links, the notary and the parser, and its handler parses only under its own committee. `Rejoin` withdraws and offers the group on the same connections, so only the leaver's close. |

A signer without a seat is one more kind of life, beside the loop and the upgrade. It opens no disk. The same life serves the newcomer before the vote and the leaver after it, and either becomes a member when a chain or a key arrives. A rotation is nothing more than a signer with two keys.

One race needed care. The API checks an approval under the present committee, and the call may then wait in the queue while the folder is reopened. The loop checks it again, so that no block carries a retired identity's approval.

## Where a newcomer is

"Three commands for each operator" is no use if every signer and client must also edit a directory.

| option | verdict |
|---|---|
| Each signer serves its own directory's addresses as hints | Somebody still has to edit one, clients need a second file to keep them in, and any signer could send clients anywhere. |
| The newcomer announces itself over its link | A new message, and the same second file. |
| **The card has the addresses** | Chosen. Five operators have approved them, and they are stored wherever the chain is. A directory's entry overrides them. |

The price is that the directory can no longer refuse an unknown name, so a misspelt one is only a warning, in the log and in `config check`.

## Keys

A newcomer's key is no member's, and so is the wrong file. The first idea was to let any key wait, which would have turned a clear error at the start into a signer that waits for ever. A newcomer's file now names its charter, and any other stranger's key is refused as before.

`next_keys` is a second setting, and not a list in `keys`, since old files then keep their meaning and nobody needs three identities at once.

A later identity's backup lies under the start of that identity, with no seat in its name. A restore can then find it with only the key and the charter, and read the chain from it. The rotated signer's old records are in its earlier backup, which the new one doesn't share. It fetches them from its peers, as after any change of the backup's place, and that took no new code.

## Polls

A signer asks the APIs for the chain while it has no seat, is not ready, or hears no quorum. The first version left out "is not ready". The model shows why that fails: the leaver may be the only honest member with the certificate, while the others still hear a quorum. A long poll would find a seat sooner, but lets anyone hold a connection without a credential, and a newcomer's first two seconds matter only in groups that can't pay without it.

## Fleets

One digest for all groups was rejected, since operators share different sets of groups with the leaver. Each operator runs one command on the folder of cards. The plan has the newcomer as *joining* until the folder's chain shows it seated, so no second command has to follow the vote. Key files get new names and are never renamed, since only one copy of the folder has them.

The plan first stored those names, in the one copy in which `fleet replace` had run. Placing from any other copy wrote the retired key back, and the signer lost its seat at its next restart, perhaps weeks later. The name now follows from the chain of eras, which any copy can fetch. That alone leaves a copy without the chain. `place` could have fetched it, but it must work before any host runs. So the host also looks beside its key for the file that is named after a present member, by the chain in its own data folder.

## A damaged chain

At first any reader of the directory failed on a damaged `charter.eras`, and so did `members save`, which would have replaced it. Passing over the file everywhere would let a client trust retired identities again. So only a running signer, which has its own copy and its peers, and `members save` pass over it.

## A signer that gives its state up

A signer that has missed a change drops its old state on getting the chain, though it may reach no peer that has the new one. This loses nothing within the fault model. Five signers have signed the chain, each after syncing the era's last state, and at least three are honest, which is as many as hold any acknowledged request. The leaver may be among them, but it counts as a fault until all have seen the era end. Keeping the old state would help only a salvage after every later disk and backup is lost. `TestASignerThatGivesItsStateUpWhileAloneLosesNothing` plays it with two more disks emptied.

## Two wrong messages

`members propose` could give a wrong reason in a half-upgraded group, because signers of 0.6.0 take the change for another and answer about that. The group's rules now say whether its plan can end an era, and the command asks no further if not.

`moved` read the rules whenever its signer had stopped saying `restored`. Between two eras nobody can read them, so a word that had counted ended in a timeout. It now reads them only once the signer is ready, and otherwise says what the group waits for.

## The pause

`quorate bench --signer-cores 1 --treasuries 10000 --skew 10000 --coin-skew 1e6 --addresses 1000000 --backup --ledger-delay 0s` ran 2,000 withdrawals a second, with the fault `replace` every 6 s: two willing leavers, and then a lost one. Each signer had one core of a busy machine, and the folders were in memory. Each figure is one change. No call failed, and every audit passed.

| coins | a sync takes | longest gap between confirmations, s | longest wait of a request, s |
|---|---|---|---|
| 3 million, three runs | nothing | 0.96, 0.80, 0.97; 1.10, 0.89, 0.74; 0.65, 0.99, 0.97 | 0.93 to 1.47 |
| 3 million, one run with `--layout one-site` | 2 ms | 1.66, 1.39, 1.47 | 2.41 to 2.82 |
| 8 million, one run of two changes | nothing | 1.13, 0.81 | 1.78, 1.28 |

So the limit of 3 s holds, and **the goal of 1 s is met only where syncs cost nothing.** 30 million coins were not run, since fourteen copies of that state didn't fit the memory that was at hand. No bucket was timed.

In one signer's log of the first kind, a change took 0.6 s from the vote to `ready`: 0.02 to 0.04 s closing, 0.12 to 0.31 s to endorse and shut the folder, 0.17 to 0.36 s to renew and reopen it, and 0.07 to 0.16 s to recover. That is an era's end like any other, and the new links add no step. What is left to gain is in the syncs of renewing the folder.

The first figures were taken with the ledger's usual delay of 1 s. The benchmark takes that off each confirmation, which moved the gap across the mark between two stretches and made some look half as long. A run whose folders lay on the machine's shared disk stalled for 4 s, ten seconds after its change, when that disk hung.
