// Package checkpoint keeps a signer's replicated state in a form that a peer can copy from it alone.
//
// The state's keys fall into segments of up to 64, and a [Manifest] lists each segment's hash. Signers
// attest the manifest's [Summary], so whoever holds a certificate for that can check every segment,
// whoever sent it, and needn't fetch those that it has.
//
// An old state's manifest is large, so it is hashed in branches. Only those in use are in memory (lazy.go),
// and a copy fetches only those that differ (outline.go).
//
// A certificate comes a few rounds after the state that it is about. A [Store] therefore holds each
// checkpoint in memory, and the caller commits it to the disk together with its certificate. A [Copy]
// builds a peer's state beside the signer's own, which it replaces only once it is whole.
//
// A damaged segment is listed until a peer's data mends it (damage.go), and [Scrub] looks for such.
//
// A segment that is settled may be absent from the disk (settled.go). A copy omits those (omit.go), and a read of one
// fails until the caller has recalled it (recalled.go).
//
// Keys below [FirstKey] are the signer's own. They are in no segment, and a copy leaves them alone.
package checkpoint
