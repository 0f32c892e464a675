# Sweeps that go round a circle

**Problem.** A retired treasury sweeps whatever arrives, and the vote refused only its own home. On real processes, one treasury was retired to its own deposit address, and two to each other. In 10 s they made 312 sweeps and paid 160,150 of their 300,000 satoshis in fees. The audit passed, since each sweep went to an approved address.

| option | why not |
|---|---|
| Refuse the vote, by searching the group's addresses | Ten million take half a minute on one core. It misses an address that is watched later, and two votes at once. |
| Never sweep a coin whose origin is `itself` | It misses two treasuries, and strands a payment to one's own deposit address. |
| Never sweep a sweep's coin | Retiring A into B, and later B, is ordinary. A's late deposits would stop in B. |
| Derive the address of each deposit to a retired treasury | A flood of deposits would put curve arithmetic on the loop. |

None of these was built.

**Chosen.** The plan remembers each confirmed sweep's txid. When one arrives at a retired treasury, it knows where the sender's address leads. A treasury whose leads come back to it plans no sweep. A new address for any treasury on the circle frees them all. The same case now makes 4 sweeps, for 2,454 satoshis.

**Replaced.** That missed a circle through two groups, since neither knows the other's sweeps, and it kept every sweep's txid for ever. It was the mechanism's second bug.

| option | verdict |
|---|---|
| Sweep once for each vote | Late deposits would pile up unseen. |
| Sweep only sums of 1,000 times the fees so far | It needs nothing from the ledger, but burns a thousandth of any sum, and strands small deposits. |
| Wait twice as long before each sweep | An idle group has no time. With a cap, the burning never ends. |
| Recognise a returning amount | A guess: small deposits would be called a circle. |
| **Count hops, as IP does** | Built. A sweep has the count in sequence bits that BIP 68 ignores, both back ends report it with the deposit, and money stops after eight. |

A circle inside one group now costs 8 sweeps in place of 2 to 6, and the vote that frees the money must be at the treasury where it stopped. In return the state is one small page. A forwarder that isn't Quorate, or is release 0.4.0, drops the count, so a circle through it still isn't seen.

**Found beside it.**

- The audit knew only the latest address, so after a second vote it called the earlier sweeps stray payments, for ever. The rules now list the former addresses.
- `quorate pause` answered "payouts are paused" and stopped only treasury 0. A key that several treasuries list went on withdrawing. Without a number it now pauses the group. Refusing the command was the other option, but a script that pauses on an alarm would then stop nothing.
- The group's `resume --dry-run` showed no requests, so it hid a thief's in a treasury that still listed the key. It now shows each treasury's.
