# What the mends of 0.3.0 cost in speed

Release 0.3.0 (36f56d3) and df6252f, in turn, three runs each, on a quiet machine with 32 cores:

```sh
bin/quorate bench --signer-cores 1 --rate RATE --duration 10s --coins 1000000 --answers=false
```

| load | figure | 0.3.0 | df6252f |
|---|---|---|---|
| 2,000/s | p50, ms | 15.5, 13.3, 16.3 | 18.1, 19.5, 18.3 |
| | p99, ms | 31.1, 23.5, 29.9 | 31.5, 32.3, 32.3 |
| | bytes that a signer writes for each request | 2,285, 2,571, 2,185 | 4,714, 4,425, 4,723 |
| 45,000/s offered | confirmed a second | 26,540, 32,243, 30,572 | 31,687, 29,146, 29,526 |
| | bytes written for each request | 559, 554, 553 | 819, 821, 832 |

Every audit passed. The median wait rose by about 3 ms, and writes doubled at 2,000 a second. The highest rate is within the old one's range.

The mends were not timed one by one. By the code, the wait is the second fsync of each round, for the mark, and the writes are that mark's page and the second copy of the newest blocks. This machine's fsync is quick. A slower disk pays its own fsync again in every round.

## After the second mends

The same method, with 40e6c4e. Its p99 was 31, 35 and 32 ms against 34, 26 and 25, and its highest rate 27,538, 24,536 and 28,531 against 28,027, 28,685 and 30,224. The median wait is 2 to 7 ms longer than 0.3.0's. The highest rate is now lower in each pair of runs, by 2, 14 and 6%. With 75,000/s offered it was 24,713, 25,558 and 26,491, against 30,308, 27,741 and 31,611: lower by 18, 8 and 16%.

Those last runs were meant to time vector signing, but the machine lacked its instructions, so that cost is known only [for one signature](own-nonces.md). Since the first table, the library derives the nonces, each payment has a tag, and each log's sync writes an end stamp. They were not timed one by one.

## After the third mends

The same method, with b91b184. Its p99 was 33, 31 and 32 ms against 30, 26 and 27, and its highest rate 25,397, 27,260 and 27,614 against 28,100, 32,096 and 29,494. The median wait is 4 to 5 ms longer than 0.3.0's. The highest rate is lower by 10, 15 and 6%, and within the range of 40e6c4e, which ran on another machine. This one lacked the vector instructions too.

## After the last mends

The same method, with 9de16bd. [The manual](figures-at-0.7.0.md#one-group-one-machine) has the table. The median wait is 4 to 5 ms longer than 0.3.0's, and the p99 3 to 11 ms. The highest rate is lower by 0, 16 and 17%, and within the range of b91b184. Every audit passed. This machine also lacked the vector instructions, so vector signing was never timed again.
