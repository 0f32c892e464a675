// Package largest checks that whatever the signers accept, every client can read. It makes a charter, events and pages with
// every field set and at its largest, in the largest group, and has the Go client and the gateway read them. The Python
// client's tests read the same from a file, which TestThePythonClientHasTheSameCases keeps current.
//
// The fields are found by reflection, so a new one fails here until each client handles it.
package largest

import (
	"fmt"
	"math"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/stretchr/testify/require"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
	"quorate/internal/server/api/wire"
)

var (
	longestID     = strings.Repeat(`"`, request.MaxID)
	longestScript = append([]byte{0x60, 40}, make([]byte, 40)...)
	latest        = time.Date(2105, 12, 31, 23, 59, 59, 0, time.UTC)
)

func longName(n int) string { return fmt.Sprintf("n%0*d", charter.MaxName-1, n) }

func address(n int) string {
	return bitcoin.FormatAddress(bitcoin.Regtest, fmt.Appendf([]byte{0, 32}, "%032d", n))
}

// rejections has every operator of the largest group repeat a text for as long as a reason may be.
func rejections(text string) (all []request.Rejection) {
	for i := range charter.MaxSize {
		all = append(all, request.Rejection{By: longName(i), Reason: strings.Repeat(text, request.MaxReason/len(text))})
	}
	return all
}

func onTheWire(all []request.Rejection) (r wire.Rejections) {
	if err := json.Unmarshal(encode(all), &r); err != nil {
		panic(err)
	}
	return r
}

// byName has the values of fields that the largest of their kind doesn't suit.
var byName = map[string]any{
	"ID": longestID, "Requester": longName(0), "Address": address(0), "Script": longestScript,
	"Treasury": uint32(charter.MaxTreasuries - 1), "Coin": strings.Repeat("f", 64) + ":4294967295",
}

// byType is the same for types.
var byType = map[reflect.Type]any{
	reflect.TypeFor[time.Time]():           latest,
	reflect.TypeFor[request.Time]():        request.TimeOf(latest),
	reflect.TypeFor[request.Status]():      request.Confirmed,
	reflect.TypeFor[request.Code]():        request.CodeCancelled,
	reflect.TypeFor[wire.Rejections]():     onTheWire(rejections(`"`)),
	reflect.TypeFor[[]request.Rejection](): rejections(`"`),
}

// full returns a value with every field set, but for those that are named.
func full[T any](without ...string) (v T) {
	fill(reflect.ValueOf(&v).Elem(), "", without)
	return v
}

func fill(v reflect.Value, name string, without []string) {
	for _, left := range without {
		if name == left {
			return
		}
	}
	if given, ok := byName[name]; ok && reflect.TypeOf(given) == v.Type() {
		v.Set(reflect.ValueOf(given))
		return
	}
	if given, ok := byType[v.Type()]; ok {
		v.Set(reflect.ValueOf(given))
		return
	}
	switch {
	case v.CanInt():
		v.SetInt(math.MaxInt64 >> (64 - v.Type().Bits()))
	case v.CanUint():
		v.SetUint(min(uint64(math.MaxUint64)>>(64-v.Type().Bits()), math.MaxInt64))
	case v.Kind() == reflect.Bool:
		v.SetBool(true)
	case v.Kind() == reflect.String:
		v.SetString(strings.Repeat("f", 64)) // a txid, a name or a kind
	case v.Kind() == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(v.Elem(), "", without)
	case v.Kind() == reflect.Array:
		for i := range v.Len() {
			fill(v.Index(i), "", without)
		}
	case v.Kind() == reflect.Struct:
		for i := range v.NumField() {
			fill(v.Field(i), v.Type().Field(i).Name, without)
		}
	default:
		panic(fmt.Sprintf("the field %s is a %v: give its largest value in byName or byType", name, v.Type()))
	}
}

// unset names the exported fields that are zero in all of some values, which have one type.
func unset(path string, values ...reflect.Value) (names []string) {
	var set []reflect.Value
	for _, v := range values {
		if v.IsZero() {
			continue
		}
		if v.Kind() == reflect.Slice {
			v = v.Index(0)
		}
		set = append(set, v)
	}
	if len(set) == 0 {
		return []string{path}
	}
	for i := 0; set[0].Kind() == reflect.Struct && i < set[0].NumField(); i++ {
		var fields []reflect.Value
		for _, v := range set {
			fields = append(fields, v.Field(i))
		}
		if f := set[0].Type().Field(i); f.IsExported() {
			names = append(names, unset(strings.TrimPrefix(path+"."+f.Name, "."), fields...)...)
		}
	}
	return names
}

func unsetIn[T any](all []T) []string {
	var values []reflect.Value
	for _, v := range all {
		values = append(values, reflect.Indirect(reflect.ValueOf(v)))
	}
	return unset("", values...)
}

func encode(v any) []byte {
	text, err := json.Marshal(v, json.Deterministic(true), jsontext.ReorderRawObjects(true))
	if err != nil {
		panic(err)
	}
	return text
}

// requireSame doesn't print megabytes.
func requireSame(t *testing.T, want, got any) {
	t.Helper()
	a, b, at := string(encode(want)), string(encode(got)), 0
	for at < min(len(a), len(b)) && a[at] == b[at] {
		at++
	}
	from := max(0, at-60)
	require.Equal(t, a[from:min(len(a), at+60)], b[from:min(len(b), at+60)], "at byte %d", at)
}
