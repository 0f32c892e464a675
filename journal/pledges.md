# Rounds that only many treasuries paid

**Problem.** With 10,000 treasuries a payment took about seven rounds at the median, and with one about four. Two earlier choices had each added some.

## Waiting behind a brief report

A signer attested nothing past its own [brief report](brief-reports.md) until the order had applied that. The benchmark has a large entry of deposits every 50 ms, so many payments waited up to three rounds more. Beside a flood nearly all did.

The rule kept a status from going back if all signers restarted and the ledger had lost the payment. A notice has the same need, and meets it by storing the ledger's point.

| option | verdict |
|---|---|
| Report whole unless the load is high | Seven times the bytes at 2,000 a second, and no gain beside a flood. Not built. |
| Store the point as a notice does | Another fsync in most rounds. Not built. |
| Have the plan keep the point | The signers would halt only after a second, and say `submitted` meanwhile. Not built. |
| **Put the point in the block** | The block is synced anyway, and backups have it. |

That point is a *pledge*. Each block repeats it until the order has applied the entry. At a start the signer takes it from its last block, and checks the ledger as for a notice. If a signer stops making blocks, it moves the pledge to its superblock before a checkpoint or a copy can drop the last.

**What I missed.** The old test wants all seven to halt. A signer that had been dead had pledged nothing, so it stayed `ready`, though it gave no answer. It now checks a pledge that three peers make after their restart. If their pledges all differ, it still stays `ready`.

**One liar could use that check.** At first only the last of the three had to say that it had restarted. A liar could say so while repeating two honest pledges, and each check ends the present stream. In the simulation, a signer whose feed was 80 ms late opened 20 streams in 4 s, and could sign for a quarter of that time. All three must now say so. See `TestALiarsPledgesDoNotCutAFarSignerOffTheLedger`.

**The price.** A signer that follows the wrong ledger node can now halt on the right one even if its peers are near. [As with a notice](notice-from-another-ledger.md), that ends once the order has confirmed the same payments.

`TestSignersHaltIfTheLedgerHasLostAnAttestedPaymentBehindDeposits` now also checks that the client did not wait. Without the pledges, it hears `submitted` 28 times.

## No forecast

[Trials cost too much](tills-and-trays.md#forecasts-cost-more-than-they-saved) among many treasuries, so signing waited for the votes in the next blocks. That is the pace, two fsyncs and a delivery. I had a signer send the same message as a forecast just after it had planned the epoch. That *lone vote* [was taken out again](#the-lone-vote-lost). It needs no sync, for the same reason as a forecast. [An early study](fewer-rounds.md) rejected this for its 42 messages, when a trial was cheaper.

## Gain

One run each, in turn, at a load average of about 40. The new program also had [checkpoints in steps](checkpoints-in-steps.md), and the two changes here were not timed apart.

| the quietest class | p50, ms | p99, ms | cores |
|---|---|---|---|
| before | 46 | 130 | 0.60 |
| after | 34 | 115 | 0.64 |

## The lone vote lost

On one machine its gain never showed by itself. Two pairs gave a p50 of 30 and 38 ms with it, and 34 and 37 without. Their p99 was 139 and 126 with it, and 78 and 88 without. I had landed it on arithmetic, and on a run that had two other changes.

Seven separate one-core machines settled it, at 2,000 a second and in turn. Packets are dear there, and the vote added six each way to every round.

| commit 617c2520 | p50, ms | p99, ms |
|---|---|---|
| with the lone vote | 100, 106 | 203, 189 |
| **without** | 81, 78 | 154, 133 |

It is `experiments/variants/lone-vote.patch`. The other figures here and in [cold accounts](cold-accounts.md) were measured with it.

**Trials again.** They would need no message, and accounts are smaller now. In one run they doubled the plan's CPU, from 9 to 18% of a core, and the p50 was 48 ms against 27. The machine was slower in that run, so this overstates it.
