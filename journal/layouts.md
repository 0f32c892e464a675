# Staging distance and slow disks without root

**Problem.** The benchmark ran on loopback, where no real group runs. An earlier study staged regions with network namespaces and strace. That needs root, and strace shares the signer's core. The tool also had to time release 0.6.0 unchanged.

| part | choice | why |
|---|---|---|
| Links | The benchmark's TCP relays, with a delay and a cap | They were there. They lose no packets and have no slow start. |
| Syncs | A seccomp listener in the benchmark | The kernel holds the call, and the signer's core does nothing. Go's timers are up to 1 ms late, so it uses the kernel's. |
| The client | A dialer that waits one round trip | It judges distance by the time to connect, and a relay accepts at once. |
| An older program | It founds the group itself, under the plan that it names | The data's format is its own. |

**Checked against packets,** with 0.6.0 and one treasury, as p50 / p99 in ms. On three sites the relays gave 278 / 333, and delayed packets 276 / 316. On four they gave 934 / 1,357 and 844 / 1,316. One other run with relays on three sites, beside two more benchmarks, gave 288 / 486.

**A wrong step.** Creating 10,000 treasuries across continents took 38 s, so I added the distances last, and only cut the connections. The median on three sites rose from 278 to 627 ms: the old signers kept something that they had measured at no distance. That would have flattered every later change. The signers now restart.

**The floor** adds a backup's sync to each of the two durable writes, though a signer can run the two side by side. So it is 4 ms higher than the least that is possible.
