# Lookalikes and groups of 0.5.0

**Problem.** Groups have ordered feeds with [lookalikes](lookalike-deposits.md) in them, upgrade one signer at a time, and may hold a forged coin.

## The feed

| option | outcome |
|---|---|
| Compare 32 bytes, and drop lookalikes | A reviewer tried it. A lookalike from before `addresses` rose had made an entry of its own. Without that, positions shift, and the upgraded signer halts. |
| Report them until plan 6 begins | On paper. The hole would stay open while one member holds the switch back, for up to a day. |
| Keep them in positions and hashes, and never report them | Chosen. |

`TestLookalikesKeepThePositionsAndHashesOfFormat2` pins a digest that the old code gave too.

In a mixed group the two releases report such an entry differently, and any three equal reports win. Of five signers, three always run one release, so the feed goes on. A forgery can succeed until at most two old signers run, or fewer with liars. No new signer can prevent that, since all must apply the same epochs.

An entry names its lookalikes, so [the comparison](misread-entries.md) excuses a group that counted them. Otherwise one small output would send every upgraded signer into a new scan, and stop payments.

`TestLookalikesStopNoRollingUpgrade` runs the real 0.5.0. Before each of seven upgrades and after the last, it pays one lookalike of a watched address and one of the next range.

## A coin that was counted

| option | outcome |
|---|---|
| Void the stuck template in plan 6, and plan its request again | On paper. The request would get a second signed template and another txid, and its real coins would be in two committed templates. That breaks two of the five promises, on three signers' word. |
| Write off only coins that are in no template | On paper. It needs a new kind of report, and frees nothing that is frozen. Admitted requests may then exceed the funds, which the plan rules out everywhere. |
| Close the group | It can't: the export waits for the stuck payment, and a sweep takes the coin too. |
| Salvage the group | Chosen. |

A salvage takes coins from the chain, so the move has just the real ones, frozen or not. The stuck id is handed over as unpaid, and is never paid. One thing stood in the way: a deposit that the chain lacks passed for one that a reorganisation had undone.

**Cost.** New keys, new deposit addresses and a stop, even for a forged coin of 330 satoshis. Credits that a back end gave are its own to take back.

`TestASalvageFreesWhatAForgedCoinFroze` goes from the forgery under 0.5.0 to the successor's payments and audit.
