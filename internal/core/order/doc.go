// Package order lets a group agree on one sequence of blocks, with no leader.
//
// In each round every signer signs one [Block] that references a quorum of the round before. The
// blocks form a DAG, and each signer reads the same sequence of epochs out of its own copy, with no
// further messages. The rule is Mysticeti's, with every signer's block a slot in every round.
//
// An [Orderer] is a pure state machine: it has no disk, socket or clock. Start with orderer.go, which
// takes blocks in and joins these parts:
//   - dag (dag.go) holds the blocks, and shed.go drops the old ones;
//   - committer (commit.go) orders them, and evidence.go lets a peer decide what only this signer has;
//   - pacer (pace.go) times the signer's own blocks, and proposer (parents.go) picks their references;
//   - cohorts (cohort.go) say whom distant signers keep step with, by what the sounder (sounding.go) measures;
//   - waitlist (wait.go) holds blocks that lack parents, and fetcher (fetch.go, want.go, queue.go) asks for those;
//   - relays (relay.go) goes around links that are cut;
//   - budgets (budget.go), twinStore (twins.go) and stowage (stow.go) bound what liars can make a signer hold.
//
// The caller must:
//   - pass only blocks whose signature it has checked;
//   - keep what [Orderer.Stowing] returns, and read it back for any block that is [Block.Stowed];
//   - store what [Orderer.Accepted] returns, and after [Orderer.Propose] sync it all before it
//     sends the block or calls [Orderer.Decide]. That is why an ordered block is on a quorum of
//     disks, and why a signer that restarts never signs two blocks in a round.
package order
