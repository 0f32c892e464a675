package request

import (
	"bytes"
	"crypto/ed25519"
	stdjson "encoding/json"
	"errors"
	"fmt"
	"reflect"
	"strings"
	"testing"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
)

var (
	script  = append([]byte{0, 20}, bytes.Repeat([]byte{0xab}, 20)...)
	address = bitcoin.FormatAddress(bitcoin.Regtest, script)
)

func parse(body string) (*Batch, error) {
	return ParseFor(0, bitcoin.Regtest, [32]byte{}, [64]byte{}, []byte(body))
}

// item writes a withdrawal from the JSON text of its fields.
func item(id, address, amount string) string {
	return fmt.Sprintf(`{"id":%s,"address":%s,"amount":%s}`, id, address, amount)
}

func list(items ...string) string { return `{"withdrawals":[` + strings.Join(items, ",") + `]}` }

func quoted(s string) string { return `"` + s + `"` }

var good = item(`"a"`, quoted(address), "1000")

var badItems = []struct {
	name, text string
	code       Code
	field, say string
}{
	{"wrong network", item(`"x"`, quoted(bitcoin.FormatAddress(bitcoin.Mainnet, script)), "1000"), CodeInvalidAddress, "address", "network"},
	{"mistyped", item(`"x"`, quoted(strings.Replace(address, "4w", "w4", 1)), "1000"), CodeInvalidAddress, "address", "checksum"},
	{"mixed case", item(`"x"`, quoted("BCRT"+address[4:]), "1000"), CodeInvalidAddress, "address", "case"},
	{"padded address", item(`"x"`, quoted(address+" "), "1000"), CodeInvalidAddress, "address", ""},
	{"null address", item(`"x"`, "null", "1000"), CodeInvalidAddress, "address", "string"},
	{"zero", item(`"x"`, quoted(address), "0"), CodeInvalidAmount, "amount", "above zero"},
	{"negative", item(`"x"`, quoted(address), "-1000"), CodeInvalidAmount, "amount", "above zero"},
	{"fraction", item(`"x"`, quoted(address), "1000.5"), CodeInvalidAmount, "amount", "whole"},
	{"point", item(`"x"`, quoted(address), "1000.0"), CodeInvalidAmount, "amount", "whole"},
	{"exponent", item(`"x"`, quoted(address), "1e3"), CodeInvalidAmount, "amount", "whole"},
	{"quoted amount", item(`"x"`, quoted(address), `"1000"`), CodeInvalidAmount, "amount", "whole"},
	{"above all money", item(`"x"`, quoted(address), "2100000000000001"), CodeInvalidAmount, "amount", "can exist"},
	{"wraps to 1000", item(`"x"`, quoted(address), "18446744073709552616"), CodeInvalidAmount, "amount", "can exist"},
	{"dust", item(`"x"`, quoted(address), "293"), CodeInvalidAmount, "amount", "294"},
	{"empty id", item(`""`, quoted(address), "1000"), CodeInvalidID, "id", "1 to 128"},
	{"long id", item(quoted(strings.Repeat("x", 129)), quoted(address), "1000"), CodeInvalidID, "id", "1 to 128"},
	{"control in id", item(`"a\nb"`, quoted(address), "1000"), CodeInvalidID, "id", "character 2"},
	{"accent in id", item(`"é"`, quoted(address), "1000"), CodeInvalidID, "id", "ASCII"},
	{"bad UTF-8", item("\"\xff\"", quoted(address), "1000"), CodeInvalidID, "id", "ASCII"},
	{"half a surrogate", item(`"\ud800"`, quoted(address), "1000"), CodeInvalidID, "id", "ASCII"},
	{"number as id", item("7", quoted(address), "1000"), CodeInvalidID, "id", "string"},
	{"repeated field", item(`"x"`, quoted(address), `1000,"amount":2000`), CodeMalformed, "amount", "twice"},
	{"repeated by escape", item(`"x","\u0069d":"y"`, quoted(address), "1000"), CodeMalformed, "id", "twice"},
	{"unknown field", item(`"x"`, quoted(address), `1000,"fee":{"a":[1]}`), CodeMalformed, "fee", "unknown"},
	{"other case", item(`"x"`, quoted(address), `1000,"Amount":5`), CodeMalformed, "Amount", "unknown"},
	{"missing field", `{"id":"x","amount":1000}`, CodeMalformed, "address", "missing"},
	{"not an object", `[1]`, CodeMalformed, "withdrawals", "object"},
}

func TestBadItemDisturbsNoOther(t *testing.T) {
	want := Withdrawal{ID: "a", Script: script, Amount: 1000}
	for _, c := range badItems {
		t.Run(c.name, func(t *testing.T) {
			b, err := parse(list(good, c.text, good))
			if err != nil {
				t.Fatal(err)
			}
			if len(b.Items) != 3 || !reflect.DeepEqual(b.Items[0], want) || !reflect.DeepEqual(b.Items[2], want) {
				t.Fatalf("neighbours: %+v", b.Items)
			}
			e := b.Items[1].Invalid
			if e == nil || e.Code != c.code || e.Field != c.field || !strings.Contains(e.Message, c.say) || !e.Final() {
				t.Fatalf("got %v, want %s about %s saying %q", e, c.code, c.field, c.say)
			}
		})
	}
}

