# Clients' records after the last fix

A tester who wrote none of the code recorded clients' calls under faults, on new seeds, once each. "Outside check" is `test/promises`. "Load" is another tester's load and checker, which are not part of the project: 5-of-7, 14 treasuries and backups, unless the setting says otherwise. `--upgrade` rolls from 0.5.0, `CLOCKS=2` makes two clocks wrong, `BTC=1` uses btcd, and `S3=1` a mock of S3. That checker caught all 22 falsified records.

## At c8f36468, and at eee1bf8a, whose one further fix was undone

| commit | seed | setting | requests | result |
|---|---|---|---|---|
| c8f36468 | 772001 | load: `TLS=1 HOLD=4 --seconds 150 --upgrade --treasuries 30` | 5,778 | held |
| c8f36468 | 772002 | load: `BTC=1 HOLD=3 --seconds 150 --rate 8 --upgrade --treasuries 24` | 2,593 | held |
| c8f36468 | 772003 | outside check: `--duration 150s --disks --rate 1000` | 130,893 | **failed**. Time limits only; promises 1 to 4 held. 11,462 requests took over 10 s (longest 27.5 s, and 3.7 s once acknowledged), three pauses took up to 1.43 s, and 13 calls got `undecided` behind an unfunded item. The cores were shared with two other runs and the machine was overloaded (load over 110). See below. |
| c8f36468 | 772004 | load: `TLS=1 --seconds 150 --overlap` | 7,627 | held |
| c8f36468 | 772005 | outside check: `--duration 120s --upgrade-from 0.5.0 --rate 1000` | 118,502 | held |
| c8f36468 | 772006 | load: `CLOCKS=2 --seconds 130 --overlap` | 5,732 | held |
| c8f36468 | 772007 | outside check: `--duration 120s --liars --rate 1000` | 104,968 | **failed**. Time limits only; promises 1 to 4 held. 10,882 requests took over 10 s (longest 36.0 s, and 2.0 s once acknowledged), two pauses took up to 2.48 s, and 9 calls got `undecided`. The machine’s load rose from 140 to over 280 meanwhile. |
| c8f36468 | 772008 | load: `S3=1 --seconds 100 --no-backups --faults s3flaky,s3lapse,s3restore,power,wipe` | 2,581 | held |
| c8f36468 | 772009 | load: `SHAPE=3/4 --seconds 100 --overlap` | 5,235 | held |
| c8f36468 | 772010 | outside check: `--duration 100s --treasuries 12 --rate 300` | 28,732 | **failed**. One pause took 1.07 s, against 1 s, with three outside checks on the cores and the machine’s load over 240. All else held. |
| c8f36468 | 772011 | outside check: `--duration 90s --disks --rate 1000` | 26,752 | **incomplete**. Stopped by me at 27 s, with a twin on 0.5.0, to free the cores for the comparison below. It already had a pause of 1.23 s and two calls with `undecided`, so it would have failed. Its payments were not checked against the ledger. |
| c8f36468 | 772012 | outside check: `--duration 120s --liars --rate 1000` | 122,114 | **failed**. Time limits only; promises 1 to 4 held. 758 requests took over 10 s (longest 13.8 s), two pauses took up to 1.97 s, and one call got `undecided`. Three outside checks shared eight cores with other tests. |
| eee1bf8a | 772013 | outside check: `--duration 100s --disks --rate 1000` | 95,808 | held. The longest wait was 4.0 s. This seed had no slow disk among the last five signers. |
| c8f36468 | 772014 | outside check: `--duration 100s --treasuries 12 --rate 300` | 28,707 | held |
| eee1bf8a | 773001 | load: `TLS=1 --seconds 150 --overlap` | 8,875 | **failed**. One rule of 113: with no fault, one item got `undecided` ("beside the requests that wait for their coins, fees could pass the policy’s bound"). The code gives that answer on purpose (`errAwaitsCoins`); it is not final, and the id was not recorded. The checker allows `undecided` only in a fault. An earlier tester saw it too. |
| eee1bf8a | 773002 | outside check: `--duration 120s --liars --rate 1000` | 122,765 | **failed**. One pause took 1.31 s, against 1 s, just after the liars woke from a freeze. Rounds took about 50 ms then, so the known issue of rounds over 120 ms does not explain it. The cause was not found. All else held; the longest wait was 3.1 s. |

## Before the last fix

| commit | seed | setting | requests | result |
|---|---|---|---|---|
| b0e71268 | 771001 | load: `TLS=1 CLOCKS=2 --seconds 130 --overlap` | 5,301 | held |
| b0e71268 | 771002 | load: `BTC=1 HOLD=3 --seconds 150 --rate 8 --upgrade --treasuries 24` | 3,592 | held |
| b0e71268 | 771003 | outside check: `--duration 100s --upgrade-from 0.5.0 --rate 1000` | 100,112 | held |
| b0e71268 | 771004 | outside check: `--duration 100s --treasuries 12 --rate 300` | 28,733 | held |
| b0e71268 | 771005 | load: `S3=1 --seconds 70 --no-backups --faults s3flaky,s3lapse,s3restore,power,wipe` | 3,579 | held |
| b0e71268 | 771006 | outside check: `--duration 90s --liars --rate 1000` | 92,134 | held |
| b0e71268 | 771007 | load: `SHAPE=3/4 --seconds 100 --overlap` | 5,616 | held |
| b0e71268 | 771008 | outside check: `--duration 100s --disks --rate 1000` | 87,553 | **failed**. Time limits only, like 772003: 7,258 requests over 10 s (longest 28.4 s), a pause of 1.04 s, and 13 calls with `undecided`. |
| b0e71268 | 771009 | load: `HOLD=2 CLOCKS=2 --seconds 110 --upgrade --treasuries 30` | 5,638 | held |

## The failures

No run broke promises 1 to 4. All failures are time limits, or a non-final `undecided`. Except for 773001 and 773002, they fit "Slow payments" in the known issues; overload is the likely cause, but none of the tester's runs had a quiet machine. In 772003, 772007, 772012 and 771008, rounds grew to 150 ms or more, and the backlog of 1,000 requests a second drained slowly.

**The sync of the tripwire does not double a slow disk's rounds.** As a diagnosis only, seed 772003 ran with `--disks` on two commits side by side. The round is timed with two signers down and 50 ms a sync at a third.

| commit | setting | requests | round | longest wait | result |
|---|---|---|---|---|---|
| 484968c6 | `--rate 1000 --duration 80s` | 80,071 | 129 ms | 9.5 s | **failed**: a pause of 1.42 s, and one `undecided` |
| c8f36468 | the same | 75,048 | 134 ms | 13.7 s | **failed**: 883 requests over 10 s, and a pause of 1.22 s |
| 484968c6 | `--rate 200 --duration 55s` | 11,065 | 140 ms | 4.2 s | held |
| c8f36468 | the same | 11,066 | 138 ms | 2.6 s | **failed**: a pause of 1.09 s |

At 1,000 a second, c8f36468 had two operators' pauses within that fault, and 484968c6 one. Two pairs on a busy machine can't rule out a small slowdown.

## Two more runs

The code of c8f36468 then ran two new seeds for 100 s at 1,000 a second, each on eight cores, at a machine load of 13 to 60. Both held.

| seed | setting | requests | longest wait | slowest pause |
|---|---|---|---|---|
| 774001 | `--disks` | 93,641 | 5.45 s | 0.52 s |
| 774002 | `--liars` | 102,453 | 2.01 s | 0.45 s |

## Not checked

The clients, the gateway, payout files, succession, salvage, the archive, fleets, full scale, real reboots, a real S3 server and Bitcoin Core.
