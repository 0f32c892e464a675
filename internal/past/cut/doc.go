// Package cut takes a signer from the order of releases 0.1.0 to 0.4.0 into a new era.
//
// An old folder holds a checkpoint and blocks, and no two were stopped at the same epoch. One may even have signed a
// payment that only its peers' blocks decide. So no folder is converted alone. Each [Signer] is an ordinary member of
// the group, with the frozen plan as its machine (machine.go). It takes no calls and signs no transactions:
//
//  1. It gets level with a quorum, on a draft of its folder. Until then the old release can be started again.
//  2. It signs empty blocks that no old release can read (content.go).
//  3. The first epoch that holds one is the cut. No old release can have decided that. The signer plans all earlier
//     epochs by the old rules, and in this one converts the state instead.
//  4. A quorum signs that state, and the era begins: see [group.Member.Endorse].
//
// Like a replica it is a deterministic state machine. The caller feeds it events, calls [Signer.Advance], and does
// to the folder what [Signer.Step] says.
package cut
