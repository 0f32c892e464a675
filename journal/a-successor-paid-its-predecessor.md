# A successor paid its predecessor's closed wallet

**Found by** a tester of [the earlier fix](asking-the-group-that-closed.md).

**How it showed.** Five of a successor's operators returned a frozen sweep to the address that their charter names as the predecessor. That wallet was closed, nothing warned them, and 99,999,012 satoshis were lost. `treasury retire` did the same.

**Cause.** The commands asked the groups in the directory, and demanded only the successor. An ordinary successor's directory doesn't list its predecessor.

**Fix.** For a P2WSH address, each earlier group that the charter names must be in a directory, and `--predecessor` adds one. A running group is asked, and one that has ended is searched. `wallet close` uses the same list of groups, but skips the salvaged ones, which sweep nothing. Here they count, since they credit nothing either.

| option | verdict |
|---|---|
| Refuse only the addresses in the charter | On paper. It needs no flag, but misses the old deposit addresses and further homes. |
| Always demand the folder | On paper. Once that was lost, no customer's P2WSH address could get a return. |

**Cost.** Each voter of a successor gives a flag for a P2WSH address, unless its directory lists the earlier groups. Other addresses need none.

**What stayed.** With `--ended` and no folder, only the addresses in the charter were refused. That was [mended later](an-ended-group-by-stale-files.md).

**Test.** `close-wallet-of-successor.txtar`.
