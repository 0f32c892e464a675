# Ordering

The first plan, on paper, was an uncertified DAG with every signer's block a slot (`docs/protocol.md`). These are the departures from it.

## Settled places count as present
The plan had a snapshot carry the recent DAG. Instead, a reference to an author and round that is already ordered counts as present, and ordering never looks behind such a place. The whole state of the order is then one round number and 256 bit masks, so a replay or a snapshot needs no block at all.

The price: a liar can cite a false hash in a settled place, and a signer that lags can't accept that block until it has ordered the epoch. It can always get there, by the blocks that the others used. The simulation found the case that I had missed, at the floor, where peers had already dropped those blocks. They now keep 64 more rounds.

## The first slot rotates by thirds
With authors rotated by one each round, rounds r and r+3 begin with the same author whenever the group's size divides by three. A liar that keeps its own slot undecided is then its own anchor for ever. Found on paper; `TestAnchorsRotateAtEverySize` holds it.

## Requests' signatures are a condition of a block's validity
The first plan checked them while planning. Then a replay of ten minutes would check 120,000 to 300,000 batch signatures, 6 to 15 s at 52 µs (computed), against a target of 15 s. As a validity rule they are checked once, on the link's goroutine, and a replay checks none. The plan still decides whether the key is a requester's.

## One mechanism for replay and snapshots
Both fetch a chunk from one peer and its hash from two more. That replaced a hash chain over epochs, and digests of the whole state at fixed epochs, which would have cost every signer a scan of 1.3 GB at each checkpoint. The asker names the epoch to freeze. My first thought was "an epoch a little ahead", which deadlocks when the other four need the asker for a quorum; so it asks for the present epoch when the peers stand still.

## Jumping rounds
A signer skips round r only if round r-2 is decided. That rule came second-hand. I could not find the paper by Qiu, Xiao and Shao to check it against, so it rests on the simulation alone.

## Benching unreliable signers: built, and lost
Traces from seven one-core virtual machines at 2,000/s showed one machine missing 27 to 46% of its slots, and a fifth of the epochs waiting one to three extra rounds for an anchor. A block that reaches some signers in time and others not is the costly case. So I had all signers agree, from the order, to pass over a signer that had missed 3 of 16 slots, and reference its blocks a round late. The code is in commit 33fd8d8, `internal/core/order/bench.go`.

| 12 s runs | epochs decided late | p99 ms |
|---|---|---|
| benching | 31% | 224, 157 |
| none | 24% | 278, 128 |

Two signers were benched most of the time, since any pause of 30 ms qualifies, and then a stumble by any of the other five was contested. Removed. A linger of two round times gained nothing either (307).

I had guessed that contested slots made the worst of that tail. They didn't: see `one-core.md`. What stayed is a later start to the doubling linger, at nine undecided rounds in place of six, because it made everyone wait for a machine that its host had throttled. One run with twelve gave 99 ms against 115; that is within the noise.

## A wish that was never granted
The independent check's last run left a restored signer "catching up" for a minute. It picks a snapshot's epoch from how far the peers moved between two probes. One reading came from a peer that had itself just been restored, so the step seemed to be thousands of epochs, and nothing ever took the wish back. 20,000 simulated seeds had not shown it. A wish more than eight steps ahead is now replaced. The cause is inferred from the log and the code, and the same seed was run again on the fix (`independent-check.md`).
