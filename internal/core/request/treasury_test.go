package request

import (
	"crypto/ed25519"
	"fmt"
	"testing"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
)

func bodyWith(field string) []byte {
	return fmt.Appendf(nil, `{"withdrawals":[{"id":"a","address":%q,"amount":1000%s},{"id":"b","address":%[1]q,"amount":1000}]}`, address, field)
}

func TestAnItemIsInTheBatchsTreasuryUnlessItNamesAnother(t *testing.T) {
	for field, want := range map[string]uint32{``: 7, `,"treasury":0`: 0, `,"treasury":4294967294`: All - 1, ` , "treasury" : 12 `: 12} {
		b, err := ParseFor(7, bitcoin.Regtest, [32]byte{}, [64]byte{}, bodyWith(field))
		if err != nil || b.Items[0].Invalid != nil || b.Items[0].Treasury != want || b.Items[1].Treasury != 7 {
			t.Errorf("%s: %+v, %v", field, b, err)
		}
	}
	for _, value := range []string{`-1`, `-0`, `1.0`, `1e1`, `"1"`, `"all"`, `null`, `4294967295`, `18446744073709551617`, `1,"treasury":1`} {
		b, err := ParseFor(7, bitcoin.Regtest, [32]byte{}, [64]byte{}, bodyWith(`,"treasury":`+value))
		if err != nil || b.Items[0].Invalid == nil || b.Items[0].Invalid.Field != "treasury" || b.Items[1].Invalid != nil {
			t.Errorf("%s: %+v, %v", value, b, err)
		}
	}
}

func TestABatchCantBeMovedToAnotherTreasury(t *testing.T) {
	key, body := ed25519.NewKeyFromSeed(make([]byte, 32)), bodyWith("")
	for _, signedFor := range []uint32{0, 1, 11} {
		for _, sentTo := range []uint32{0, 1, 11} {
			sent := Batch{Treasury: sentTo, Key: [32]byte(key[32:]), Signature: Sign(key, Audience("group", signedFor), body), Body: body}
			b := ReadBatch(codec.NewReader(sent.Append(nil)), bitcoin.Regtest)
			if err := b.Verify("group"); (err == nil) != (signedFor == sentTo) || b.Items[0].Treasury != sentTo {
				t.Errorf("signed for %d, sent to %d: %v, %+v", signedFor, sentTo, err, b.Items)
			}
		}
	}
	if ReadBatch(codec.NewReader((&Batch{Treasury: All, Body: body}).Append(nil)), bitcoin.Regtest) != nil {
		t.Error("a block carried a batch for all treasuries")
	}
}

func TestEarlierPlansKnowNoTreasuryField(t *testing.T) {
	for _, field := range []string{`,"treasury":0`, `,"treasury":3`, ` ,"treasury":3`} {
		b := ReadSingleBatch(codec.NewReader((&Batch{Body: bodyWith(field)}).AppendSingle(nil)), bitcoin.Regtest)
		if b.Items[0].Invalid == nil || b.Items[0].ID != "a" || b.Items[1].Invalid != nil {
			t.Errorf("%s: %+v", field, b.Items)
		}
	}
}

func TestQualifiedNames(t *testing.T) {
	for _, treasury := range []uint32{0, 1, 10, All - 1} {
		if n, name := SplitRequester(Qualify(treasury, "7")); n != treasury || name != "7" {
			t.Errorf("treasury %d came back as %d, %q", treasury, n, name)
		}
	}
	for _, text := range []string{"", "01", "+1", "1 ", "4294967295", "ALL"} {
		if n, ok := ParseTreasury(text); ok {
			t.Errorf("%q read as %d", text, n)
		}
	}
}
