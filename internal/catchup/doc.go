// Package catchup brings a signer that is far behind, or has an empty disk, up to its peers.
//
// There are two ways. A replay fetches the ordered epochs that the signer missed (history.go). A
// snapshot copies the replicated state as of one epoch (snapshot.go). Both come in chunks, and both
// rest on one idea (inquiry.go): every honest signer gives the same bytes for the same [Query], so
// one peer sends the bytes, others send their hash, and the chunk is believed once enough agree to
// include an honest one. No signature in a chunk needs checking.
//
// The asking side is a pure state machine. The answering side (server.go) hands its disk work to
// the caller as a [Task], to run beside the signer's main loop.
package catchup
