# Tests that raced a short limit

**Found by** running each test that uses real time again and again: plainly, on one busy core, and with its process stopped at random for up to 2.5 s. That showed the first row. The others came from reading.

| test | what it raced | now |
|---|---|---|
| `TestAMemberGetsNoFeedUntilTheNodeKnowsItsHomes` | The node refuses after 2 s, and its follower gives up after 3 s. A pause changed the error, and the test failed. | It demands an error. A test on `synctest`'s clock demands the reason, and that it comes in time. |
| Two tests of vouching | Members that suffice had 2 s. | They wait for the range. |
| `TestFourSignersOutliveTheLossOfTheirTablesAndLastBatches` | One signer had 5 s to be ready. | It waits for all seven. |
| The gateway's `awaitLevel` | It allowed for a gateway that is not ready, then asked again and didn't. | It asks once for each look. |

**Left.** The ledger's client gives up on a node after 3 s of silence. The tests of `chain/node` use it on real sockets and don't ask again, so a pause of about 2 s can fail them. Four did, and none failed without such a pause.

`TestWebhooksWaitUntilANewKeyHasTheOldOnesName` had failed once on starved cores. It passed over 2,000 such runs before any change, so `awaitLevel` is only a possible cause.

On starved cores, `TestPromisesHoldForBumpsAndUnconfirmedDeposits` often misses its 10 s after the restart of all seven. In the run that was traced, they recovered within a second, and then read the ledger for 13 to 30 s. By the code, a signer is current only when its index has every buried block, and the index waits for the group to order each new tip. The test mines about three blocks a second, which a starved group can't follow. On less busy cores it passed six runs of six, with longest waits of 1.2 to 4.8 s.
