# Ten minutes at ten thousand a second

Runs of 15 s said that five signers carry about 14,000 a second with backups. All the work on the rate had used such runs, with the data in memory. The first long run, at c2fd55b9 on an idle host, missed 10,000 by a quarter.

```sh
printf 'at_ms,action,target,arg\n0,kill,5 6,\n480000,restart,5 6,\n' > faults.csv
quorate bench --answers=false --treasuries 10000 --skew 10000 --coin-skew 1e6 --total-coins 3000000 --addresses 1000000 \
  --signer-cores 1 --rate 10000 --duration 600s --backup --faults faults.csv
```

| stretch | confirmed a second | p50, s | p99, s |
|---|---|---|---|
| five signers, 480 s | 7,519 | 7.2 | 492 |
| seven, until the end at about 775 s | 8,098 | 12.7 | 265 |

The busiest signer used 0.93 of its core. A transaction had 1.09 inputs, where short runs have 1.01 to 1.02. The quietest 9,000 treasuries had a p99 of 252 s, and the busiest ten 498. Of 6,064,758 rows, 316 were refused and 147 ended unknown. The audit passed.

Nothing was profiled, and release 0.6.0 was not run beside it. These are guesses, to be tried first:

- **A short run at full load flatters.** Its deposits end with the offer, and the backlog then drains without them. Here they go on throughout.
- Checkpoints, compactions and the backup's saves have hardly begun in 15 s, and here they wrote to a real disk.
- Six million requests outlast three million coins, so small treasuries pay from change, or run dry. That may be what the refused and unknown rows are.
- Two more signers gained only 8%, so signing is probably not the limit.
