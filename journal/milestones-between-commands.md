# Commands and readers were no witnesses of a rollback

**Found by** a review of [milestones](milestones.md), as what they left open. Rolled-back images paid an id that an earlier command had seen refused.

| gap | cause | fix |
|---|---|---|
| A command showed no milestone. | It kept that in memory. | It keeps it in a file beside its key. A Go program can name one too. |
| In 6-of-7 and larger, a client that only read learnt none. | An answer left out [a long one](long-milestones.md), for nginx's sake. | A call can ask for long ones. A client does, until a proxy answers with an error. With `RootCAs` it never does. |
| In Python, one that only read learnt none at any size. | It ignored the answer's. | It checks that, and keeps it. |

The user's cache folder was not chosen: it may be cleared, and all trials of one charter would share it. A trailer was not tried, since it would make every such answer chunked.

**Cost.** A command checks one certificate at its start, and writes one small file if the group has moved on. Behind a proxy on loopback, a large group's first call may need a retry. Whoever founds a group again from the same charter must delete those files, or the first command halts it.

**What remains.** A command that is killed, or can't write beside its key, keeps nothing.

**Tests.** `TestALaterCommandHaltsImagesThatHaveForgottenARefusal`, `TestALongMilestonePassesCommonProxies`, `TestAClientAsksForLongMilestonesUntilAProxyFails` and `test_a_client_that_only_reads_learns_one`.

## A rehearsal halted the live group

An independent tester rehearsed a restore on copies, with the same key files. One command then showed the rehearsal's milestone to the live group, which halted.

The file's name now covers the signers' addresses too (`TestARehearsalAtOtherAddressesKeepsItsOwnMilestone`). So a change of the directory's addresses starts a new file.

A rehearsal at the same addresses, as in the tester's script, still does it. Copies have run there and changed the rules, and the originals are then put back. That is exactly the rollback which the file is to show, so the manual says to delete the files.
