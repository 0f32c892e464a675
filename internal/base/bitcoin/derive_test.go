package bitcoin

import (
	"bytes"
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/btcsuite/btcd/btcutil/v2/hdkeychain"
)

func testDeriver(t testing.TB) (*Wallet, *Deriver) {
	var keys []PublicKey
	for i := range byte(7) {
		keys = append(keys, PrivateKey{i + 1}.Public())
	}
	w, _ := NewWallet(Regtest, 5, keys)
	d, err := NewDeriver(w.WitnessScript(), MarkerChainCode([32]byte{1}))
	if err != nil {
		t.Fatal(err)
	}
	return w, d
}

func TestMarkersAreThoseOfBIP32(t *testing.T) {
	if hash := sha256.Sum256(btcec.Generator().SerializeUncompressed()); !bytes.Equal(markerRoot[1:], hash[:]) {
		t.Fatal("somebody may know the secret of the marker's root")
	}
	w, d := testDeriver(t)
	_, own, _ := ParseMultisig(w.WitnessScript())
	rng, places := rand.New(rand.NewPCG(1, 1)), []Place{{Index: 1}, {Treasury: 1}, {}}
	for range 200 {
		places = append(places, Place{rng.Uint32N(3) << 18, rng.Uint32N(1 << 31)})
	}
	root := hdkeychain.NewExtendedKey(make([]byte, 4), markerRoot[:], d.chainCode[:], make([]byte, 4), 0, 0, false)
	for i, script := range d.WitnessScripts(places) {
		treasury, _ := root.Derive(places[i].Treasury)
		child, _ := treasury.Derive(places[i].Index)
		marker, _ := child.ECPubKey()
		want := slices.Concat([]PublicKey{PublicKey(marker.SerializeCompressed())}, own)
		if places[i] == (Place{}) {
			want = own
		} else if !bytes.Equal(GroupScript(script), w.Script()) {
			t.Errorf("%v belongs to another group", places[i])
		}
		if m, keys, ok := ParseMultisig(script); !ok || m != 5 || !slices.Equal(keys, want) || !bytes.Equal(d.Script(places[i]), P2WSH(script)) {
			t.Fatalf("%v: %x", places[i], script)
		}
	}
}

func BenchmarkDerive(b *testing.B) {
	_, d := testDeriver(b)
	for _, size := range []int{1, 4, 256} {
		places := slices.Repeat([]Place{{1, 1}}, size)
		b.Run(strconv.Itoa(size), func(b *testing.B) {
			for b.Loop() {
				d.WitnessScripts(places)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*size), "ns/address")
		})
	}
}
