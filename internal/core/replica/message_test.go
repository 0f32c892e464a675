package replica

import (
	"bytes"
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/catchup"
	"quorate/internal/core/group"
	"quorate/internal/core/order"
	"quorate/internal/core/receipt"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter/chartertest"
)

var seven = chartertest.New(5, 7)

// blockWith returns a validly signed block that carries one batch, which the requester signed for
// the given treasury.
func blockWith(t testing.TB, treasuryAddress string) *order.Block {
	var body request.Body
	body.Add("id", seven.Charter.Address(), 50_000)
	text := body.Bytes()
	batch, err := request.ParseFor(0, seven.Charter.Network, [32]byte(seven.Requester[32:]),
		request.Sign(seven.Requester, treasuryAddress, text), text)
	if err != nil {
		t.Fatal(err)
	}
	c := &Content{Incarnation: 7, Mark: 3, Payload: &treasury.Payload{Speaks: treasury.Version, Batches: []*request.Batch{batch}}}
	b := &order.Block{Ref: order.Ref{Round: 1, Author: 2}, Attested: receipt.Heads{}.Append(nil), Payload: c.Append(nil)}
	NewParser(seven.Committee).Group.Seal(b, seven.Keys[2].Identity)
	return b
}

func TestABlockWithAForgedRequestIsRefused(t *testing.T) {
	p := NewParser(seven.Committee)
	if _, err := p.Parse(blockWith(t, seven.Charter.Address()).Bytes); err != nil {
		t.Fatal(err)
	}
	if _, err := p.Parse(blockWith(t, "another treasury").Bytes); err == nil {
		t.Fatal("accepted a batch that was signed for another treasury")
	}
}

func TestPeersReadTheSameClaimAsItsAuthor(t *testing.T) {
	own := &Content{LoadReport: newLoadReport(7654321*time.Nanosecond, 1500*time.Microsecond), Payload: &treasury.Payload{}}
	b := &order.Block{Format: order.BlockFormat, Payload: own.Append(nil)}
	if err := (contents{seven.Charter}).Decode(b); err != nil {
		t.Fatal(err)
	}
	if read := content(b).LoadReport; read != own.LoadReport || read.Backlog != 7*time.Millisecond {
		t.Fatalf("the author reports %+v, and its peers read %+v", own.LoadReport, read)
	}
}

func FuzzDecode(f *testing.F) {
	p := NewParser(seven.Committee)
	record := catchup.Record{Epoch: order.Epoch{Round: 1, Blocks: []*order.Block{blockWith(f, "")}}}
	record.Order = catchup.OrderHash(record.Epoch)
	for _, m := range []Message{
		blockWith(f, seven.Charter.Address()), group.Fetch{{Round: 3, Author: 6}}, group.FetchSince(9), Notice{Member: 2}, Poll(1 << 63),
		Index{Poll: 5, Epoch: 300, Mark: 9, Unsure: true}, group.Evidence{{Round: 4}}, group.Forecast{Epoch: 7, Digest: [32]byte{1}},
		Shares{{Number: 4, Signatures: make([]bitcoin.Signature, 2)}},
		group.PeerStatus{Ask: true, Incarnation: 1 << 60, Frontier: order.Frontier{Next: 4, Top: 6}, Yours: 5, Offers: 8, Statement: &receipt.Statement{Member: 3}},
		catchup.Query{ID: 1, Subject: catchup.Segments, Epoch: 3, Offset: 9, Segments: []string{"key"}},
		catchup.Reply{ID: 1, Body: record.Append(nil)},
	} {
		data := Encode(m)
		if got, err := p.Decode(data); err != nil || !bytes.Equal(Encode(got), data) {
			f.Fatalf("%+v became %+v, %v", m, got, err)
		}
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		m, err := p.Decode(data)
		if err != nil {
			return
		}
		if len(Encode(m)) > len(data) {
			t.Fatalf("%T grew from %d bytes to %d", m, len(data), len(Encode(m)))
		}
		if reply, ok := m.(catchup.Reply); ok { // chunks may be refused, but must not crash
			_, _ = catchup.DecodeRecord(p.Group, reply.Body)
			_, _ = catchup.DecodeStateProof(reply.Body)
		}
	})
}

func TestAMarkAndItsDoubtAreSeparateFields(t *testing.T) {
	for _, own := range []*Content{{Mark: 1 << 62}, {Mark: 5, Unsure: true}} {
		own.Payload = &treasury.Payload{Speaks: treasury.Version}
		b := &order.Block{Format: order.BlockFormat, Payload: own.Append(nil)}
		must(t, contents{seven.Charter}.Decode(b))
		if read := content(b).Word(); read != own.Word() {
			t.Errorf("%+v is read as %+v", own.Word(), read)
		}
	}
}
