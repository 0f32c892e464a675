# Silent connections kept newcomers in the backlog

Found by an independent tester of the servers. 9,000 connections from 4,000 addresses sent nothing, and were made again when dropped. 27 of 60 new connections of an operator then took over a second, and up to 5 s.

**Cause.** A full port gave every stranger a quarter of a second before dropping it, so it took 8,000 newcomers a second at most. The kernel's backlog stayed full, and a newcomer's SYN was lost.

**Fix.** Only a stranger that is in a handshake or a call needs a round trip. Any other, whether silent, halfway through its first message or idle after a call, now gets 20 ms. The same flood then made 2 and 1 of 60 late, and 1.3 s at most. `TestOnlyAStrangerInACallKeepsNewcomersWaiting` shows the rule.

**Not built.**

- `TCP_DEFER_ACCEPT`, or sparing whoever has sent a byte: the flood sends one byte.
- No pace at all: a stranger would last about 40 ms, which is less than a distant operator's handshake. A delay would become a lock-out.
- A grace in proportion to the room: on the admin port that is 2 ms, in which a busy machine doesn't even read a real client's first message.

**Still open.** A port with fewer than 160 places for strangers keeps the old pace, and so does a flood that begins real handshakes or calls. Nothing tells those from an operator until a key is proved. `TestSilentConnectionsKeepNoNewcomerWaiting`, with 64 places, is still expected to fail.

**Cost.** Under a silent flood the port now spends as much processor on accepting as the flood asks for.
