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
