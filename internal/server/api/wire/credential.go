package wire

import (
	"crypto/ed25519"
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"
	"time"
)

// MaxLifetime is how far ahead a credential may expire.
const MaxLifetime = 24 * time.Hour

// Everyone, in place of a requester's name, asks for all requesters' requests. An operator's key needs it only if the
// policy lists that key too, since it then reads its own by default.
const Everyone = "*"

// HeaderCredential takes the place of Authorization, if a call has both. Under a charter from before version 3 of
// the plan, the clients of release 0.6.0 put the credential that has the fingerprint there.
const HeaderCredential = "Quorate-Credential" //nolint:gosec // it is a header's name

// Credential lets whoever holds it read one treasury as its key's owner, until it expires. It
// can't submit or approve anything.
type Credential struct {
	Key       [32]byte
	Expires   int64 // Unix seconds
	Signature [64]byte
}

// NewCredential signs a credential for the group that its charter's audience names.
func NewCredential(key ed25519.PrivateKey, audience string, expires time.Time) Credential {
	c := Credential{Key: [32]byte(key.Public().(ed25519.PublicKey)), Expires: expires.Unix()}
	c.Signature = [64]byte(ed25519.Sign(key, c.message(audience)))
	return c
}

// Verify reports whether the credential's key signed it for an audience.
func (c Credential) Verify(audience string) bool {
	return ed25519.Verify(c.Key[:], c.message(audience), c.Signature[:])
}

func (c Credential) message(audience string) []byte {
	return fmt.Appendf(nil, "quorate read v1\n%s\n%d", audience, c.Expires)
}

// Header returns the value of an Authorization header.
func (c Credential) Header() string {
	return fmt.Sprintf("Bearer %x.%d.%x", c.Key, c.Expires, c.Signature)
}

// ParseCredential undoes Header. It doesn't check the signature.
func ParseCredential(header string) (c Credential, ok bool) {
	scheme, token, _ := strings.Cut(header, " ")
	key, rest, _ := strings.Cut(token, ".")
	expires, signature, _ := strings.Cut(rest, ".")
	var err error
	c.Expires, err = strconv.ParseInt(expires, 10, 64)
	ok = err == nil && strings.EqualFold(scheme, "Bearer") && DecodeHex(c.Key[:], key) && DecodeHex(c.Signature[:], signature)
	return c, ok
}

// DecodeHex fills dst, and reports whether text is exactly that many bytes in hex.
func DecodeHex(dst []byte, text string) bool {
	if len(text) != 2*len(dst) {
		return false
	}
	_, err := hex.Decode(dst, []byte(text))
	return err == nil
}
