# A start goes on from the backup's last checkpoint

## The problem

Each run of a backup began with a save, and a bound signer sent nothing until that was done. With two million new coins
and buckets 30 ms away, restarting five signers stopped payments for 14 to 26 s. A lapse can't help, since too few peers can
record one. Any failed write also ends a run, so payments came back 4 to 26 s after a hang of all buckets.

That was a choice: [going on from the old log](backup-costs.md) "would need rules for blocks that only one side has".
These are the rules.

## The options

| option | verdict |
|---|---|
| Write more segments at once | The wait would still grow with the state. Not tried. |
| Save more often, so that little is unsaved | A save lists and hashes all, and a burst of deposits changes everything anyway. Not tried. |
| A new kind of entry that points to the earlier run | 0.6.0 couldn't read it. |
| Resume the earlier run, and write only the records that it lacks | The first entry would be tiny. But the signer must then read the old log, of up to 128 MiB, or trust that its disk's log has the same order. That fails for a disk that fetched its own last block again. |
| **Begin a run as before, chain it to the last entry, and name that entry's checkpoint until the run has saved its own** | Chosen, and called a *bridge*. Some records are there twice, which a start already skips. The format is unchanged. Within one save the backup is just what it would have been before. |

## The argument

Two things must hold: a backup is never behind what its signer has sent, and it still shows a disk that was rolled back.

**Never behind.** A signer still sends only what a whole entry covers. So it is enough that a bridged entry makes a disk
with all that the signer's has. Each whole entry now records its last epoch and the signer's last block.

1. The earlier entries lead by history from their checkpoint to that epoch.
2. If the disk's state is later, the run first copies the epochs between from the disk's history. If one is missing, as after
   a copy of a peer's state, there is no bridge. So a restored disk passes through the very state that the signer's has.
3. The run then writes all that a start from that state reads, and every later record, as any run does.
4. The backup may have more than the disk. Peers' blocks and decided epochs do no harm. An own block does: it was never sent,
   the signer may sign its round anew, and a restored disk would hold twins. So the disk must still have the backup's last
   own block, by its hash. Comparing rounds is not enough, since the round may have been signed anew during a lapse.
5. After the operators' word for a restore, the group may have forgotten decided epochs. There is no bridge then, nor across eras.

**Earlier writers.** The bridge's first entry takes the number after the last, and only one writer can create that. A late write
of the previous process either loses, or makes the new run fail before anything rests on it. The next run then judges that
entry. A late sweep deletes only what the last whole entry no longer needs. A second live process with the same key is a
fault, as before: the two take numbers from each other, and health fails.

**The witness.** The check against a rolled-back disk comes before the bridge, and uses the last whole entry, not
[a head that lags](real-buckets.md). It used to compare rounds of different eras. An old era's order may run past its end, so
a sound disk in the next could have been refused. Now an earlier era's backup is never ahead, and a later era's always is.

**What a bridge takes on trust.** It checks that the entries and the checkpoint's root exist, but not the segments. Reading
the manifest takes a call for each branch, which is about as slow as the save that replaces it. A running signer also takes up
to a minute to notice such a loss. Once it has noticed one, its next run saves first.

## The numbers

Seven signers, 200 treasuries, and a bucket in Python that answers after 30 ms. All shared eight cores with other heavy work,
so each figure is noisy, and most are of one run. The time is from the start of five killed signers to a confirmed payment.

| coins | before | with the bridge | without backups |
|---|---|---|---|
| 2 million | 14 and 26 s | 1.2 and 1.2 s | 0.4 s |
| 30 million | not run | 3.2 s; then 2.7, 3.6, 3.3 and 3.7 s in a row | 0.5 s |
| 30 million, and the bucket lists from an index | not run | 1.0, 1.0, 1.0 and 1.1 s in a row | the same run as above |

The aim was 2 s more than without backups, and at 30 million coins the first runs missed it. A trace of one signer showed
eight calls in a row before its first block, among them three pages of the log's listing and a first entry of 5.4 MB. The save
was not among them. But each call took 100 to 200 ms, not 30: the test's bucket scans all 116,000 names for each listing, on its one thread.
With its names kept sorted, and the same program, calls took about 35 ms and the aim was met. So the wait is that of a start, and
about fifteen of the store's answers. A store that takes 150 ms for each would miss the aim.

All buckets hung under a load of 200 requests a second, with 400,000 coins. Seconds from the repair to the next payment:

| hang | with second tries only | with the bridge too |
|---|---|---|
| 20 s, and the open calls are never answered | 26.3 | 1.5 |
| 20 s, and they are answered at the repair | 4.4 | 1.1 |
| 13.3 s, never answered | 4.5 | 2.4 |
| 4.5 s, never answered | 1.2 | 1.2 |

## What the tests taught

- With rule 4 removed, fifty random seeds and a loss of power at every write all passed. The simulation's saves take no time, so
  each bridge had ended before its first block. With saves held up for 60 ms, twins showed at the third crash. Random
  stalls now sometimes hold up only the saves.
- With rule 2 removed, the same seeds passed too. The log of blocks reaches 256 rounds back, and covers any shorter gap. A
  signer that signs through a longer one has dropped the backup's last block, and so doesn't bridge. Only one that replays
  history before its store answers needs the rule, and a directed test does that.
- With syncs of 3 ms and an instant store, the backup was ahead of the disk after 10 of 36 losses of power. Such a signer
  still saves first. A real bucket is slower than a disk, so it should be rarer there; that was not measured.

## What remains

A new era begins with a save, since its first state is not one that the old era's logs lead to. To change members without
that wait, a restore would have to cross the end of an era by itself, which needs a new format.
