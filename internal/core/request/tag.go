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
	if !started || len(bits) != tagBits || len(bytes.Trim(bits, " \t")) > 0 {
		return false
	}
	var own [tagSize]byte
	return !bytes.Equal(tag, AppendTag(own[:0], fingerprint))
}
