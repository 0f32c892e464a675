# When a block may do without a parent

## The problem
A signer accepts a block whose parent it lacks if that parent's place is closed: settled by an epoch that every peer can get. Liars look for an epoch that one signer counts as such and its peers can't get. They let that signer alone decide it, with twins, and show it a block whose made-up parent lies there. Once it has built on that block, the other four can accept nothing more of it, and the five stand still for good.

A review found two such epochs. Both are tests in `internal/sim/excuses_test.go`, and paid nothing in 30 s.

| the epoch | why peers couldn't get it | now |
|---|---|---|
| Any under rules 1, such as every group's first | It counted as soon as it was stored, with no certificate. | It counts once it has one, or three peers offer it. |
| One that the liars attested outside any block | The certificate was only in memory, and the signer lost power before a peer had asked for the history. | A signer that excuses a parent stores its certificate, and its next block syncs that. |

## Options
- **Trail by a fixed number of epochs under rules 1.** My first idea, and wrong: the liars just put the made-up parent that far back. Any rule that rests on the signer's own epoch alone fails in the same way.
- **Only the signer's own certificate.** Under rules 1 it forgets a head when it passes the next epoch. One that is an epoch ahead would never excuse what its peers do. Hence the offers.
- **Store each certificate that a peer's standing completes.** That misses statements which come early, and costs a write where nothing depends on it.

## Not solved
All of this is under rules 1 only, where there is no history to replay. The first three are by reading, and were not played.

- A signer that restarts counts the epochs of its stored state, certified or not.
- To bound memory, an epoch counts once it lies 64 back.
- Liars can certify an epoch to one signer, and then take it past that state.
- A state needs three holders at one epoch. With two signers dead, two 600 epochs behind and one disk lost, the five that are connected wait. With that disk kept, they paid in 0.2 s.

## A restart that closed too little
After a restart on a checkpoint without a certificate, every settled place was dated to that epoch. Its peers still excused parents by the certified epoch before, so the signer could accept none of their blocks, never came level, and five honest signers stood still. Dating the places to the start had failed the other way round, so no single date serves. Such a checkpoint now stores each place's epoch beside it, outside the hashed state. A folder from 0.1.0 has no such record, and with five signers up the epoch that would write one never comes. A sixth signer, or emptying that folder, ends the stall.

## Still open under rules 1
`experiments/open/rules-1-stalls.patch` has failing tests of that, and of one more. Signer 0 stops on an uncertified epoch 2. Its peers certify epoch 1, and build on a block whose made-up parent that excuses. Twins take two of them to epoch 3, where they drop the certificate. Signer 0 then gets two offers where it needs three, and nothing is paid, even with a sixth signer up.

Storing the horizon doesn't mend it. Restarting with the horizon at the stored epoch passes, but is unsafe after two uncertified epochs, by reading. Four reviews in a row have each found a new stall here, so patching is the wrong method. Two designs are untried: keep and serve the last certificate under rules 1, and found new groups under rules 2, which would leave only the upgrade exposed.
