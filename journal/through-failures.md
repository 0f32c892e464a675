# The wait just after two signers fail

## The problem
At 2,000 a second the p99 after a death or a freeze of two was no better than 0.2.0's. Across regions, the seconds after two woke had become worse. Slow signers had not been measured since 0.1.0.

**Method.** Seven one-core machines on busy hosts, with 3 million coins unless stated. Five of them carried about 8,700 a second, so three quarters is 6,500. One fault gives too few slow requests, so in each run a different pair fails every 6 s, for 3 s. The figures are of the requests that were due from 0.4 s before a fault until 0.6 s after it, over all faults of the run. That is stricter than a whole stretch. For the causes, each signer printed its round, backlog and bytes ten times a second. "Before" is commit 8373863, and "after" is e578b41.

| p99, ms | 0.2.0 | before | after |
|---|---|---|---|
| 2,000/s, no fault | 125 | 107 | 109 |
| two freeze, seven times | 196 | 165 | **127** |
| the second after that | 184 | 217 | 112 |
| two die, seven times | 127 | 159 | **113** |
| the second after that | 141 | 185 | 161 |
| two turn 200 ms slow, twice (before: once) | 97 | 110 | 101 |
| the second after that | 114 | 98 | 111 |
| 6,500/s, no fault | 218 | | 194 |
| two turn slow, twice; and the second after that | | | 175; 204 |
| two freeze, five times | 651 | 301 | 275 |
| the 2 s after they wake | 1,753 | 447 | 354 |

These are single runs in turn, and the hosts' own stalls are as large as most differences: the second after a death shows that. So 0.7 times 0.2.0's is met for a freeze, and not for a death or for slow signers, where 0.2.0 was already at its fault-free figure. What is left of a freeze is about 30 ms on every request for 150 ms, which fits a linger and an anchor for each signer that stops.

Two signers that each shared their core with six busy loops gave 142 ms before any change, against 117 to 135 around it. I did nothing for that case.

