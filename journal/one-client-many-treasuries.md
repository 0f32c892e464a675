# One Go client for many treasuries

**Problem.** A client has its own connections, probes, batchers and stream. Ten thousand of them would send every withdrawal alone, at a signature check each on every signer.

**The surface.** A `Treasury` field in `Withdrawal` would break unkeyed literals, and every read would need a twin. `Client.Treasury(n)` instead returns a client that is a pointer and a number. A client that never calls it uses the same paths and credential as before.

**Isolation.** Five things in the client were shared, and let one treasury hold up another:

| shared | now |
|---|---|
| The queue and the window | A treasury with 500 calls unanswered gets a lane of its own. |
| A signer's rest after `overloaded` | Kept for each batcher. A shared batch sends the named treasury to its lane, and goes again at once. |
| The forecast that sheds calls | Counts one batcher's calls. |
| Postponed calls, which all resumed or none | Sampled and resumed by treasury. The samples share batches, so a paused group doesn't get a call for each treasury. |
| `MaxPending` | Bounds one treasury, and all have twice that. |

Two designs were rejected on paper. Taking treasuries in turn from one queue mixes a flood into every batch, and a signer turns a signed batch away whole. One lane for all busy treasuries puts a burst of 2,000 behind a neighbour's million.

**Names.** A receipt proves a result only under the key's name, which can differ by treasury. Asking three signers for each would be 30,000 calls when 10,000 treasuries first pay, so names come in pages of 1,024. A result whose name has a slash is refused, or `7/shop` in treasury 0 would pass with treasury 7's receipt.

**Measured,** once each, with seven signers, the ledger and the load on four cores of a machine whose load average was 78. They show that the path works, and say little of the targets.

| `quorate bench --ledger-delay 0s` with | result |
|---|---|
| `--treasuries 1000 --skew 1000 --total-coins 600000 --rate 300 --flood 15000 --duration 3s` | p99 5.5 s for the flood, and 1.1 to 1.2 s for the others |
| `--treasuries 10000 --skew 10000 --coin-skew 1e5 --total-coins 300000 --addresses 100000 --rate 500 --duration 6s --all-pay-at 4s` | All paid, the last after 4.6 s. The client took 0.26 cores, and the signers 2.8. |

**A wrong guess.** The test of isolation hung now and then, and a lost wake-up in the lanes was suspected. The request was acknowledged: the test had given the flooded treasury three coins.
