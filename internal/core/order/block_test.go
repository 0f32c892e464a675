package order

import (
	"bytes"
	"crypto/ed25519"
	"reflect"
	"testing"
)

func sealed(round uint64, parents ...Ref) (*Group, *Block) {
	g, keys := testGroup(4, 3, 8)
	b := &Block{Ref: Ref{Round: round, Author: 2}, Parents: parents, Urgent: true, Attested: []byte("heads"), Payload: []byte("payload")}
	g.Seal(b, keys[2])
	return g, b
}

func at(round uint64, author int) Ref { return Ref{Round: round, Author: author} }

func TestBlockSurvivesEncodingButNoChange(t *testing.T) {
	g, b := sealed(5, at(4, 0), at(4, 2), at(4, 3), at(2, 1))
	got, err := g.Decode(b.Bytes)
	if err != nil || g.Verify(got) != nil || !reflect.DeepEqual(got, b) {
		t.Fatalf("got %+v, %v; want %+v", got, err, b)
	}
	for i := range b.Bytes {
		changed := bytes.Clone(b.Bytes)
		changed[i] ^= 1
		if got, err := g.Decode(changed); err == nil && g.Verify(got) == nil {
			t.Errorf("a change of byte %d went unnoticed", i)
		}
	}
	g.ID[0]++
	if got, err := g.Decode(b.Bytes); err == nil && g.Verify(got) == nil {
		t.Error("another group accepts the block")
	}
}

func TestMisshapenBlocksAreRefused(t *testing.T) {
	for name, parents := range map[string][]Ref{
		"no quorum":             {at(4, 0), at(4, 1), at(3, 2)},
		"twins make the quorum": {at(4, 0), at(4, 1), {Round: 4, Author: 1, Hash: [32]byte{1}}},
		"out of order":          {at(4, 1), at(4, 0), at(4, 2)},
		"own round":             {at(5, 0), at(4, 0), at(4, 1), at(4, 2)},
		"stranger":              {at(4, 0), at(4, 1), at(4, 4)},
	} {
		g, b := sealed(5, parents...)
		if _, err := g.Decode(b.Bytes); err == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

func TestWaitingBlocksAreBoundedAndExpire(t *testing.T) {
	g, keys := testGroup(4, 3, 256)
	o := New(g, 0, keys[0], Genesis())
	for round := uint64(2); round < 200; round++ {
		b := &Block{Ref: at(round, 3), Parents: []Ref{at(round-1, 0), at(round-1, 1), at(round-1, 2)}, Payload: make([]byte, MaxPayload)}
		g.Seal(b, keys[3])
		o.Add(start, 3, b)
	}
	if held := len(o.blocks); held == 0 || held*MaxPayload > budget {
		t.Fatalf("%d blocks are waiting", held)
	}
	if _, again := o.Missing(start.Add(2 * maxWait)); !again.IsZero() || len(o.blocks)+len(o.fetcher.wanted)+o.budgets.charged[3] != 0 {
		t.Errorf("left over: %d blocks, %d wants, %d bytes", len(o.blocks), len(o.fetcher.wanted), o.budgets.charged[3])
	}
}

func FuzzDecode(f *testing.F) {
	g, b := sealed(5, at(4, 0), at(4, 2), at(4, 3))
	_, keys := testGroup(4, 3, 8)
	f.Add(b.Bytes)
	f.Fuzz(func(t *testing.T, data []byte) {
		b, err := g.Decode(data)
		if err != nil {
			return
		}
		o := New(g, 0, keys[0], Genesis())
		o.Add(start, 1, b)
		if e, ok := o.Decide(start); ok {
			t.Fatalf("one block decided epoch %d", e.Round)
		}
	})
}

type anyFormat struct{}

func (anyFormat) Hash([]byte) [32]byte         { return [32]byte{7} }
func (anyFormat) Message(_, _ [32]byte) []byte { return nil }

func TestAnEarlierFormatIsReadOnlyByAGroupThatIsToldOfIt(t *testing.T) {
	g, _ := testGroup(7, 5, 256)
	data := append([]byte{BlockFormat - 1, 1, 0, 0, 0, 0}, make([]byte, ed25519.SignatureSize)...)
	if _, err := g.Decode(data); err == nil {
		t.Error("a block that attests nothing is read")
	}
	g.Earlier = anyFormat{}
	if b, err := g.Decode(data); err != nil || b.Hash != g.Earlier.Hash(nil) {
		t.Errorf("got %+v, %v", b, err)
	}
}
