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

## Two wrong messages

`members propose` could give a wrong reason in a half-upgraded group, because signers of 0.6.0 take the change for another and answer about that. The group's rules now say whether its plan can end an era, and the command asks no further if not.

`moved` read the rules whenever its signer had stopped saying `restored`. Between two eras nobody can read them, so a word that had counted ended in a timeout. It now reads them only once the signer is ready, and otherwise says what the group waits for.

## The pause

To be measured with `quorate bench` and the fault `replace`.
