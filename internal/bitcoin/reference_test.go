package bitcoin

import (
	"bytes"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/btcsuite/btcd/address/v2/base58"
	"github.com/btcsuite/btcd/address/v2/bech32"
)

// Payloads of other lengths, with any number of leading zeros, have a sound checksum too.
func TestBase58AcceptsWhatBtcdDoes(t *testing.T) {
	rng := rand.New(rand.NewPCG(3, 3))
	for range 30_000 {
		payload := randomBytes(rng, []int{21, 21, 21, 20, 22, 1 + rng.IntN(30)}[rng.IntN(6)])
		if rng.IntN(2) == 0 {
			clear(payload[:rng.IntN(len(payload)+1)])
		}
		text := base58.CheckEncode(payload[1:], payload[0])
		if len(payload) == 21 && string(appendBase58(nil, payload[0], payload[1:])) != text {
			t.Fatalf("%x is not written as %s", payload, text)
		}
		at := rng.IntN(len(text))
		for _, s := range []string{text, "1" + text, text[1:], text + "1", text[:at] + string(rune(rng.IntN(128))) + text[at+1:]} {
			want, wantVersion, refusal := base58.CheckDecode(s)
			version, hash, err := decodeBase58([]byte(s))
			if sound := refusal == nil && len(want) == 20; sound != (err == nil) || sound && (version != wantVersion || !bytes.Equal(hash[:], want)) {
				t.Fatalf("%q: got %d, %x, %v; btcd has %d, %x, %v", s, version, hash, err, wantVersion, want, refusal)
			}
		}
	}
}

// Any groups with a sound checksum: of every length and version, and with any padding.
func TestBech32AcceptsWhatBtcdDoes(t *testing.T) {
	rng := rand.New(rand.NewPCG(4, 4))
	accepted := 0
	for range 30_000 {
		groups := randomBytes(rng, 1+[]int{32, 52, rng.IntN(79), rng.IntN(79)}[rng.IntN(4)])
		for i := range groups {
			groups[i] &= 31
		}
		groups[0] >>= rng.IntN(6)
		groups[len(groups)-1] &= 31 << rng.IntN(6)
		encode := bech32.EncodeM
		if groups[0] == 0 {
			encode = bech32.Encode
		}
		text, err := encode("bcrt", groups)
		must(t, err)
		program, err := bech32.ConvertBits(groups[1:], 5, 8, false)
		sound := err == nil && groups[0] <= 16 && len(program) >= 2 && len(program) <= 40 && (groups[0] > 0 || len(program) == 20 || len(program) == 32)
		for _, s := range []string{text, strings.ToUpper(text)} {
			script, err := ParseAddress(Regtest, s)
			if sound != (err == nil) || sound && (!bytes.Equal(script[2:], program) || FormatAddress(Regtest, script) != text) {
				t.Fatalf("%s: got %x, %v; want %x, %t", s, script, err, program, sound)
			}
		}
		if sound {
			accepted++
		}
	}
	if accepted < 3000 {
		t.Errorf("only %d were sound", accepted)
	}
}
