# How health is judged

[The manual](../docs/monitoring.md) says what each phase, stall and duty means to an operator. These are the thresholds behind them, and why a Byzantine signer can't plant one.

## Phases

| Phase | Meaning |
|---|---|
| `catching-up` | It is over 64 epochs behind, or has had no block of its own ordered in that many, or none since it froze or lost its quorum, or its poll was too slow. |
| `ready` | It takes clients' calls, and is level with its group. It polls a quorum each time that you ask, so a signer that is cut off can take 1.5 s to answer. After it has lost its quorum, or stood still for a second, it is not ready until the group has ordered a new block of its. |
| `unresponsive` | Its main loop has not come round for a second, as when a disk hangs. The other figures are older. |

## When payments stall

Each signer works out why in one place. The same reason is in `quorate health`, which then exits with 1; in `stalls` of `GET health`; on the page; in `quorate_stalled`; and in `waiting` of each request that it holds up. The log has one line when a stall begins, and one when it ends.

| Cause | Meaning | Shown after |
|---|---|---|
| `no-quorum` | Nothing can be ordered. The reason names the signers that are not heard. | 1 to 3 s |
| `no-ledger` | Three or more signers can't follow the ledger, or it neither shows nor rejects a signed transaction. Or it holds transactions and confirms none. The reason says so if [some calls must wait](../docs/reads.md#when-the-ledger-is-down) too. | 1 to 3 s; the last after 90 s, or four times the ledger's delay, as it states it or as it has lately been |
| `no-ledger-here` | This signer can't follow the ledger, and the others may be paying. The log has the error. | 1 s |
| `rejected` | The ledger rejects the oldest transaction, for example because its mempool is full. The reason has the ledger's words. Signers try again every 4 s. | 2 s |
| `too-few-signers` | Three or more are unheard, recovering, halted or without the ledger, or their signatures are missing or forged. The reason names them. | 1 to 2 s |
| `paused` | The operators have paused payouts. | At once |
| `closed` | The group has [closed](../docs/treasury.md#succession), so this one stays. It still pays what it had admitted and doesn't hold, and sweeps. | At once |
| `no-coins` | The next request waits for change, for a consolidation or for fewer unconfirmed transactions, and nothing is being planned. | 2 s |
| `no-funds` | The funds, or the volume limit, don't allow the smallest amount, or any of the last ten requests, which it refused. Each refusal uses up an id. A group that has never had a request passes. | At once |
| `recovering`, `halted`, `unresponsive` | This signer is in that phase, or is catching up. | At once |

Slow is not stalled. `no-ledger`, `too-few-signers` and `no-coins` show only once the ledger has shown no new payment for 2 s, or one transaction has been held up for 30 s. Overload shows in the [stages](../docs/monitoring.md#the-page). The log also counts refused requests, in one line a minute at most.

A signer in trouble tells its peers so every 2 s, they ask it as often, and its word expires after 6 s. So a lost message costs 2 s.

No Byzantine signer can plant a cause. A signer believes a rejection that it got itself, after checking the transaction's signatures, and otherwise the word of three signers. `quorate health` shows each signer's word on its own line, and ends with a cause only if three give it.

An idle group runs no rounds. Its signers watch their links, which carry heartbeats, and test the group with a read when fewer than five are left. What only a payment can reveal, such as a full mempool, shows with the next payment.

## When a peer is not doing its part

Each signer judges its connected peers by what they deliver, whatever they say of themselves. It names one that has been overdue for 5 s: on its line of `quorate health`, in the peer's `neglects` in `GET health`, on the page, in `quorate_peer_neglects` and in the log. `quorate health` exits with 1 if three signers name the same one. Payments go on, with one failure less to spare.

| Duty | The peer | Look at its |
|---|---|---|
| `answers` | Has sent nothing since it was asked how far it is. An idle group asks every 15 s. | Process and disk |
| `blocks` | Has made no block for the rounds that the group ran. | Phase, disk and CPU |
| `attestations` | Has not attested the epochs that a quorum has, or has derived something else. | Phase and log |
| `reports` | Makes blocks with nothing from the ledger, while the ledger moves on. | Connection to the ledger |
| `signatures` | Has a 10 s backlog by its own blocks, or has sent no valid share for 16 [signing batches](../docs/protocol.md#sign) in a row. Batches from while it was unlinked or in trouble don't count. Only their collector sees the latter. It forgets the run a minute after the last, or when the peer answers that it can sign and owes no share. | CPU and keys |

Signatures are not judged while signing takes the group over 500 ms. A peer is cleared as soon as it delivers. If it comes back while the group is idle, its observers run a few rounds to let it, and again at doubling intervals.

## The page

It shows this signer's view, and refreshes every two seconds. A process with several groups opens on a list of them. The page loads nothing from outside, follows the browser's light or dark setting, and gives the age of its figures once the signer has not answered for 4 s.

Rates are the whole group's, taken between two refreshes, so the first view has none. In the first stage, "waiting now" counts only the requests sent to this signer.

## Time

The group's time moves forward when five clocks are past it, and back when five are behind it, at each epoch. Approvals expire by it, and the [volume limit](../docs/treasury.md#the-volume-limit) goes by the signers' own clocks. It stands still while the group is idle, so an old time is no fault. Run `quorate balance` first to see the present one. A time in the future means that five clocks are ahead.