func TestBadBody(t *testing.T) {
	tooMany := list(strings.Repeat("0,", MaxBatch) + "0")
	for body, code := range map[string]Code{
		``: CodeMalformed, `null`: CodeMalformed, `{}`: CodeMalformed, good: CodeMalformed, list(): CodeMalformed,
		`{"withdrawals":{}}`:                              CodeMalformed,
		`{"withdrawals":[` + good:                         CodeMalformed,
		`{"withdrawals":[{"id"`:                           CodeMalformed,
		`{"withdrawals":[` + good + `],"withdrawals":[]}`: CodeMalformed,
		list(good, ""):                                    CodeMalformed,
		list(good) + list(good):                           CodeMalformed,
		"\ufeff" + list(good):                             CodeMalformed,
		list(item(`"x"`, quoted(address), "01000")):       CodeMalformed,
		list(strings.Repeat("[", 100_000)):                CodeMalformed,
		tooMany:                                           CodeTooLarge,
		list(good) + strings.Repeat(" ", MaxBody):         CodeTooLarge,
	} {
		_, err := parse(body)
		if e, ok := errors.AsType[*Error](err); !ok || e.Code != code || e.Field == "" {
			t.Errorf("%.60q: got %v, want %s with a field", body, err, code)
		}
	}
}

func TestIDsAreTakenExactly(t *testing.T) {
	ids := []string{" a ", "A", "a", `"\/`, strings.Repeat(`\`, MaxID)}
	var body Body
	for _, id := range ids {
		body.Add(id, strings.ToUpper(address), 294)
	}
	b, err := parse(string(body.Bytes()))
	if err != nil {
		t.Fatal(err)
	}
	for i, id := range ids {
		if want := (Withdrawal{ID: id, Script: script, Amount: 294}); !reflect.DeepEqual(b.Items[i], want) {
			t.Errorf("got %+v, want %+v", b.Items[i], want)
		}
	}
}

func TestSignatureBindsKeyTreasuryAndBody(t *testing.T) {
	key := ed25519.NewKeyFromSeed(make([]byte, 32))
	body := []byte(list(good))
	signed, err := ParseFor(0, bitcoin.Regtest, [32]byte(key[32:]), Sign(key, "one", body), body)
	if err != nil {
		t.Fatal(err)
	}
	r := codec.NewReader(signed.Append(nil))
	b := ReadBatch(r, bitcoin.Regtest)
	if err := r.Close(); err != nil || !reflect.DeepEqual(b, signed) || b.Verify("one") != nil {
		t.Fatalf("round trip: %+v, %v", b, err)
	}
	otherKey, otherBody := *b, *b
	otherKey.Key[0]++
	otherBody.Body = append(body, ' ')
	for i, err := range []error{b.Verify("two"), otherKey.Verify("one"), otherBody.Verify("one")} {
		if e, ok := errors.AsType[*Error](err); !ok || e.Code != CodeBadSignature {
			t.Errorf("change %d: got %v", i, err)
		}
	}
}

func TestUnknownCodeIsNotFinal(t *testing.T) {
	for _, code := range []Code{CodeOverloaded, CodeNoQuorum, CodeRecovering, CodeHalted, CodeTimeout, CodeUnavailable, "newer"} {
		if (&Error{Code: code}).Final() {
			t.Errorf("%s is final", code)
		}
	}
}

// FuzzParse holds the parser against the standard library's reading of the same text.
func FuzzParse(f *testing.F) {
	f.Add([]byte(" {\n\"withdrawals\" : [ " + good + " ] } "))
	for _, c := range badItems {
		f.Add([]byte(list(good, c.text)))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		ReadBatch(codec.NewReader(body), bitcoin.Regtest)
		b, err := parse(string(body))
		if err != nil {
			return
		}
		var outer struct{ Withdrawals []stdjson.RawMessage }
		if err := stdjson.Unmarshal(body, &outer); err != nil || len(outer.Withdrawals) != len(b.Items) {
			t.Fatalf("%d items, against %d, %v", len(b.Items), len(outer.Withdrawals), err)
		}
		for i, got := range b.Items {
			if got.Invalid != nil {
				continue
			}
			var w struct {
				ID, Address string
				Amount      int64
			}
			err := stdjson.Unmarshal(outer.Withdrawals[i], &w)
			if want := NewWithdrawal(bitcoin.Regtest, w.ID, w.Address, bitcoin.Amount(w.Amount)); err != nil || !reflect.DeepEqual(got, want) {
				t.Fatalf("item %d: got %+v, against %+v, %v", i, got, want, err)
			}
		}
	})
}

func BenchmarkParse(b *testing.B) {
	const n = 200
	var text Body
	for i := range n {
		text.Add(fmt.Sprintf("%032x", i), address, 123456)
	}
	body := text.Bytes()
	b.ReportAllocs()
	for b.Loop() {
		if _, err := ParseFor(0, bitcoin.Regtest, [32]byte{}, [64]byte{}, body); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/n, "ns/item")
}
