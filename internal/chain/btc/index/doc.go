// Package index derives a group's feed from Bitcoin's blocks, and keeps it on disk with the coins and spends.
//
// Every signer must derive the same entries, though each has its own node, and hears of a wider range of addresses at
// its own moment. So the feed is a pure function of two things that all agree on: the chain, and the group's [Order].
// That says from which height on each range is watched, and below which no more can begin. For each height the feed has:
//
//  1. For each range that begins there, the unspent payments that earlier blocks made to its addresses (widen.go).
//     A range may begin a wallet, which then has all the addresses of the earlier ones (wallets.go).
//     Or it may close wallets. From that height on, the feed leaves out the spends that take only their coins.
//  2. Once the order's horizon has passed it, the block's spends and deposits (scan.go), in at least one entry.
//
// The index keeps every unspent P2WSH output since the starting block, either as a treasury's coin or as unclaimed.
// An output is deposited when it becomes a coin, which happens once. So no payment is lost or counted twice,
// and no block is read again.
//
// A coin is the group's by its whole script, and a spend by its outpoint, or else by the threshold of the group's
// signatures. Whatever else a transaction shows, a stranger can imitate.
//
// All of it can be derived again, so it is thrown away if it is damaged or on a wrong branch. How events are ordered
// and cut into entries is part of the protocol: signers that differ in it halt.
//
// Start at [Index.Step].
package index
