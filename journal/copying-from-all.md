# Copying from all peers, at the pace of the link

## The problem
A copy came from one peer, in chunks of 2 MiB, one at a time.

- Two signers that returned to a busy group both chose the same peer. With five left, that peer's delay was the group's. They took 12 and 19 s, and the p50 rose 2.5 times.
- Behind a 2 Mbit/s link a chunk takes 8 s, and the patience began at 1 s. Each late chunk was thrown away and asked of the next peer, while the last still filled the link.

## Replay or copy
At 15,000 a second, 50 s is 750,000 requests. A replay costs the returner 9 to 19 s of CPU (computed from 12 to 25 µs each). The state that differs is 190 MB. In a profile it cost the returner about 1 s, and each of five sources 0.3 s for two returners. So the copy wins, and the work was to spread it.

## Which peers can help
Under load a checkpoint lasts a fifth of a second, and signers store it in turns, so peers that are asked together freeze different states.

| option | verdict |
|---|---|
| Ask any peer, and keep the segments that match | A reply has no frames, so one changed segment hides the rest. The ends of some 300 shelves always differ. It needs a new kind of reply beside the old. |
| Ask again until the peers' checkpoints agree | They seldom do across continents. |
| Have peers wait for a future checkpoint | An idle group makes none. |
| **Peers keep their last 2 s of checkpoints while a member lags, and the offer names one** | Chosen. The query had an unused field, so there is no new message, and a peer of 0.2.0 helps whenever it is at that checkpoint. |

Only the last was built. One peer still chooses the state and gives the manifest, so the rules against liars that offer old states are as they were.

## The thin link
`TestAnEmptyDiskIsFilledInTwiceTheTimeThatItsBytesNeed` carries everything that the signer receives through one shared link. The state is 2.6 MB, and the time runs until the signer is ready.

| seconds, and MB of replies | 2 Mbit/s, 2 ms | 2 Mbit/s, 200 ms | the same, two peers dead | the same, all up and paying | 1 Mbit/s, 200 ms |
|---|---|---|---|---|---|
| what the bytes need | 10.4 | 10.4 | 10.4 | 10.4 | 20.8 |
| before | 88, 21 | 90, 21 | 56, 13 | | not in 374, 48 |
| chunks and patience by each peer's speed; late replies kept | 13.1, 2.8 | 15.7, 2.8 | 15.9, 2.8 | | |
| a late peer keeps its part; fewer probes during a copy | 12.6, 2.8 | 15.4, 2.8 | 15.6, 2.8 | over 20.8, 2.9 | 38.0, 3.1 |
| **no fetch of blocks while history comes in whole chunks** | 11.5, 2.8 | 14.2, 2.8 | 14.7, 2.8 | 15.4, 2.8 | 29.6, 3.0 |

- **Each peer's speed is measured with the others' traffic beside it.** A shared link then needs no window of its own: every reply takes about half a second, or one segment.
- **A timeout no longer takes a part away.** At first it did, and on a slower link all six timed out together and swapped their parts: 4.5 MB at 500 kbit/s, against 3.4. Now a part is repeated only at the end, by an idle peer that would have finished it twice over.
- **Wrong guess: that the copy was all of it.** With payments going on, the state had arrived after 13 s, and the signer was not ready at 21. Within 64 epochs of its peers it asked one after another for the same blocks, every 100 ms, and got 1.7 MB where it needed 0.3.

At 500 kbit/s it still missed twice the time, narrowly, before the last change. A segment is the least that can be asked for, and six at once take longer than the longest patience of 16 s.

## Installing
The returner writes what it copies twice: beside its state, and then into it. I expected that to be the next limit, and designed a change to the store that would only move pointers. The profile of a return said otherwise:

| CPU, s | |
|---|---|
| receiving | 0.25 |
| checking and staging | 0.32 |
| installing | 0.26 |
| a replay that was thrown away | 0.19 |

So the store's format stays. The pages are now hashed in lanes, and [the replay is gone](background.md#history-for-the-dead). On a disk below about 200 MB/s the second write would matter again.

## What it gained
`comeback.py --away 2` after the case `two-away`, at 12,000 a second with default signing, on a quiet 32-core machine, in turn:

| | 0.2.0 | commit cf63594 |
|---|---|---|
| the last signs after, s | 3.8, 4.7, 4.9 | 2.8, 2.6, 2.8 |
| p50 before, and in the 5 s of the return, ms | 115 and 115; 130 and 186; 134 and 190 | 100 and 109; 106 and 102; 109 and 101 |
| p99 likewise | 158 and 246; 179 and 330; 176 and 304 | 134 and 150; 142 and 155; 144 and 141 |

The steps were timed apart only on a busy machine, at 15,000 a second with vector signing, where noise is as large as all but the first:

| step | signs after, s |
|---|---|
| before | 11.2 |
| all peers serve (commit 77b6fad) | 3.1, 5.9 |
| and the budget, and no fetch of blocks beside a replay | 6.1 |
| and no history for the dead (commit 1d4ccb3) | 4.1 |

An empty disk, with 200 MB of state at 2,000 a second on the busy machine, was filled in 1.3, 1.8 and 1.2 s, against 0.2.0's 3.0, 2.8 and 2.9. That is 110 to 165 MB/s. The signer spends about 4 ns on a byte, more than half of it in the kernel, so one core allows about 250.

## What is still missed
On separate one-core machines, one run each:

| two return after 40 s | ready after, s | p50 before, without them, and in the 10 s of the return, ms |
|---|---|---|
| 7,000/s, default signing, 3 million coins (6d14b94) | 2.7 and 3.0; 0.2.0 took 8.1 and 10.6 | |
| 12,000/s, vector signing, 3 million coins (6d14b94) | 4.2 and 5.5 | 126, 384, 614 |
| 13,500/s, vector signing, 30 million coins (c5dbf77) | 7.7 and 13.0 | 214, 294, 761 |

So at three quarters of what five carry, both the 5 s and the steady p50 are missed. The last run's logs show where the slower signer's time went:

| part | s |
|---|---|
| fetching 155 MB | 4.2 |
| installing it, in one turn of the loop | 1.8 |
| a replay, and then a needless second copy of 44 MB | 3.7 |
| levelling, settling and reading the ledger | 2.3 |

- The second copy began at the end of the replay's first lap, at both signers. That lap's gap was measured from standings that had waited through the installation, so the replay seemed to gain nothing.
- Installing costs seven times what it did here, so the judgement above doesn't hold on those machines. Moving pointers is the next thing to build.
- The floor for serving is a sixth of a core, and sending is not charged to it. Five signers with a quarter to spare have no room for both. A lower floor would protect the p50 and lengthen the return; it was not tried.
