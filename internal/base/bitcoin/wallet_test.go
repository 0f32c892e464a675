package bitcoin

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/btcsuite/btcd/btcec/v2/ecdsa"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"quorate/internal/base/codec"
)

func testWallet(t testing.TB, m, n int) (*Wallet, []PrivateKey) {
	random := rand.NewChaCha8([32]byte{byte(m), byte(n)})
	private, public := make([]PrivateKey, n), make([]PublicKey, n)
	for i := range private {
		var err error
		private[i], err = NewPrivateKey(random)
		must(t, err)
		public[i] = private[i].Public()
	}
	w, err := NewWallet(Regtest, m, public)
	must(t, err)
	return w, private
}

func randomTemplate(rng *rand.Rand, inputs, outputs int) *Template {
	t := &Template{LockTime: rng.Uint32(), Sequence: rng.Uint32() * rng.Uint32N(2)}
	for range inputs {
		t.Inputs = append(t.Inputs, Coin{Outpoint{TxID(randomBytes(rng, 32)), rng.Uint32()}, 0, Amount(rng.Int64N(int64(MaxAmount)))})
	}
	for range outputs {
		t.Outputs = append(t.Outputs, Output{randomScript(rng), Amount(rng.Int64N(int64(MaxAmount)))})
	}
	return t
}

func signedBy(w *Wallet, keys []PrivateKey, t *Template, members []int) []byte {
	byMember := make([][]Signature, len(keys))
	for _, member := range members {
		byMember[member] = w.Sign(keys[member], t)
	}
	return w.Assemble(t, byMember)
}

// execute runs btcd's script engine on one input, under the rules for relaying.
func execute(w *Wallet, tx *wire.MsgTx, input int, amount Amount) error {
	coins := txscript.NewCannedPrevOutputFetcher(w.Script(), int64(amount))
	engine, err := txscript.NewEngine(w.Script(), tx, input, txscript.StandardVerifyFlags, nil, txscript.NewTxSigHashes(tx, coins), int64(amount), coins)
	if err != nil {
		return err
	}
	return engine.Execute()
}

func TestBtcdAcceptsAssembledTransactions(t *testing.T) {
	rng := rand.New(rand.NewPCG(3, 3))
	for _, c := range []struct{ m, n, inputs, outputs, runs int }{
		{5, 7, 1, 2, 150}, {5, 7, 4, 3, 10}, {1, 1, 1, 1, 3}, {2, 3, 260, 300, 1}, {16, 17, 2, 2, 2}, {17, 20, 2, 2, 2},
	} {
		w, keys := testWallet(t, c.m, c.n)
		for range c.runs {
			template := randomTemplate(rng, c.inputs, c.outputs)
			raw := signedBy(w, keys, template, rng.Perm(c.n)[:c.m])
			var tx wire.MsgTx
			must(t, tx.Deserialize(bytes.NewReader(raw)))
			for i, in := range template.Inputs {
				must(t, execute(w, &tx, i, in.Amount))
			}
			if id := template.ID(); id.String() != tx.TxHash().String() {
				t.Fatalf("id %s, btcd says %s", id, tx.TxHash())
			}
			size, bound := (3*tx.SerializeSizeStripped()+tx.SerializeSize()+3)/4, w.VSize(c.inputs, template.Outputs)
			if size > bound || bound > size+1+c.inputs*c.m/2 || bound+w.InputVSize() < w.VSize(c.inputs+1, template.Outputs) {
				t.Fatalf("%+v: %d vbytes, bounded by %d", c, size, bound)
			}
			checkParsed(t, w, template, raw, size)
		}
	}
}

func checkParsed(t *testing.T, w *Wallet, template *Template, raw []byte, size int) {
	parsed, err := ParseTx(raw)
	must(t, err)
	witness, err := parsed.Witness()
	must(t, err)
	m, keys, ok := ParseMultisig(witness.Scripts[0])
	if parsed.TxID != template.ID() || parsed.VSize != size || !ok || m != w.threshold || len(keys) != len(w.keys) {
		t.Fatalf("parsed as %+v, with %d of %d", parsed, m, len(keys))
	}
	hash := template.SigHashes(nil, witness.Scripts[0])[0]
	if !slices.ContainsFunc(keys, func(k PublicKey) bool { return k.Verify(&hash, &witness.Signatures[0]) }) {
		t.Fatal("the parsed signature is nobody's")
	}
	if bare, err := ParseTx(template.AppendUnsigned(nil)); err != nil || bare.TxID != parsed.TxID {
		t.Fatalf("without a witness: %+v, %v", bare, err)
	}
}

