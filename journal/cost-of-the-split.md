# What the split and plan 5 cost

The group became its own package, undo moved into the state, and every payment got a bound on its fees and a keyed tag. None of that was meant to change the speed, so we checked.

01c4113 and c71258f ran in turn on a quiet machine, three times each, with one core for each signer. Every audit passed.

```sh
bin/quorate bench --signer-cores 1 --rate RATE --duration 15s --coins 2000000 --answers=false
```

| | 01c4113 | c71258f |
|---|---|---|
| p99 at 2,000 a second, ms | 134.3, 31.5, 29.9 | 31.5, 34.3, 32.7 |
| confirmed a second, of 45,000 offered | 23,676, 26,339, 27,695 | 25,082, 24,734, 25,738 |

The median rate is 4.8% lower. That lies within the old program's range, but only thanks to its first run, which was the machine's first and had no warm-up before it. Against the other two, the loss is 6 to 7%, and the p99 is about 3 ms longer. So we take the loss for real.

It was not profiled. The plan's own benchmark accounts for about 2% of the plan's time, which is a small part of a request's. The bound on fees and the tag are the next suspects.