## The signers tell the client
A batch at a frozen signer waited one and a half acknowledgements for its hedge, which could go to the other frozen one. So did the stream of confirmations. The group knows after two rounds, since it has [stand-ins](signing-crews.md#stand-ins) for them. Each answer now names those signers in a header, and the client believes three (e578b41).

| option | verdict |
|---|---|
| Ping after 10 ms of silence | About as quick, but some 400 pings a second without any fault, and blind to a signer that is cut off from its peers. |
| Hedge a batch that a later one has overtaken | It needs nothing of the signers, but takes an acknowledgement and a round. |
| Two streams at once | It does nothing for batches, and both can freeze. |
| **A header** | Chosen. It costs nothing while all is well. |

Only the last was built. Alone, over four freezes, it took the p99 from 158 to 123 ms. In `TestSignersThatTheGroupGoesOnWithoutAreLeftBeforeTheirAnswersAreLate` the longest wait falls from 2.6 acknowledgements to under 1.5.

It first named every peer that was two rounds late. Under overload each hiccup would then hedge half a second of queue, so it now follows the stand-ins' rule: silence counts only while the signer has time to spare.

**No gain: stand-ins at any load** for a peer that is four rounds late. At 6,500 a second the p99 was 261, 277 and 237 ms with it, against 239. The roster has such a peer as absent within about 100 ms anyway.

## The regression across regions was a throttle
**Wrong guess:** that woken signers became collectors too early. There were only a handful of timeouts. The trace showed the signer beside the client making almost exactly 95 signatures in each round, whatever arrived, while acknowledgements grew from 450 to 800 ms.

A requester's room was split evenly among the signers whose last 32 blocks had any request. The client sends nearly all to the near signer, but one hedge makes another a sender for 1.7 s, and so does a woken signer's stale batch. Since [overload](overload.md) bounded the room by a second's payments, a quarter of it was 1,800 a second. The room is now dealt by what each has lately carried, and is never less than the even part (1f98617). The parts add up to less than twice the whole, which the eight rounds allow for.

| two beside the client freeze for 8 s: p99, ms | 0.2.0 | before | after |
|---|---|---|---|
| those 8 s | 1,523, 1,510, 1,344, 1,792 | 1,050, 1,229, 480, 934 | 806, 486, 474, 646, 589, 570 |
| the 8 s after they wake | 806, 986, 749, 730 | 570, 550, 659, 646 | 582, 634, 608, 538, 544, 506 |

The throttle needs enough senders, so it comes and goes. In these runs it struck during the freezes. The traced runs, which still had it, gave 665, 1,126, 806 and 653 ms after a wake. The last column has the other changes of this page too, and its first two figures are from an earlier form of them.

## A signer that can't sign claimed to be idle
It has no backlog, so it was first in every crew. That holds for a moment after a wake, and for as long as it is cut off from the ledger alone. It now claims the longest backlog until it is level and has vetted a stream (4973fe3, df09a76). A whole outage of the ledger still changes no claim, unless the signer had missed an entry.

| timeouts of slices | before | after |
|---|---|---|
| three wakes of two at 6,500/s, summed over the signers | 32 | 9 |
| two cut off from the ledger at 2,000/s, in one simulated second, at one signer | 34 | 0 |

## Two needless copies
Both are mended in 9c41f37, and each was seen in a log and not timed apart.

- After a freeze of 3 or 5 s, a signer copied 28 MB of state, and was ready after 2.5 to 3.3 s where a replay takes under one. Its first lap began with standings from before the freeze, so the gap seemed to grow. The first lap now never counts, as after a copy.
- Of two that returned together, one chose the other's state, two epochs ahead of its own, and lost 3.5 s. A source must now be half way to where an honest peer is.

## The return at three quarters: in time, but it shows
Two return after 40 s at 6,500 a second, with 30 million coins:

| | the last is ready after, s | p50 in the 10 s before, and in the 5 s of the return, ms |
|---|---|---|
| 0.2.0 | 12.6 | 294, 1,114 |
| before | 4.0 | 166, 435 |
| after (the first in an earlier form) | 4.7; 3.9 | 110, 163; 118, 171 |
| after, while the hosts were busier and five barely kept up | 5.0 | 506, 1,024 |
| after, with serving held to 8% of a core | 6.9 | 147, 317 |

So 5 s is met, and "no rise" is missed: the p50 rises by half, or doubles when there is less to spare.

Each returner needs 89 MB, so each of the five sends 35. At 10 MB a second a source's rounds went from 10 to 27 ms, and at 20 its signing fell behind.

**Wrong guess:** that the bursts did it, since a reply is 2 MiB in 128 writes. With two empty disks at the same load, switching within one run (`experiments/variants/paced-bulk.patch`):

| writes on the bulk lane | p50 during the copy, ms | ready after, s |
|---|---|---|
| 16 KiB, as they are | 542, 619 | 3.5, 3.9 |
| 128 KiB | 733, 300 | 3.3, 4.6 |
| 128 KiB, charged to the background budget | 573, 564 | 4.0, 5.3 |
| 64 KiB, 3 ms apart | 522, 492 | 4.9, 5.9 |

The p50 was 104 to 151 ms with all up. So it is the bytes, and on these machines the tunnel's work for them, which no budget sees. A lower floor, in its one run, only made the return longer. What could help is for two returners to fetch half each and swap, since their own cores are two thirds idle. That was not built: a reply has no frames, and a signer serves nothing that it has only staged.

## Still slow
- A batch that was ordered just before its signer froze is confirmed on time, but its acknowledgement takes about 240 ms, and 1.5 s across regions. I did not trace that.
- Across regions, a woken signer takes 2 s to catch up on 8. History comes three epochs at a time at first, and the near peer sends it several MB of blocks as well.
- The Python client doesn't read the header.
