package bitcoin

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/btcsuite/btcd/address/v2/base58"
	"github.com/btcsuite/btcd/address/v2/bech32"

	"quorate/internal/base/codec"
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

// plainCoins reads a list of coins one field at a time.
func plainCoins(r *codec.Reader) []Coin {
	coins := make([]Coin, r.Count(100, 2))
	for i := range coins {
		head := r.Uvarint()
		switch {
		case i == 0 && head&1 == 0:
			r.Fail("bad head")
		case head&1 == 1:
			r.Fill(coins[i].TxID[:])
		default:
			coins[i].TxID = coins[i-1].TxID
		}
		coins[i].Index, coins[i].Address, coins[i].Amount = uint32(head>>1), uint32(head>>33), ReadAmount(r)
	}
	return coins
}

// Signers compare reports by their bytes, so every long form must be found and packed again.
func TestCoinsReadAsTheyDoOneFieldAtATime(t *testing.T) {
	rng := rand.New(rand.NewPCG(6, 6))
	appendNumber := func(dst []byte, v uint64) []byte {
		if dst = binary.AppendUvarint(dst, v); rng.IntN(20) == 0 {
			dst[len(dst)-1] |= 0x80
			dst = append(dst, 0)
		}
		return dst
	}
	for range 50_000 {
		n := 1 + rng.IntN(5)
		data := []byte{byte(n)}
		for i := range n {
			head := rng.Uint64() >> (30 + rng.IntN(35))
			if i == 0 && rng.IntN(10) > 0 {
				head |= 1
			}
			if data = appendNumber(data, head); head&1 == 1 {
				id := TxID{}
				id[31*rng.IntN(2)] = byte(rng.IntN(2))
				data = append(data, id[:]...)
			}
			data = appendNumber(data, rng.Uint64()>>(12+rng.IntN(53)))
		}
		data = append(data, randomBytes(rng, 8)...)[:len(data)-1+rng.IntN(10)]
		plain, packing := codec.NewReader(data), codec.NewReader(data)
		want, got := plainCoins(plain), ReadPackedCoins(packing, 100)
		if (plain.Err() == nil) != (packing.Err() == nil) || plain.Len() != packing.Len() {
			t.Fatalf("%x: %v, against %v", data, packing.Err(), plain.Err())
		}
		if plain.Err() == nil && (!slices.Equal(slices.Collect(got.All()), want) || !bytes.Equal(got.Append(nil), AppendCoins(nil, want))) {
			t.Fatalf("%x: %v was packed as %v", data, want, got)
		}
	}
}
