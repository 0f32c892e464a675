package request

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"quorate/internal/base/bitcoin"
)

// agrees fails unless the JSON decoder reads whatever readUsual does, and alike.
func agrees(t *testing.T, body []byte) (usual bool) {
	got, retry := readUsual(dialect{network: bitcoin.Regtest, treasury: 3}, body)
	if got == nil {
		return false
	}
	if want, wantRetry, err := readAny(dialect{network: bitcoin.Regtest, treasury: 3}, body); err != nil || retry != wantRetry || !reflect.DeepEqual(got, want) {
		t.Fatalf("%q reads as %+v, against %+v, %v", body, got, want, err)
	}
	return true
}

func usualBodies() [][]byte {
	var b Body
	b.AddTo(10, "a", address, 1000)
	b.Add("invoice 2: {x, y]", bitcoin.FormatAddress(bitcoin.Regtest, []byte("\xa9\x14"+strings.Repeat("x", 20)+"\x87")), bitcoin.MaxAmount)
	python := fmt.Sprintf(`{"withdrawals": [{"id": "a", "address": %q, "amount": 500}, {"id": "b", "address": %[1]q, "amount": 600}]}`, address)
	return [][]byte{slices.Clone(b.Bytes()), append(b.Bytes(), " \t\r\n"...), []byte(python)}
}

func TestUsualBodiesReadAsAnyDoes(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for _, body := range usualBodies() {
		if !agrees(t, body) {
			t.Fatalf("%s takes the slow way", body)
		}
		for at := range body {
			agrees(t, body[:at])
			agrees(t, slices.Delete(slices.Clone(body), at, at+1))
			for c := range 256 {
				agrees(t, slices.Insert(slices.Clone(body), at, byte(c)))
				agrees(t, slices.Replace(slices.Clone(body), at, at+1, byte(c)))
			}
		}
		for range 20_000 {
			from, at := rng.IntN(len(body)), rng.IntN(len(body))
			piece := body[from:min(from+rng.IntN(100), len(body))]
			agrees(t, slices.Replace(slices.Clone(body), at, min(at+rng.IntN(3), len(body)), piece...))
		}
	}
}

func FuzzUsual(f *testing.F) {
	for _, body := range usualBodies() {
		f.Add(body)
	}
	f.Fuzz(func(t *testing.T, body []byte) { agrees(t, body) })
}
