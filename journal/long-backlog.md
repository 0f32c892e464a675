# A flood of connections delayed a pause

It was a known issue.

**Cause.** A full port stopped accepting while each stranger had its chance, and the kernel's backlog is first come, first served.

**Fix.** Once a newcomer has waited 100 ms, by the kernel's clock, the port decides at once. An address that has proved a key displaces one that hasn't, and a connection that has spoken displaces a silent one. Other newcomers are closed. Dropping strangers without a chance was rejected: a distant operator's handshake would never end.

**Cost.** A first call from a new address can be turned away in a flood. A flood from familiar addresses still makes newcomers wait. It needs Linux.

**Test.** `openfiles/backlog_test.go`.
