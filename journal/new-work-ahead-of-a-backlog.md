# New work goes ahead of a backlog

**The problem.** 200,000 requests wait in 10,000 treasuries, and five signers return. Clearing them took over 20 s, and a treasury with no backlog waited as long. Under overload, quiet treasuries waited longer than busy ones.

```sh
quorate bench --backlog 200000 --duration 18s --signer-cores 1 --treasuries 10000 --skew 10000 \
  --coin-skew 1e6 --total-coins 3000000 --addresses 1000000
```

The machine was shared, and one program cleared the same backlog in 13 s and in 20 s. All figures are single runs, and every audit passed. So costs are also given in signatures: the signatures for a request, over the share of a signer's profile that the curve's arithmetic had.

## Where the quiet treasury waited

I expected the signers' lanes. But nine tenths of the backlog never reaches a signer until its turn: it is in the Go client's one shared queue. Each mend showed the next queue.

| change, each with those above it | the quiet treasuries' p50 / longest wait, s |
|---|---|
| before | 17.6 / 22.9 |
| The client passes treasuries that are behind to a second batcher | 1.9 / 3.8 |
| Large batches get a lane and a signing queue of their own | 0.12 / 3.7 |
| `retry_after_ms` no longer counts the outage as a lane's wait, and the limit starts from the speed of signing | 0.14 / 9.8 |
| The backlog's lane doesn't yield to the floods | 0.13 / 3.0 |
| Floods together have one allowance for a block, and only a stale call falls behind | 0.09 / 0.9 |

The fourth row got worse. Forty busy treasuries had lanes of their own, and thousands of others had one lane among those. A quiet call that fell behind at the return then waited in that.

**A higher start was harmful by itself.** Each of the forty had an allowance as if it were alone, so they let in 20,000 requests at once. Planning those took the core for 0.7 s, in which nothing was signed.

Two more were found on other layouts. Across regions, calls that the outage had held up timed out after the quorum was back, and the client took each for a sign that the signer was down. It sent nothing for 1.5 s. And all treasuries' fan-outs shared one signing queue, so a quiet payment could wait 4 s for the coin that it spends.

## How a signer knows a backlog

| sign | verdict |
|---|---|
| A field in the batch | What makes a batch valid is frozen during an upgrade. |
| A header | Only one signer sees it, and all five must sign the same work first. |
| How many templates an owner has in an epoch | The tail of a backlog has one or two each, as new work does. |
| **The batch's size** | Chosen. Every signer sees it, and any client can use it. |

## Are signers idle?

Only in the first second, while the limit on unsubmitted requests grew from 2,000. After that they were 98 to 100% busy. With five, each signs every transaction.

| | cost in signatures | over 0.6.0 |
|---|---|---|
| release 0.6.0 | 3.81 | 1 |
| cheaper markers and accounts | 3.35 | 0.88 |
| and treasury by treasury | 3.46, 3.48 | 0.91 |
| and rounds of 22 ms in place of 10 | 3.19 | 0.84 |
| and one coin for each request, which did not land | 3.01 | 0.79 |

**My wrong guess was that warm accounts would pay for themselves.** The plan fell from 22% of a core to 15%. But twenty requests that reach a small treasury together run it out of confirmed coins. Inputs rose from 1.02 to 1.10 a transaction, and fan-outs from 3,600 to 10,900. That took the gain back. [One coin for each request](one-coin-in-a-burst.md) later undid most of that.

The longer rounds raised the quiet median from 101 to 141 ms. They hold only while the backlogs' queue is the longer one. I thought that a single flood could never cause them, [and it did](a-flood-passed-for-a-backlog.md).

## Overload

At 26,000 a second the quietest 9,000 treasuries' median fell from 8.3 to 1.8 s, and the busiest ten's rose from 0.7 to 4.1. The quiet ones' longest wait stayed at 10 s.

A shorter queue for new work made that worse, at 3.8 s against 2.5. More calls were turned away, and fell behind. What helped was three turns of four at signing, thinning the client's queue more gently, and giving the shortest backlogs a turn.

## Old calls in the lane for new work

With `--layout four-sites`, a quiet treasury still waited up to 5.6 s. I first took the client's second for too short there, and two seconds were no better. A trace of each block showed the cause. Every signer's lane for small batches was full of those that had come during the outage, up to 4,500 requests, and drained at 350 a round. New calls were turned away meanwhile, grew stale, and fell behind the backlog, and their treasuries' next calls followed them. Old batches that timed out at a signer came back into the same lane.

| `--backlog 100000`, runs in turn | the quiet treasuries' p50 / longest wait, s |
|---|---|
| before | 1.8 / 5.6; 1.3 / 4.0 |
| The client passes a stale call to the backlog whenever its try fails | 1.3 / 2.1 |
| **and a signer passes a small batch that has waited a second to the backlog's lane** | 0.8 / 1.8; 0.7 / 1.5 |

The longest wait is now that of the first call after the return, and the group itself answers nothing for the first 0.6 s of that. With `--backlog 200000` it was 1.9 s in one run, and 2.9 s in another that was not traced.

## What is left

- The longest wait is always in the first second after the return. Other runs of the last row above had 0.74 to 1.13 s. With backups and slow syncs it was 1.1 s.
- 420,000 deposits in the outage hold the first confirmations up for 2.3 s, since entries are applied in order.
- If each request is its own call, signers can't tell the backlog from new work. With 60,000 of those, quiet treasuries waited up to 8.7 s, before the shortest had their turn there.
- A small batch that has most of its items in a flooded treasury waits in that one's lane.
- The Python client got a simpler rule later, which has no timer: past 1,000 queued withdrawals, the treasuries with the most move to a lane for backlogs. It was tested, and not timed.

**Tests.** `TestNewWorkGoesAheadOfABacklogInManyTreasuries` catches `experiments/planted/nobody-behind.patch`. The others are `TestABacklogLeavesTreasuryByTreasuryAndNewWorkGoesAhead`, `TestFloodsTogetherKeepToOneAllowanceThatSmallBatchesPass` and `TestAQuietTreasurysFanOutDoesNotWaitBehindOthers`.
