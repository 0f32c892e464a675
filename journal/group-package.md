# The group became a package of its own

**Problem.** `replica` had 8,296 lines, and fifteen types embedded `executor`. Each could reach the order, the treasury and the disk, so a struct's fields said nothing of what it used. The cut needed the same order, recovery and catch-up with a frozen plan as the state machine, and with no calls, signing or ledger. Many treasuries on one order will need that too.

## Options

| option | verdict |
|---|---|
| Copy the replica into the past | No. The upgrade is where a second recovery protocol would be least tested. |
| Give the replica an interface for its treasury | No. Calls, waiters and health use dozens of its methods, and the cut would need a stub for each. |
| The group calls back for everything, proposals and health included | No. The order of a turn's steps would be hidden in the group, with a hook between each two. |
| The group calls back only for what it alone can time, and the owner drives the rest | Chosen. |

These were judged on paper. Only the last was built.

The group alone knows when a block is accepted, an epoch decided, a checkpoint due or a state replaced. Those are the eight methods of `Machine`. The owner calls `Decide`, `Due`, `Propose`, `Recover` and `Finish`, and puts its own steps between them.

## Details that took thought

- **One outbox.** A bad page that a client's read meets must stop the group's messages too, and the other way round. So the two sides share one `Outbox`, with one first error.
- **Payloads are not quite opaque.** Recovery needs the author's run, and whether it has checked its history. The mark has to outlive the blocks that hold it. Those three make a `Word`.
- **Figures are `any`.** A type parameter would have spread to every type that holds the chain, to save one assertion in the replica.
- **The replica's work after an epoch now comes before the checkpoint,** inside `Apply`. None of it reads the chain, and that saves a second callback.
- **Views.** The replica's parts get `Rounds` and `Standing`, which can't change the order or the recovery. The chain of outcomes is still handed out whole, with only a comment to guard it.
- **The disk.** A block or a statement leaves only after `storage.syncLogs`, and messages leave only through `Finish`. A sync off the loop has to change those two places. The stored facts and notices still sync in place.

## Results

The move left `replica` with 5,228 lines and `group` with 3,627. That is 559 more than before, although about 390 lines for old signers had gone first. The interface, the views and the named fields cost that. I had expected the sum to fall.

`member_test.go` runs seven members on a machine that adds numbers, through a restart and a lost disk. `test/layout` fails if `group` comes to depend on the treasury.

**What went wrong.** I dropped one line of the old constructor, which sized the table of absences. The first simulated status panicked. Several unit tests had made a signer ready by setting its stage. That field is now out of their reach, so they run a group of seven for 300 simulated milliseconds.

`cosign` and `catchup` asserted nothing, and now have 8 and 7 assertions. None has fired in the simulation.

**Checks afterwards.** Of 34 planted bugs outside the plan, 300 seeds caught 26 and directed tests the other 8. Of 900 fresh seeds, one failed: 7310035, on the fee rate. The check was wrong there. It counted what two liars had said before they turned as the word of live honest signers, so it saw four reporters where there were two. It now forgets those words.
