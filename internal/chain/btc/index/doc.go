// Package index derives a group's feed from Bitcoin's blocks, and keeps it on disk with the coins and spends.
//
// Every signer must derive the same entries, though each has its own node, and hears of a wider range of addresses at
// its own moment. So the feed is a pure function of two things that all agree on: the chain, and the group's [Order].
// It comes in rounds:
//
//  1. A tick, which is an empty entry. It says that something follows but not what, so it is the same at a
//     signer that has seen a new block as at one that has seen a new range.
//  2. Nothing, until the group has applied the tick. That fixes which ranges were ordered before it: the round's [Basis].
//  3. If any of those are new, the unspent payments that the blocks so far made to their addresses (widen.go).
//     Otherwise the next block's spends and deposits (scan.go), in at least one entry.
//
// The index keeps every unspent P2WSH output since the starting block, either as a treasury's coin or as unclaimed.
// An output is deposited when it becomes a coin, which happens once. So no payment is lost or counted twice,
// and no block is read again.
//
// All of it can be derived again, so it is thrown away if it is damaged or on a wrong branch. How events are ordered
// and cut into entries is part of the protocol: signers that differ in it halt.
//
// Start at [Index.Step].
package index
