# Liars used up the lingers that their attack had made long

**Found by** a test of the order with two liars that first control the network. Once that was sound, the next decision took 12 s.

**Cause.** A stuck order doubles its linger every other round, up to 2 s, and only a decision shortened it. Some 30 quick rounds got it that far. The liars then sent each block just before the linger ended, and a decision took up to six rounds.

**The proposal** was to shorten the wait once five signers are punctual. But two liars and three near signers can be those five, and keep undecided every anchor that a far signer is needed for. On paper they could do so for ever.

**Fix** (`climb` in `order/pace.go`). Once its lingers add up to 2 s, a signer begins again from the shortest. Each further climb gets twice the time, until the order moves.

| simulated time until the next decision | before | now | without the doubling |
|---|---|---|---|
| After a short attack, worst of 21 phases | 12 s | 2.1 s | not run |
| Liars, and one honest signer that is 1.5 s away | 4.5 s | 8.0 s | none in two minutes |
| After an attack that also used up every linger, for 110 rounds | 10.0 s | 10.0 s | not run |

**Cost:** the second row. **What stays:** the third. Until the attack ends, the signers see what they would see on a network that needs several lingers of 2 s in a row, and the last column shows that they must then get those. A shorter longest linger would trade one for the other.

**Tests.** The rows are `TestLiarsThatGoOnAfterOwningTheNetworkCostUnderFiveSeconds`, `TestLiarsCannotStopTheOrderOnANetworkThatIsReallySlow`, and `TestLiarsThatHaveLongPassedForASlowNetworkCostUnderFiveSeconds`, which is expected to fail.
