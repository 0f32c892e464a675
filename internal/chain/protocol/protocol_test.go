package protocol

import (
	"bytes"
	"io"
	"reflect"
	"testing"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/base/room"
	"quorate/internal/core/ledger"
)

var sample = Update{
	Current: true, Room: room.Full, FeeRate: 2, Mempool: []bitcoin.TxID{{1}, {2}},
	Entries: []Entry{{Position: 7, Spends: []bitcoin.TxID{{3}}}, {Position: 8, Deposits: ledger.Minted(nil, "k", []bitcoin.Amount{5, 6})}, {
		Position: 9, Deposits: ledger.Minted(nil, "k", []bitcoin.Amount{5, 6, 7, 8}),
		Labels: Labels{{}, {Place{Treasury: 1, Index: 2}, Payer{"group", 3, 3}}, {Place{Treasury: 1, Index: 2}, Payer{"group", 3, 3}}, {Place: Place{Treasury: 4}}},
	}},
}

func frameOf(u Update) []byte {
	var entries []byte
	for i := range u.Entries {
		entries = AppendEntry(entries, &u.Entries[i])
	}
	return AppendUpdate(nil, u, entries)
}

func TestACutFrameIsNeverAnOrderlyEnd(t *testing.T) {
	frame := frameOf(sample)
	for n := 1; n < len(frame); n++ {
		if _, err := ReadFrame(bytes.NewReader(frame[:n]), nil); err == nil || err == io.EOF {
			t.Fatalf("%d bytes of %d: %v", n, len(frame), err)
		}
	}
	content, err := ReadFrame(bytes.NewReader(frame), nil)
	if got := ReadUpdate(codec.NewReader(content)); err != nil || !reflect.DeepEqual(got, sample) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func FuzzDecoders(f *testing.F) {
	f.Add(frameOf(sample)[4:])
	f.Add(AppendTxs(nil, [][]byte{{1, 2}, {}}))
	f.Add(AppendDeposit(nil, Transfer, sample.Entries[2].Deposits, sample.Entries[2].Labels))
	f.Add(AppendResults(nil, []ledger.Result{{}, {Verdict: ledger.Rejected, Reason: "dust"}}))
	f.Add(AppendTransaction(nil, ledger.Transaction{Position: 1, Fee: 2, Raw: []byte{3}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		ReadTxs(codec.NewReader(data))
		ReadDeposit(codec.NewReader(data))
		ReadResults(codec.NewReader(data), make([]ledger.Result, 2))
		ReadTransaction(codec.NewReader(data))
		ReadTags(codec.NewReader(data))
		ReadScripts(codec.NewReader(data))
		new(Widening).Read(codec.NewReader(data))
		new(Voucher).Read(codec.NewReader(data))
		r := codec.NewReader(data)
		if u := ReadUpdate(r); r.Close() == nil && !reflect.DeepEqual(ReadUpdate(codec.NewReader(frameOf(u)[4:])), u) {
			t.Fatalf("%+v does not read back", u)
		}
	})
}
