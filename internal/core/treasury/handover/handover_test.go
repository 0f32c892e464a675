package handover

import (
	"bytes"
	"errors"
	"math"
	"testing"

	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
)

// A salvage hands over what a wallet paid by hand, in a transaction of any size.
func TestAVoutIsRefusedOrReadBack(t *testing.T) {
	for vout, fits := range map[uint32]bool{0: true, charter.MaxShare: true, math.MaxUint16: true, math.MaxUint16 + 1: false} {
		var file bytes.Buffer
		out := NewWriter(&file, Header{Requests: 1})
		added := out.Add(&request.Record{Number: 1, Status: request.Confirmed, Vout: vout})
		if _, err := out.Close(); (errors.Join(added, err) == nil) != fits {
			t.Errorf("writing vout %d: %v", vout, err)
		} else if fits {
			if got, err := firstVout(&file); err != nil || got != vout {
				t.Errorf("vout %d is read as %d: %v", vout, got, err)
			}
		}
	}
}

func firstVout(file *bytes.Buffer) (vout uint32, err error) {
	in, err := NewReader(file)
	if err == nil {
		_, err = in.Each(func(r *request.Record) error { vout = r.Vout; return nil })
	}
	return vout, err
}
