# Votes in a group of many treasuries

**Problem.** A change named only a version of the rules. With many treasuries at version 0, an approval for one would count at all. And a vote that creates treasuries has no state to compare with: run again, it would create more.

**A change names its treasury,** in a prefix that treasury 0 doesn't have, so earlier digests stay. The whole group is one more number, with its own version. One version for everything was rejected: any treasury's change would void the votes on all the others.

**A creation names its first number.** Numbering when the vote takes effect is simpler, but voters would not know what they give out, and addresses follow from the number.

**Running the command again.** The version stops a replayed approval, but not five operators who repeat a command and sign anew. Three ways were considered:

| way | why not |
|---|---|
| Always demand `--first` | Safe, but a burden on the first use |
| Compare with the latest treasuries' policies | Fails once one of them is amended |
| The group remembers the digests of its last 100 creations | Chosen. Once it has forgotten one, the command demands `--first`. |

**Size.** Each policy is written once, with an index for each treasury. A thousand equal policies take under 2 KB, and a thousand different ones with one requester fit the 128 KiB of an approval, so no limit of blocks or bodies had to change. Signers show only a pending creation's numbers and digest, so each voter brings the files.
