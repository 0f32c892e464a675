# Old ids, tested from outside

The archive had never met a succession, a salvage, a statement or S3 on real processes. The method was to save each command's output, switch backups on, and compare it after a restart of every signer. No id was paid twice or forgotten.

| find | cause | cure |
|---|---|---|
| The first read of an archived payment had no fee and no time. | A look-up returned half a record with its error, and the second try skips confirmed records. A warm signer hides it. | An error comes with no record. |
| A paused treasury kept its funds under the old keys. | The runbook says to cancel its last requests. That raised the version of its rules, so the sweep took the pause for a later one. | A cancel keeps the bequest current. Comparing the rules themselves would miss a resume and a new pause. |
| One treasury's `share_wait` held up a closed group's export. | Requests went on waiting for others that could not come. | A closed treasury has no wait. |
| A packed name got another's treasury. | `place` numbered afresh without `packed.csv`, and a cut row turned `shop12` into `shop1`. | `fleet.toml` counts the rows, and a cut row is refused. |

**Wrong guess: that a short horizon tests the archive.** With 128 requests, a payment is still in flight when the horizon passes, so its record stays on the disk. A read of 1,000 segments in 0.1 s gave that away. The runs were repeated with 8,192 and more.

**Wrong guess: that scattered reads would outgrow the cache of recalled pages.** With ids of 128 characters, 1,000 payments in 1,000 segments were read in 1.2 s.

## A quiet treasury's past

Each payment lay in a segment of its own. These are single runs of a 2-of-3 group, on four cores of a busy machine.

| archive | old payments | `status` | `list` | `statement` |
|---|---|---|---|---|
| A folder, with the real horizon and 6.3 million requests | about 1,000 | 0.6 s | 2.1 s | 3.3 s |
| SeaweedFS, with 30 ms added to each read | about 530 | 25 s | 19 s | 21 s |

A read recalls one segment at a time, since it learns of the next only by failing again. A look-up knows its numbers beforehand, and could recall several at once. That is not built.
