// Package catchup brings a signer that is far behind, or has an empty disk, up to its peers.
//
// There are two ways, and both need only one peer, because what it sends comes with a certificate.
// A [Replayer] fetches the ordered epochs that the signer missed (history.go). A [Copier] fetches the
// parts of a peer's state that differ from the signer's own (package checkpoint). They run side by
// side, so a liar that stalls one doesn't stop the other, and each turns to the peer that has served
// it best (sources.go). A copy begins once a replay proves long (chase.go).
//
// A [Mender] fetches single segments, in place of those that are damaged on the signer's disk.
//
// None reads a clock or starts a goroutine. The answering side (server.go) hands its disk work to
// the caller as a [Task], to run beside the signer's main loop.
package catchup
