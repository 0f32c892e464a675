package bitcoin

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"quorate/internal/base/codec"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/btcsuite/btcd/btcutil/v2/hdkeychain"
	"github.com/btcsuite/btcd/wire/v2"
	curve "github.com/consensys/gnark-crypto/ecc/secp256k1"
	"github.com/consensys/gnark-crypto/ecc/secp256k1/fr"

	"quorate/internal/crypto/lanes"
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
	rng, places := rand.New(rand.NewPCG(1, 1)), []Place{{Index: 1}, {Treasury: 1}, {}, {Index: ChildZero}}
	for range 200 {
		places = append(places, Place{rng.Uint32N(3) << 18, rng.Uint32N(MaxIndex + 1)})
	}
	root := hdkeychain.NewExtendedKey(make([]byte, 4), markerRoot[:], d.chainCode[:], make([]byte, 4), 0, 0, false)
	VectorMarkers.Store(true)
	_, vector := testDeriver(t)
	inLanes := vector.WitnessScripts(places)
	VectorMarkers.Store(false)
	for i, script := range d.WitnessScripts(places) {
		if !bytes.Equal(script, inLanes[i]) {
			t.Errorf("%v differs with vector markers", places[i])
		}
		treasury, _ := root.Derive(places[i].Treasury)
		child, _ := treasury.Derive(places[i].Index % ChildZero)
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

func TestRememberedMarkersAreThoseOfTheirPlaces(t *testing.T) {
	_, d := testDeriver(t)
	other := emptyDeriver([32]byte{1})
	rng, places := rand.New(rand.NewPCG(1, 1)), make([]Place, 600)
	for range 3 { // some repeat, and some share a slot
		for i := range places {
			places[i] = Place{1 + rng.Uint32N(40), rng.Uint32N(40) << 20}
		}
		for _, group := range []*Deriver{d, other} {
			if !slices.Equal(group.recentMarkers(places), group.markers(places, tweaksByLibrary, false)) {
				t.Fatal("they differ")
			}
		}
	}
}

func TestTweaksAtTheEdgesOfADigitGiveTheLibrarysPoint(t *testing.T) {
	for _, small := range []int64{0, 1, -1, maxDigit - 1, maxDigit, maxDigit + 1, 2*maxDigit - 1, -maxDigit} {
		for shift := uint(0); shift < 256; shift += digitBits {
			tweak, root := new(fr.Element).SetBigInt(new(big.Int).Lsh(big.NewInt(small), shift)), rootPoint()
			want := new(curve.G1Affine).ScalarMultiplicationBase(tweak.BigInt(new(big.Int)))
			if got := tweakByTable([]fr.Element{*tweak}); !got[0].Equal(want.Add(want, &root)) {
				t.Errorf("%d << %d gives another", small, shift)
			}
		}
	}
}

func TestTheLibraryNoticesAnyWrongMarkerOfABatch(t *testing.T) {
	_, g := curve.Generators()
	for _, size := range []int{4, 5, 32} {
		tweaks := make([]fr.Element, size)
		for i := range tweaks {
			tweaks[i].SetBytes(P2WSH([]byte{byte(i)})[2:])
		}
		right := tweakByTable(tweaks)
		if !addUp(right, tweaks) || lanes.Available && !slices.Equal(tweakInLanes(tweaks), right) {
			t.Fatalf("%d right markers don't pass", size)
		}
		shifted := slices.Clone(right)
		for i := range right {
			shifted[i].Add(&right[i], &g)
			for _, wrong := range []curve.G1Affine{shifted[i], *new(curve.G1Affine).Neg(&right[i]), {}, {X: right[i].X, Y: g.Y}} {
				if addUp(slices.Replace(slices.Clone(right), i, i+1, wrong), tweaks) {
					t.Errorf("marker %d of %d passes as %v", i, size, wrong)
				}
			}
		}
		if addUp(shifted, tweaks) {
			t.Errorf("%d markers pass with the same error", size)
		}
	}
}

func TestAWrongSampleLeavesTheTweaksToTheLibrary(t *testing.T) {
	_, d := testDeriver(t)
	var steps []step
	for i, b := range d.branchesOf([]Place{{1, 0}, {2, 0}, {3, 0}, {4, 0}, {5, 0}}) {
		steps = append(steps, step{b, uint32(i)})
	}
	want := tweaksByLibrary(steps)
	for sample := range steps {
		if !slices.Equal(sampledTweaks(steps, make([][64]byte, len(steps)), sample), want) {
			t.Errorf("wrong hashes passed sample %d", sample)
		}
	}
	if !slices.Equal(tweaksInLanes(steps), want) {
		t.Error("the lanes give other tweaks")
	}
}

func BenchmarkDerive(b *testing.B) {
	_, d := testDeriver(b)
	for i, hash := range []func([]step) []fr.Element{tweaksByLibrary, tweaksInLanes} {
		inLanes := i > 0
		for _, size := range []int{1, 4, 16, 256} {
			places := make([]Place, size)
			b.Run(fmt.Sprintf("lanes=%v/%d", inLanes, size), func(b *testing.B) {
				for index := uint32(1); b.Loop(); {
					for i := range places {
						places[i], index = Place{uint32(i), index}, index+1
					}
					d.markers(places, hash, inLanes)
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*size), "ns/address")
			})
		}
	}
}

func TestBtcdAcceptsSpendsFromAnyAddress(t *testing.T) {
	w, d := testDeriver(t)
	w = w.WithChainCode(d.chainCode)
	var templates []*Template
	var hashes [][32]byte
	for treasury := range uint32(3) {
		template := &Template{Treasury: treasury, Outputs: []Output{{w.Of(treasury, true).Script(), 5000}}}
		for i, address := range []uint32{5, 0, 100_000_000} {
			template.Inputs = append(template.Inputs, Coin{Outpoint{TxID{1}, uint32(i)}, address, 9000})
		}
		templates, hashes = append(templates, template), w.SigHashes(hashes, template)
	}
	if !slices.Equal(w.SigHashesOfAll(templates), hashes) {
		t.Error("a batch has other hashes")
	}
	signed := w.AssembleAll(templates, func(i int) (byMember [][]Signature) {
		for member := range byte(5) {
			byMember = append(byMember, w.Sign(PrivateKey{member + 1}, templates[i]))
		}
		return byMember
	})
	for i, template := range templates {
		var tx wire.MsgTx
		must(t, tx.Deserialize(bytes.NewReader(signed[i])))
		for j, in := range template.Inputs {
			must(t, execute(&Wallet{script: d.Script(Place{template.Treasury, in.Address})}, &tx, j, in.Amount))
		}
		size, most := (3*tx.SerializeSizeStripped()+tx.SerializeSize()+3)/4, w.Of(template.Treasury, true).VSize(3, template.Outputs)
		if size > most || size < most-15 {
			t.Errorf("treasury %d: %d vbytes, and %d were expected", i, size, most)
		}
	}
}

func TestACoinKeepsItsAddress(t *testing.T) {
	coins := []Coin{{Outpoint{TxID{1}, 1<<32 - 1}, 100_000_000, 5}, {Outpoint{TxID{1}, 1}, 0, 6}, {Outpoint{TxID{1}, 2}, 1, MaxAmount}}
	list := AppendCoins(nil, coins)
	if got := ReadCoins(codec.NewReader(list), 3); !slices.Equal(got, coins) {
		t.Errorf("got %v", got)
	}
	r := codec.NewReader(list)
	if ReadPlainCoins(r, 3); r.Err() == nil {
		t.Error("a plain list took an address")
	}
}
