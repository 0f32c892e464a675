# A stream that was stuck looked idle

**Found by** an independent tester of the clients, after [the command's fix](events-without-an-archive.md). With no archive in reach, Python's `events` and the gateway's `GET events` repeated their cursor past any timeout, two million events behind. Python did the same where signers differed on the next event.

**Cause.** A signer's heartbeat was the same whether it had nothing to send, or couldn't read what it had. Python also took any line for a heartbeat.

**Fix.** In a numbered stream, a heartbeat says `behind` while the signer reads its archive. Both clients repeat a cursor only if enough streams are neither behind nor holding an event. Sending no heartbeat would have had clients drop a signer whose archive is merely slow.

**Cost.** A timeout must now cover one read of the archive. Signers of 0.5.0 don't send the field, so the command keeps its own check.

**Tests.** `TestACursorIsRepeatedOnlyIfNothingIsOutstanding`, and the two `test_events_end_while_…` in Python. That a real signer sets the field was checked only with the tester's script.

**A fault of this fix.** An independent tester silenced Go's idle streams with one liar that always said `behind`. The client opened another stream only if one was ahead. It now also does if one is behind, and no cursor has come for a while (`TestTwoLiarsThatSayTheyAreBehindSilenceNoStream`).
