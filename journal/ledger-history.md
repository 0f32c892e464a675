# Noticing that the ledger has another history

## The problem

A signer resumed the feed by position. A ledger restored from an old copy refused it only while it was shorter. Once it had grown past that position, the signer carried on: an undone payment stayed confirmed, and the deposits in between were skipped.

## Options

| option | verdict |
|---|---|
| A random id for each ledger folder | On paper: a copy has the same id |
| An id for each start | On paper: it can't tell a restart from a restore |
| Compare the last entry | On paper: signers resubmit, so a restored ledger can repeat an entry after a different past |
| **A hash chain over the entries** | Chosen. It is also what a real chain offers. |

The node stores each entry's hash under a key of its own, and sends one hash, in a header, when a feed opens. The client links the entries on from there. Hashes inside the frames would have needed a second version of the feed for 0.1.0's signers, and a rewrite of every stored entry. As it is, signers of 0.1.0 paid through the new node, before and after its restart, with no code kept for them.

## The migration

It adds the hashes and writes the format's mark last. It keeps no record of its progress, because starting again is cheap: a folder that 0.1.0 had filled with 30 million coins took 1.7 s and 204 MiB on a busy machine. Killed after half a second, that folder still opened under 0.1.0; once migrated, 0.1.0 refused it.
