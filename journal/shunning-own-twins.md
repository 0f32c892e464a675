# Refusing blocks that convict their author: tried, and left out

Two liars can [stall five honest signers](floods.md#what-two-budgets-take-one-must-hold) with trees of twins. An independent tester of the order proposed a local rule: a signer doesn't build on a block that has over 16 twins of its own author in its unsettled history. The code is `experiments/open/shun-own-twins.patch`.

## What it can't harm
Such a block is held as a twin is, and takes its place once another signer has built on it. So the rule only delays an acceptance, and narrows the choice of references. A slow link can do both, and promises 1 to 4 don't depend on links. Stored blocks are exempt, so a restart decides what it did before.

An honest author's blocks have no twins of its own behind them, on any release. An old or empty disk makes a few, so it would take many in a row, with none of those places ordered meanwhile. Such a signer would be shunned until the others had ordered them, which is for good if they need it.

## Why it is not in the product
It passes both tests that were known, and mends nothing: the attack takes two liars anyway, and they can share the work. In `TestLiarsThatShareTheWorkOfATreeCannotStopTheGroup`, one signs a single root for each signer, and the other the 9,723 twins behind it.

| a block is refused if it has over 16 twins behind it, and | a tree by both liars | the shared work |
|---|---|---|
| they are its author's | paid | nothing paid in 30 s |
| its author is known for twins | paid | nothing paid in 30 s: the root's author has shown none |
| nothing more | not run | nothing paid in 30 s: the four shun the honest fifth, which has built on lighter blocks |

The root is just what an honest signer makes when it needs a liar's block for its quorum, and 0.3.0 does so whatever lies behind that. A rule that sees one block's history must take both or refuse both. Telling them apart takes the word of a third signer, which is [the vouched rule](vouched-history.md), and a change of what is ordered.

The new test stays in the suite as an expected failure, so that no rule passes for a mend on the first two alone.
