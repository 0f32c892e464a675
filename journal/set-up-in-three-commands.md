# Set-up in three commands

**Problem.** A trial of 0.6.0 took 44 commands and nine files written by hand to found a group of seven.

| option | verdict |
|---|---|
| Addresses in the charter | Moving a host would change the fingerprint. |
| One command that writes every operator's `signer.toml` | Its author would choose the others' backups and nodes. |
| **Addresses on the card, copied to the directory; each operator runs `setup`** | 22 commands for seven operators and the gatherer, and no file by hand. |

A founder's addresses are not signed. A wrong one costs only time, since every link is checked against the charter's keys.

## What `setup` must not make easier

- **Skipping the comparison of fingerprints.** `--fingerprint` is required, and the error for a wrong one doesn't show the right one, which would be pasted.
- **Founding a folder for a group that has run.** That folder would vouch that nothing has happened. `init` refuses only once the treasury has spent a coin, and an operator who has lost a host is likelier to repeat `setup` than `init`. So `setup` asks the peers, and founds nothing if more than may lie have a history. With the peers out of reach it can't tell, which is what `--rejoin` is for.
- **A half-written configuration.** `signer.toml` is renamed into place last, so after a typing error the same command runs again.

## Three traps from the same trial

- `charter create --handover` without `--start-block` made a successor on the simulated ledger. A handover doesn't name its ledger, and must stay byte for byte as it is. So the command looks in the directories at hand, and off regtest demands that the ledger is named.
- `health` failed for ever on a closed group, so no script could watch it. It now passes. A retired treasury that is asked for by number still fails.
- Prometheus refused the admin port's certificate, which names only loopback. Adding host names would change it with each move. `config certificate` prints it, and `server_name: localhost` makes it valid from anywhere.

## The gateway's metrics

They have their own port. On the gateway's port they would need the token that can spend, or else be published by any proxy before it.

Prometheus itself runs the shipped alerts and every query of the dashboard against a real group. Grafana and a container engine could not be had, so the dashboard's layout and the container file were never run. The files that the image copies were shown to be enough for its build.
