# Many groups used up a node's connections

**Found by** a tester, with a stand-in that serves 16 connections, as Core 32 does by default. A process with 18 groups signed in only 15 or 16, and `node check` couldn't reach the node.

**Cause.** Each group had its own pool of four connections, and polled on them for ever.

**Fix.** A process has one pool for each node, with eight connections. A group still makes at most four posts at a time, so one group's reading of a mempool leaves room for the others. Groups share a pool only if they trust the same certificates, since a reload reads that file again.

**Cost.** Groups now wait for each other's calls. With hundreds of groups and a distant node, each is polled less often. That was not measured.

**Tests.** `TestManyGroupsShareTheirConnectionsToANode` and `TestOneClientsSlowCallsLeaveAPoolsConnectionsToOthers`.