func TestVerify(t *testing.T) {
	rng := rand.New(rand.NewPCG(4, 4))
	w, keys := testWallet(t, 5, 7)
	template := randomTemplate(rng, 3, 2)
	sigs := w.Sign(keys[2], template)
	swapped := []Signature{sigs[0], sigs[2], sigs[1]}
	if !w.Verify(2, template, sigs) || w.Verify(3, template, sigs) || w.Verify(7, template, sigs) || w.Verify(-1, template, sigs) ||
		w.Verify(2, template, sigs[:2]) || w.Verify(2, template, swapped) || w.Verify(2, randomTemplate(rng, 3, 2), sigs) {
		t.Error("Verify does not accept exactly the member's signatures")
	}
}

func TestSigHashesOfAllAreEachTemplates(t *testing.T) {
	w, _ := testWallet(t, 5, 7)
	rng := rand.New(rand.NewPCG(1, 2))
	for n := range 40 {
		var templates []*Template
		var want [][32]byte
		for range n {
			template := randomTemplate(rng, 1+rng.IntN(2)*rng.IntN(40), 1+rng.IntN(2)*rng.IntN(40))
			templates, want = append(templates, template), template.SigHashes(want, w.witnessScript)
		}
		if !slices.Equal(w.SigHashesOfAll(templates), want) {
			t.Fatalf("the hashes of %d templates differ", n)
		}
	}
}

func TestSignaturesEncodeAsBtcecDoes(t *testing.T) {
	rng := rand.New(rand.NewPCG(5, 5))
	for range 2000 {
		var sig, back Signature
		copy(sig[rng.IntN(32):32], randomBytes(rng, 32))
		copy(sig[32+rng.IntN(32):], randomBytes(rng, 32))
		sig[32] &= 0x3f
		var r, s btcec.ModNScalar
		r.SetByteSlice(sig[:32])
		s.SetByteSlice(sig[32:])
		item := sig.appendWitness(nil)[1:]
		if want := append(ecdsa.NewSignature(&r, &s).Serialize(), sigHashAll); !bytes.Equal(item, want) || !back.parse(item) || back != sig {
			t.Fatalf("%x: encoded as %x, want %x; read back as %x", sig, item, want, back)
		}
	}
}

func TestAddressDoesNotDependOnMemberOrder(t *testing.T) {
	w, _ := testWallet(t, 5, 7)
	keys := slices.Clone(w.keys)
	slices.Reverse(keys)
	reversed, err := NewWallet(Regtest, 5, keys)
	must(t, err)
	if reversed.Address() != w.Address() || reversed.Descriptor() != w.Descriptor() || !strings.HasPrefix(w.Descriptor(), "wsh(sortedmulti(5,0") {
		t.Errorf("%s and %s", w.Descriptor(), reversed.Descriptor())
	}
	secret := WithSecret(w.Descriptor(), keys[0], "cWIF")
	if body, _, _ := strings.Cut(secret, "#"); secret != withChecksum(body) || !strings.Contains(body, ",cWIF") || strings.Contains(body, keys[0].String()) {
		t.Errorf("with a secret key: %s", secret)
	}
	for _, bad := range [][]PublicKey{keys[:4], append(keys[:6:6], keys[0]), append(keys[:6:6], PublicKey{}), slices.Repeat(keys, 3)} {
		if _, err := NewWallet(Regtest, 5, bad); err == nil {
			t.Errorf("accepted 5 of %v", bad)
		}
	}
}

