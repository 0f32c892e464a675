# Voters guessed which addresses another group had closed

**Found by** reviewers of [the first check](sweeps-into-other-groups-closed-wallets.md).

**How it showed.** Funds could still go to another group's closed wallet in four ways:

- `treasury retire --to` searched only some of that group's addresses.
- It, `succession sweep` and `succession move` saw a closing only once that had taken effect.
- It passed in silence if the directory lacked the group's own successor, which is the likeliest owner of the address.
- `frozen return` checked nothing.

**Cause.** The voter has no key of the other group, so it derived that group's addresses from the chain of eras. That shows neither their number nor a closing that is under way.

**Fix.** The other group has [the exact list](barred-past-a-million.md), so all four commands ask it, with `GET barred`. The call takes [a proof of the charter](barred-took-no-charter.md): whoever has that could derive the addresses anyway. A group that has yet to list them says that it doesn't know, and the command refuses. A group that has voted for a sweep must be able to ask its successor, or be told that this has ended.

| option | verdict |
|---|---|
| Search further | A group can have a million treasuries, and any one of them 100 million addresses. |
| Refuse every old wallet, closed or not | On paper. It needs no call, and covers a closing. But the search would still be bounded. |
| Read the counts with a key of that group | On paper. A voter would need a key of every group in its directory. |

**Cost.** One more call that needs no key. Unlike the others it reads the state, so its callers share the paced reads of unknown keys. A neighbour with an old wallet must be upgraded before it can answer. To redirect a sweep takes `--successor` or `--ended`.

**What stays.** An address is a hash, so nothing leads from it to a group that the voter has never heard of. A group can close a wallet after it has answered: only a successor's voters look for sweeps that lead there. A group that has ended can't answer, so its addresses are still searched within bounds.

**Tests.** `TestAGroupSaysThatAnAddressIsOpenOnlyIfItKnows`, `retire-to-another-group.txtar` and `close-wallet-of-successor.txtar`.
