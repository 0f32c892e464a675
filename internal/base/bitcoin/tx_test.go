package bitcoin

import (
	"bytes"
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"
)

// anyTx has any version, lock time, sequences, scripts and witnesses, with lengths in all three forms.
func anyTx(rng *rand.Rand) *wire.MsgTx {
	some := func() []byte { return randomBytes(rng, []int{0, 0, 0, 1, 34, 252, 253, 65_535, 65_536}[rng.IntN(9)]) }
	tx := &wire.MsgTx{Version: int32(rng.Uint32() >> rng.IntN(32)), LockTime: rng.Uint32()}
	for range 1 + rng.IntN(4) {
		in := &wire.TxIn{SignatureScript: some(), Sequence: []uint32{finalSequence, 0xfffffffd, rng.Uint32()}[rng.IntN(3)]}
		in.PreviousOutPoint = wire.OutPoint{Hash: [32]byte(randomBytes(rng, 32)), Index: rng.Uint32()}
		for range rng.IntN(3) {
			in.Witness = append(in.Witness, some())
		}
		tx.AddTxIn(in)
	}
	for range 1 + rng.IntN(3) {
		tx.AddTxOut(wire.NewTxOut(rng.Int64N(int64(MaxAmount))>>rng.IntN(60), some()))
	}
	return tx
}

func TestAnyTransactionReadsAsInBtcd(t *testing.T) {
	rng := rand.New(rand.NewPCG(8, 8))
	w, _ := testWallet(t, 2, 3)
	for range 500 {
		want := anyTx(rng)
		var raw, bare bytes.Buffer
		must(t, want.Serialize(&raw))
		must(t, want.SerializeNoWitness(&bare))
		tx, err := ParseTx(raw.Bytes())
		must(t, err)
		if tx.TxID != TxID(want.TxHash()) || tx.VSize != (3*bare.Len()+raw.Len()+3)/4 || !bytes.Equal(tx.AppendUnsigned(nil), bare.Bytes()) {
			t.Fatalf("%v was read as %v, of %d vbytes", want.TxHash(), tx.TxID, tx.VSize)
		}
		parts := txscript.NewTxSigHashes(want, txscript.NewCannedPrevOutputFetcher(w.Script(), 0))
		for i, got := range SigHashesUnder([]*Tx{tx, tx}, func(int) []byte { return w.witnessScript }) {
			hash, err := txscript.CalcWitnessSigHash(w.witnessScript, parts, txscript.SigHashAll, want, i%len(want.TxIn), 0)
			if err != nil || !bytes.Equal(hash, got[:]) {
				t.Fatalf("%v: signature hash %d is %x, not %x: %v", tx.TxID, i, got, hash, err)
			}
		}
		if _, err := ParseTx(raw.Bytes()[:rng.IntN(raw.Len())]); err == nil {
			t.Fatalf("a part of %v was read", tx.TxID)
		}
	}
}

func TestAClaimedCountTakesNoMemory(t *testing.T) {
	raw := []byte{2, 0, 0, 0, 0xfe, 0, 0x35, 0x0c, 0} // 800,000 inputs
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := ParseTx(raw)
	runtime.ReadMemStats(&after)
	if took := after.TotalAlloc - before.TotalAlloc; err == nil || took > 1<<20 {
		t.Errorf("it took %d bytes: %v", took, err)
	}
}
