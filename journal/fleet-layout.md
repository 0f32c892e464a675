# One layout for dev, bench and fleets

**Problem.** A demo, a benchmark and a thousand hosts all need keys, charters, a directory and configurations. The large case has one way to ship files: the same small folder to every host, then one command.

**Choice.** All three are a `fleet.Plan` written to a folder. Package `local` only adds loopback ports and child processes, so every test on one machine runs the files that a real fleet would.

## Opening coins without shipping them

A charter holds the digest of its opening coins, and must exist before any host starts.

| option | verdict |
|---|---|
| Put the coins in the folder | Not built: 145 million coins are over a gigabyte at 8 bytes each. |
| No opening; mint deposits once the fleet runs | Not built: every coin would pass through the order in each signer's reports. |
| Each signer hashes what the ledger lists | Not built: the charter would then differ from the clients' copy. |
| **Derive the coins from a seed** | `fleet place` hashes what the ledger will list; the ledger host mints the same later. |

With 11 million coins, on a busy 32-core AMD EPYC machine and two threads for each process, placing took 1.4 s and minting 5 s. The group with 10 million was ready 24 s after all hosts were started, signers first. Choosing hosts for 115 groups among 982 takes 60 ms.

**What failed.** The ledger lists unspent coins, so a host that started after its group had paid 2,000 withdrawals imported for several seconds and then failed on the digest. Founding now first asks the ledger whether the treasury has spent. If so, `fleet start` starts empty: the same host was ready from a snapshot in 6 s. The check also stops the more dangerous mistake of founding a wiped signer again, though only when the ledger is reachable and the group has spent something.

With 30 million coins in every group, placing takes 3 s of a core for each. A four-core node minted six such pools in 36 s one after another, and in 18 s side by side. A signer imports one in about 11 s. That was quick enough to leave the design alone. What was missing was a way to know that all had finished, since a group answers with five signers: `quorate bench ready` asks every one.

## Ports

Asking the kernel for a free port fails twice. The port comes from the range for outgoing connections, so one of those can take it while a killed signer is down, and so can a second cluster. The launcher instead takes slots of four ports below that range, and listens on the fourth for as long as the cluster runs.

## Readiness after a reload

The launcher first trusted `/readyz` after SIGHUP. A test showed that a signer answers "ready" for its old groups before it has read the signal. The launcher now also looks for each expected group.

## The folder's files

| path | content | copy it to |
|---|---|---|
| `fleet.toml` | The placement | every host |
| `directory.toml`, `charters/`, `packed.csv` | How to find each treasury | every host, and clients |
| `moves.toml` | How often each signer has moved | every host |
| `hosts/NAME/signer.toml` | Its [configuration](../docs/configuration.md). `place` and `move` overwrite all but its backup settings, so keep a changed one elsewhere and run it with `quorate signer`. | that host |
| `hosts/NAME/TREASURY.key` | Its keys, which its operator puts here | **only** that host |
| `hosts/NAME/admin.token` | The token of its [admin port](../docs/monitoring.md) | **only** that host |
| `hosts/NAME/ledger.pem` | A ledger node's TLS key, unencrypted. On loopback there is none, unless `fleet.toml` sets `tls`. | **only** that node |

`place` and `move` also work in a copy without `ledger.pem`. A ledger node gets that key with its first treasury, and waits until a SIGHUP finds it.
