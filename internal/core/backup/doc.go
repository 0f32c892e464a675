// Package backup keeps a copy of a signer's disk in an object store, and makes a disk of it again.
//
// Start with format.go. A [Stream] writes a backup, and [Restore] and [Verify] read one. When a signer may go on,
// and what a restored disk counts for, is for package group to say.
//
// One signer's objects lie under FINGERPRINT/MEMBER, which is a founder's number or the start of a later identity:
//
//	log/N             an entry: what the two logs have gained, the signer's facts, and which checkpoint is in force
//	log/head          the last entry again, so that the loss of the newest ones shows; in a bucket, see head.go
//	checkpoints/HASH  the root of a state, with its certificate
//	branches/HASH     a branch of its manifest, or its catalog
//	segments/HASH     a segment, under the hash by which the manifest lists it, or a pack of several: see pack.go
//	archive/HASH      a settled segment, which the disk may no longer have
//
// Entries are signed, and each has the hash of the one before. All else is named by its hash. No object holds a key.
package backup
