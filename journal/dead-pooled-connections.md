# Connections that died silently held up all three connectors

Found by an independent tester of the clients, with a proxy that acted as a firewall which loses its table. New connections worked at once.

| how it showed | cause | fix | test |
|---|---|---|---|
| A withdrawal took 49 to 59 s in Go. | Each try took another dead connection from the pool, and held its signer for 12 s. | Once two signers are late for one question, the client closes the idle connections of each that has not answered since. | `TestPoolsOfDeadConnectionsCostNoTimeout` |
| Python's events gave nothing until their timeout. | No stream had a limit on silence. | A stream ends after 5 s without a byte, or without a connection. Signers send ten lines a second. | `test_a_silent_stream_ends_so_that_another_is_opened` |
| No webhook came in 100 s over HTTP/2. | A timeout ends the call, and not its connection. | The transport pings a silent connection, and closes it if there is no answer. | `TestADeadConnectionOfHTTP2IsNotTriedForEver` |

**Cost.** A read that had already asked five signers, such as the balance, still waits 12 s once. A quiet Go client pays new handshakes after a slow round. A receiver that speaks HTTP/2 gets a ping every 5 s while idle.
