# A pause waited for two reads

**Found by** [the outside check](checking-many-treasuries.md). With two signers down and 50 ms for each fsync at a third, a pause took 1.84 s against a limit of 1 s.

**Cause.** A round then takes about 105 ms, and ordering the votes takes three or four. The rest went to reads. A vote names the version of the rules, so the command reads them first. Without a treasury's number it read them twice, the first time to learn whether the group has several. Each read rode in a block, and then waited for five signers' marks, for the commit point and for five attestations. Whoever watches for the pause waits for one more such read.

I expected the disk's [second fsync](disk-off-the-loop.md#why-a-sync-is-still-two-fsyncs-in-a-row) to be the cause. It doubles a round, but there were twenty rounds.

**Fix.** The rules use the [read index](read-index.md). They rest on executed epochs alone, so the read skips the marks and the commit point. It is still held until five signers have derived the state that it shows. The command reads the treasury's rules and the group's side by side.

The rules had been kept off the index because approvals expire, and an idle group's time stands still. So a read still goes through the order if an approval counts at the group's time and not by the signer's clock.

| option | why not |
|---|---|
| A pause that names no version | It could be replayed after a resume. |
| A parameter that leaves out the waiting changes | It widens the API, and other readers stay slow. |
| Use the order whenever an approval waits | The second operator to vote would always be slow. |
| Skip the wait for attestations if the rules are unchanged since the attested epoch | It would save about a round in each read. Not built. |

**Figures.** The two changes were not timed apart.

| | before | after |
|---|---|---|
| `scripts/cases/pause.py dead,dead,0,0,0,0,50`: until a signer logs the pause, in four and six pauses | 2.13 to 2.30 s | 0.63 to 0.80 s |
| the same, until the commands end | 2.97 to 3.14 s | 0.85 to 1.02 s |
| the check's slowest pause, `--seed 914445 --rate 200 --duration 85s --fault-length 2s --treasuries 8 --disks` | 1.84 s | 0.91 s |
| the same seed with `--rate 1000 --duration 80s --treasuries 8 --disks`, which ends before that fault | | 0.46 s |

Both runs of the check held in all points. A pause and the read that shows it still take about eight rounds, so rounds of over 120 ms miss the second.
