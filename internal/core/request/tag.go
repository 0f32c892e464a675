package request

import "bytes"

// A group that began before version 3 of the plan verifies signatures for its address alone, which other
// charters may share. It can't take a second form: one faulty signer could then make a block that is valid
// for only the upgraded part of the group. So the body names the charter, in white space that every release
// signs, stores and passes over.
//
// That tag ends the body: four carriage returns, and then for each hex digit of the fingerprint a space if
// it is below 8, and otherwise a tab.
const (
	tagStart = "\r\r\r\r"
	tagBits  = 64
	tagSize  = len(tagStart) + tagBits
)

// ErrOtherCharter is the answer to a batch whose tag is not the group's.
var ErrOtherCharter = Errorf(CodeBadSignature, "signature",
	"the batch was signed for another charter with this address; compare the client's charter with the group's")

// ErrNoTag is the answer to a batch that needs a tag, and has none.
var ErrNoTag = Errorf(CodeBadSignature, "signature",
	"the batch names no charter, so it may be meant for another group with this address; "+
		"upgrade a client of 0.2.0 or earlier and give it the charter, or end the body with the charter's tag")

// ErrAddressAlone is the answer to a batch in a block whose signature should have named the charter, and doesn't.
var ErrAddressAlone = Errorf(CodeBadSignature, "signature",
	"the batch was signed for the address alone, so it may be meant for another group with this address; give the client the charter")

// AppendTag ends a body with the tag of the charter that has this fingerprint.
func AppendTag(body []byte, fingerprint [32]byte) []byte {
	body = append(body, tagStart...)
	for _, b := range fingerprint {
		body = append(body, " \t"[b>>7], " \t"[b>>3&1])
	}
	return body
}

// NamesAnother reports whether the body ends in the tag of another charter than this one.
func (b *Batch) NamesAnother(fingerprint [32]byte) bool {
	tag := b.Body[max(0, len(b.Body)-tagSize):]
	bits, started := bytes.CutPrefix(tag, []byte(tagStart))
	return started && len(bits) == tagBits && len(bytes.Trim(bits, " \t")) == 0 && !b.Names(fingerprint)
}

// Names reports whether the body ends in the tag of this charter.
func (b *Batch) Names(fingerprint [32]byte) bool {
	var own [tagSize]byte
	return bytes.HasSuffix(b.Body, AppendTag(own[:0], fingerprint))
}
