# Going around cut links

With 40 ms on every link and the cuts `0>1 0>2 0>4 1>3 2>3 5>3`, the wait rose from 0.33 s to a p99 above 2 s.

## The cause
I expected fetches sent over dead links, and shares sent to a collector that can't hear them. The simulation showed a p99 of 1.6 s without one signing timeout, and asking every peer at once changed almost nothing. The cost was the fetch itself. A signer learns of a missing block from its child, one round late, and then pays a round trip, in every round. Rounds took twice as long, and the slots of signers that were missed waited for anchors.

On real links the cuts don't stay one-way. A connection that is silent for 5 s is closed, and the handshake needs both directions. So there are two upsets, and after the second, signers 0 and 3 hear only three peers each.

## Designs
Simulated waits in ms, over 10 s from the cut. The last column is for 40 random patterns of two to eight cuts. `go test ./internal/lab/sim -run 'CutLinks|RandomCuts' -cuts 40 -v` measures the present code.

| | one way: p50, p99 | both ways | random p99: median, worst |
|---|---|---|---|
| 0.1.0 | 1135, 1555 | 1360, 1755 | 1335, 3090 |
| fetch from all peers at once | 1130, 1530 | 1385, 1795 | 1220, 2790 |
| **lease**: the peer that delivered a block passes on the next ones | 420, 760 | 675, 815 | 725, 1305 |
| lease, and fetch from all | 420, 760 | 675, 815 | 730, 1320 |
| lease, over more than one relay | 420, 760 | 675, 815 | 725, 1305 |
| lease, and no linger for relayed authors | 600, 850 | 615, 760 | 650, 1540 |
| lease, and **wide slices** for cut-off collectors | 420, 760 | 675, 815 | 715, 965 |
| that, and a trial lease from all peers at the first fetch | 420, 730 | 680, 845 | 725, 1200 |
| that without the trial, an **earlier lease** and a **longer linger** | 420, 735 | 465, 895 | 760, 970 |
| that, and only after **60 ms of silence** |  | 470, 1020 | 745, 1160 |
| that, the latest block, and a lease with the first fetch | 420, 650 | 465, 790 | 650, 860 |
| that with only **the latest block** passed on at once | 420, 690 | 470, 810 | 690, 895 |

The last row is what stayed. Its p99 is the few rounds that it takes to notice a cut.

- On separate one-core machines, with no cut at all, leases kept themselves going. A busy signer's block is often a round late, a relayed copy wins, and the relays make everyone busier. The median wait at 2,000 a second was 74 ms, against 60 with leases off. One large machine had shown no lease. Hence the silence.
- That cost the two-way pattern its margin. A trace showed why: the relay had got the author's next block 3 ms before the lease came, so the signer had to fetch that one too, and seven epochs waited for an anchor. A new lease now brings the latest block at once. A lease with the first fetch saves another 40 ms, but acts on less evidence, so I left it out.
- The receiver asks for the lease, since only it sees when the author's own copies are back. A relay that guessed from fetches would have to stop now and then to find out.
- The lease rides in a fetch, so a peer on 0.1.0 just finds no such block.
- Once blocks are relayed the order looks healthy, so the roster picks collectors that can't hear five signers. The notice of a lease goes to all peers, and such a collector's slices start with all signers, three collectors, and one that isn't cut off. Without this the real p99 was 1203 ms against 947, one run each.
- With the usual linger the group flips between rounds that include the far signers and rounds that contest their slots. Twice the round time was enough in the simulation, but real traces showed a relayed block arriving just after it: the steady p99 was often 800 to 930 ms. At two and a half it is about 640. Three was worse on random patterns (795, 1080).

## On real processes
`quorate bench --rate 2000 --duration 29s --coins 200000 --faults FILE`, with the delay from 0 s, the cuts at 8 s and a heal at 28 s. Waits in ms for those 20 s, three runs each. The machine was shared: nearly idle for 0.1.0, and at a load of 8 to 14 on 32 cores for the rest.

| | p50 | p99 |
|---|---|---|
| 0.1.0 | 1485, 1472, 1472 | 2176, 1997, 2048 |
| at commit 339f758 | 518, 506, 518 | 947, 870, 909 |
| at commit b5ccc18, with the last row above, beside two other benchmarks | 538, 531, 557 | 845, 832, 858 |

The margin is thin. The worst single second, usually the one in which the connections close, has a p99 of 0.98 to 1.06 s. A client that hears of confirmations only from the order, not early, saw 1.3 to 1.8 s over the stretch, and 0.48 s without cuts.

## Not solved
A signer needs one peer that it can reach both ways, and that hears the author directly. Otherwise it falls back on fetches.
