# Wallets, for operators and back ends

**The problem.** [The group can change its wallet](changing-wallets.md). That helps only if operators can do it without losing a key, and if back ends then stop giving out the old addresses. Both fail quietly: an old address is still credited, and a seat that has lost an old key still signs most payments.

## Where a new wallet key lives

| option | verdict |
|---|---|
| Rewrite `signer.key` | No. Key files are never overwritten, and an offline copy would go stale without anybody noticing. |
| A new signer file, as in a rotation | It needs an edit of `signer.toml`, a reload, and a rename afterwards, in every group of a fleet. |
| **A further file beside `signer.key`, which the signer finds by its name** | Chosen. An operator runs `members rekey`, sends SIGHUP and votes. |

Whatever takes an operator's keys must then take those files too. `keygen wallet`, `keygen signer --wallet` and `charter reveal-key` share one function for that, and `fleet move` moves them. I missed `key rewrap` at first: it changed the lock of `signer.key` alone, and the signer opens all its files with one secret.

Each new file has the seat's older wallet keys too, so the latest is a whole backup of them. A vote first asks each signer whether it has loaded its key, which catches a file that was made on another machine and never copied.

## A newcomer's card

It used to carry the leaver's wallet key. A later wallet takes the key on every card, so that key would have gone into each new wallet, unless the newcomer remembered to make another. Now the card always has a fresh key, and the leaver's only sign it. The voters choose whether a wallet begins with it.

A card says anew which wallets its seat holds. `keygen` can tell the group's keys from those of a fleet's other groups only by the chain of eras. With an old chain it leaves the latest key out, and the seat would then hold nothing. So a proposal refuses a card that shows a seat's old keys, and not its present one.

## Which wallet an address is in

| option | how long an old address is given out |
|---|---|
| Derive from the committee that the client knows | Until its next call. An idle client never learns. |
| Wait for the roll call first | Up to a minute after the change. |
| **Read the rules first, and then derive** | Not at all, once the wallet has begun. Chosen. |

The gateway already made that read, to check that the group watches the address. So the logic moved from it into both clients, and costs it nothing more. The planted bug `wallet-client-stale` takes the committee before the read, and a test of the client catches it.

Three ways to derive offline were there before.

| way | now | why not otherwise |
|---|---|---|
| `quorate address` | It fetches the chain, which takes no key. If no signer answers, it says so and goes by the file. | Failing would break scripts that ran it with no network, for an address that is still credited. |
| Python's `Addresses` | It follows the file beside the charter, and notices when that changes. | It has the path, and a client in the same program keeps the file up to date. |
| Go's `NewAddresses(charter)` | It stays with wallet 0, and is deprecated. | A charter has no path. Another signature would stop programs for 0.6.0 from compiling. |

A deposit always had its address, so a back end that stored each customer's keeps crediting it. The number of the wallet is left out for 0, so no answer changes until a wallet does.

## The pause

`quorate bench --signer-cores 1 --treasuries 10000 --skew 10000 --coin-skew 1e6 --addresses 1000000 --total-coins N --backup --ledger-delay 0s` ran 2,000 withdrawals a second, with the faults `rekey` and `replace`. The folders were in memory, so syncs cost nothing. Each row is one run, and each figure one change. No call failed, and every audit passed.

| coins | change | longest gap between confirmations, s | longest wait of a request, s |
|---|---|---|---|
| 3 million | a wallet; a seat | 0.90; 0.75 | 1.37; 1.18 |
| 10 million | two wallets; a seat | 0.92, 0.65; 0.58 | 1.71, 1.17; 0.78 |
| 30 million | three wallets; three seats, the last one lost | 1.56, 0.95, 1.07; 0.99, 1.09, 0.65 | 2.15, 1.75, 1.85; 1.57, 2.16, 1.06 |

The first two had eleven cores to themselves. The third shared its eleven with other work, at a higher priority, and took 44 GB with all folders and backups.

So the limit of 3 s holds with 30 million coins, and **the goal of 1 s does not.** A wallet costs about as much as a seat. In one signer's log of the slowest change, closing took 0.04 s, endorsing 0.15 s, and reopening the folder and recovering 0.67 s. The rest of the gap came after it said `ready`, and was not looked into. [Syncs of 2 ms](hosting-a-change-of-members.md#the-pause) made a request's longest wait about 1.4 s longer with 3 million coins. They were not run with 30 million, where some requests may then wait over 3 s. Bitcoin was not timed under this load.

## The check of the promises

It works out each wallet's home from the cards, without the product's code. With deposits' addresses derived in wallet 0 on purpose, it reported 340 wrong deposits. A plan that was made to leave all change in wallet 0 never got as far as the check's rule on that: a signer ended itself. So that rule has a test of its own.
