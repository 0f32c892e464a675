# A full move timed out, and couldn't be repeated

**Found by** an independent tester of the operator's tools, with 10,000 coins and btcd on one core. The last `succession move` exited with 1, though the node took every transaction. Its repeat failed too.

| cause | fix |
|---|---|
| One call had all 50,000 signatures, and 15 s. | A call has four transactions, so at most 512 inputs. |
| No answer counted as a failure. | It exits with 3. |
| The move's own transactions, in the mempool, made the checks look outdated. | A complete move needs no checks. Whoever has that file can already send it. |

**Cost.** More calls.

**Test.** `TestALargeMoveGoesToTheNodeInSmallCalls`. The tester's case, and its repeat, pass on real processes.