func TestDescriptorChecksum(t *testing.T) {
	const want = "raw(deadbeef)#89f8spxm" // the vector of BIP 380
	if got := withChecksum("raw(deadbeef)"); got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestPrivateKeys(t *testing.T) {
	_, keys := testWallet(t, 5, 7)
	for _, key := range keys {
		_, want := btcec.PrivKeyFromBytes(key[:])
		if got := key.Public(); !bytes.Equal(got[:], want.SerializeCompressed()) {
			t.Errorf("public key %s, want %x", got, want.SerializeCompressed())
		}
		if text := fmt.Sprintf("%v %x", key, key); strings.Contains(text, hex.EncodeToString(key[:4])) {
			t.Errorf("printed as %s", text)
		}
	}
	if (PrivateKey{}).Valid() || PrivateKey(bytes.Repeat([]byte{0xff}, 32)).Valid() {
		t.Error("a key out of range is valid")
	}
}

func TestTxIDText(t *testing.T) {
	id := TxID{1, 2, 3}
	back, err := ParseTxID(id.String())
	if err != nil || back != id || !strings.HasSuffix(id.String(), "030201") {
		t.Errorf("%s reads back as %s, %v", id, back, err)
	}
	if _, err := ParseTxID("0102"); err == nil {
		t.Error("accepted a short txid")
	}
}

func FuzzReadCoins(f *testing.F) {
	coins := []Coin{{Outpoint{TxID{1}, 0}, 0, 5}, {Outpoint{TxID{1}, 1 << 31}, 0, MaxAmount}, {Outpoint{TxID{2}, 7}, 0, 0}}
	data := AppendCoins(nil, coins)
	if got := ReadCoins(codec.NewReader(data), 3); !slices.Equal(got, coins) || ReadCoins(codec.NewReader(data), 2) != nil {
		f.Fatalf("read back as %v", got)
	}
	f.Add(data)
	f.Add([]byte{0})
	f.Add(data[:len(data)-1])
	first := slices.Concat([]byte{1}, make([]byte, len(TxID{})), []byte{9})
	f.Add(slices.Concat([]byte{2}, first, first))                 // a txid that needn't be repeated
	f.Add(slices.Concat([]byte{2}, first, []byte{2, 0x85, 0, 7})) // a long form of 5, and a byte more
	f.Fuzz(func(t *testing.T, data []byte) {
		plain, packing := codec.NewReader(data), codec.NewReader(data)
		coins, packed := ReadCoins(plain, 100), ReadPackedCoins(packing, 100)
		if (plain.Err() == nil) != (packing.Err() == nil) || plain.Len() != packing.Len() || packed.Len() != len(coins) ||
			!slices.Equal(slices.Collect(packed.All()), coins) || !slices.Equal(packed.Append(nil), AppendCoins(nil, coins)) {
			t.Fatalf("%v was packed as %v", coins, packed)
		}
		if again := ReadCoins(codec.NewReader(AppendCoins(nil, coins)), 100); !slices.Equal(again, coins) {
			t.Fatalf("%v became %v", coins, again)
		}
	})
}

// Whatever ParseTx accepts, btcd must read the same way.
func FuzzParseTx(f *testing.F) {
	w, keys := testWallet(f, 2, 3)
	template := randomTemplate(rand.New(rand.NewPCG(6, 6)), 2, 2)
	f.Add(signedBy(w, keys, template, []int{0, 2}))
	f.Add(template.AppendUnsigned(nil))
	f.Fuzz(func(t *testing.T, raw []byte) {
		tx, err := ParseTx(raw)
		if err != nil {
			return
		}
		witness, err := tx.Witness()
		if err != nil {
			return
		}
		ParseMultisig(witness.Scripts[0])
		var theirs wire.MsgTx
		must(t, theirs.Deserialize(bytes.NewReader(raw)))
		first := witness.Signatures[0].appendWitness(nil)[1:]
		if TxID(theirs.TxHash()) != tx.TxID || theirs.SerializeSize() != len(raw) || !bytes.Equal(theirs.TxIn[0].Witness[1], first) {
			t.Fatalf("btcd reads %x differently", raw)
		}
	})
}

func BenchmarkTemplate(b *testing.B) {
	w, keys := testWallet(b, 5, 7)
	template := randomTemplate(rand.New(rand.NewPCG(7, 7)), 1, 2)
	byMember := make([][]Signature, 7)
	for i := range 5 {
		byMember[i] = w.Sign(keys[i], template)
	}
	for name, step := range map[string]func(){
		"ID":        func() { template.ID() },
		"SigHashes": func() { template.SigHashes(nil, w.witnessScript) },
		"Sign":      func() { w.Sign(keys[0], template) },
		"Assemble":  func() { w.Assemble(template, byMember) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				step()
			}
		})
	}
}
