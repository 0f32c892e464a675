package client

import (
	"bytes"
	"context"
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"quorate/internal/server/api/wire"
)

func TestTreasuriesAreListedWhileTheirSumsMove(t *testing.T) {
	moving := func(path string, rank int, line []byte) []byte {
		if path != "treasuries" {
			return line
		}
		said := fmt.Sprintf(`"frozen":%d,"given_up":%[1]d,"has_screened":true,"moves_wait":"fees","balance":`, 100+rank)
		if rank == 0 { // a liar
			said = `"frozen":9999,"due":true,"moves_wait":"false","balance":`
		}
		return bytes.Replace(line, []byte(`"balance":`), []byte(said), 1)
	}
	calmly(t, moving, func(w *world) {
		ctx, cancel := context.WithTimeout(w.Context(), time.Minute)
		defer cancel()
		page, err := w.client.Treasuries(ctx, 0, 0)
		w.must(err)
		got, last := page.Treasuries[0], 100+int64(w.calls("treasuries"))
		if min(got.Frozen, got.GivenUp) <= 100 || max(got.Frozen, got.GivenUp) > last || got.Due || !got.HasScreened || got.MovesWait != "fees" {
			w.Errorf("%+v", got)
		}
	})
}

// A field in the shape that moves without a vote would keep a busy group's list from ever being agreed.
func TestOnlyWhatAVoteChangesIsInATreasurysShape(t *testing.T) {
	byVote := []string{"Treasury", "Requester", "Version", "Paused", "Successors", "Closed", "Addresses", "OperatorApprovals"}
	for field := range reflect.TypeFor[wire.Treasury]().Fields() {
		changed := make([]wire.Treasury, 1)
		switch v := reflect.ValueOf(&changed[0]).Elem().FieldByIndex(field.Index); {
		case v.CanInt():
			v.SetInt(1)
		case v.CanUint():
			v.SetUint(1)
		case v.Kind() == reflect.Bool:
			v.SetBool(true)
		case v.Kind() == reflect.String:
			v.SetString("x")
		default:
			v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		}
		inShape := shapeOf(Treasuries{Treasuries: changed}) != shapeOf(Treasuries{Treasuries: make([]wire.Treasury, 1)})
		if inShape != slices.Contains(byVote, field.Name) {
			t.Errorf("%s is in the shape: %v", field.Name, inShape)
		}
	}
}
