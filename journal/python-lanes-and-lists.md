# The Python client: floods, events and a new status

## One treasury's flood

All calls shared one queue, one window, and one rest at each signer after `overloaded`. To see the cost, one client submitted 40,000 withdrawals of one treasury at once, and meanwhile paid one at a time from another. `quorate dev` and the client shared 12 cores. Each row is three runs.

| client | the quiet treasury's median, ms | its worst, ms | the flood, a second |
|---|---|---|---|
| One queue | 2,800 to 3,400 | 3,400 | 10,300 to 12,800 |
| A lane for the flood, with the old window of 8,192 | 810 to 1,380 | 1,990 | 10,300 to 11,300 |
| A window of three batches | 230 to 310 | 400 | 10,000 to 11,900 |
| Two batches (chosen) | 130 to 190 | 350 | 9,600 to 12,400 |
| One batch | 80 to 100 | 250 | 8,600 to 9,300 |

The guess was that a lane would do, as in Go. It gave only a factor of three. The likely reason is that one thread checks every receipt, so the flood's whole window is in front of the quiet call's answer. One batch costs the flood a fifth of its rate. The narrow window holds only in a client that has used several treasuries, since it would limit a lone treasury on a slow network.

One treasury alone took 77 to 103 µs of CPU for each withdrawal before, and 81 to 102 after, in three alternating runs on four busy cores.

## Events and lists

Both follow the Go client: three signers must agree on each number, whether it is listed or left out. The matcher starts with three streams, and opens another after half a second without agreement. Only time spent waiting for signers counts, so a slow consumer doesn't open all seven.

On four busy cores with 10,000 requests, one run gave 13,000 events a second. The median of 20 pages of 1,000 was 115 ms for requests, 71 ms for deposits and 154 ms for a statement. A status took 4 ms, a cancel 31 ms and an estimate 63 ms.

## `Status.PENDING` is -1

`Status` is an `IntEnum`, so a back end may have stored its numbers. Putting `PENDING` at 1 would have made a stored `REFUSED` read as `CONFIRMED`. Putting it at 6 would have made `status >= Status.RECEIVED` true of a request that may expire. At -1 both stay right. Only its order against `UNKNOWN` is wrong, and the client uses `Status.stage` for that.

A result's fee and times don't count in `==`, so a withdrawal's result still equals its later status. Signers' words are compared with them.
