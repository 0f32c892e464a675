package client

import (
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"quorate/internal/server/api/wire"
)

// A proved result rests on one signer's answer, so every field that it keeps must be under the receipt.
func TestAProvedResultKeepsOnlyWhatItsReceiptCovers(t *testing.T) {
	covered := []string{"ID", "Status", "Treasury", "Address", "Amount", "TxID", "Vout", "Requester", "Number"}
	var told Result
	for field, v := range reflect.ValueOf(&told).Elem().Fields() {
		switch {
		case field.Type == reflect.TypeFor[time.Time]():
			v.Set(reflect.ValueOf(time.Now()))
		case v.Kind() == reflect.Bool:
			v.SetBool(field.Name != "Retry") // a hint, which nothing could bear out
		case v.Kind() == reflect.String:
			v.SetString("x")
		case v.CanInt():
			v.SetInt(1)
		case v.CanUint():
			v.SetUint(1)
		}
	}
	for _, told.Status = range []Status{Pending, Received, Confirmed} {
		said := testimony{words: []word{wordOf(&told)}, covered: make([]bool, 1)}
		said.cover([]int{0}, nil, func(ref) string { return told.Requester }, true)
		for field, v := range reflect.ValueOf(said.words[0].result()).Fields() {
			if !v.IsZero() && !slices.Contains(covered, field.Name) {
				t.Errorf("a result that is %v keeps one signer's %s", told.Status, field.Name)
			}
		}
	}
}

func TestAdoptedTakesEnoughSigners(t *testing.T) {
	for _, truth := range []bool{false, true} {
		var b ballot
		for signer := range 5 {
			b.add(signer, new(wordOf(&Result{ID: "a", Status: Confirmed, Adopted: truth == (signer >= 2)})))
			if w, ok := b.believed(countsOf(3, 5)); ok && w.result().Adopted != truth || !ok && signer == 4 {
				t.Errorf("after %d signers, believed %+v: %v", signer+1, w, ok)
			}
		}
	}
}

func TestOnlyCommasOutsideStringsAreValues(t *testing.T) {
	commas := strings.Repeat(",", wire.MaxValues+1)
	for text, want := range map[string]bool{`"`: false, `"\"`: false, `""`: true, `"\\"`: true, `"\""`: true} {
		if hasTooManyValues([]byte(text+commas)) != want {
			t.Errorf("commas after %s count: %v", text, !want)
		}
	}
}
