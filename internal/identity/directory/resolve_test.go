package directory

import (
	"strings"
	"testing"

	"quorate/internal/identity/charter/chartertest"
)

func TestANameThatMeansTwoTreasuriesMeansNeither(t *testing.T) {
	eu, namesake := &Treasury{Name: "eu", Charter: chartertest.New(2, 3).Charter}, &Treasury{Name: "eu.1", Charter: chartertest.New(3, 4).Charter}
	d := &Directory{Treasuries: []*Treasury{eu, namesake}}
	if got, _, err := d.Resolve("eu.1"); err == nil || !strings.Contains(err.Error(), namesake.Charter.Address()) {
		t.Errorf("got %v, %v", got, err)
	}
	for name, want := range map[string]*Treasury{"eu.2": eu, eu.Charter.Address() + ".1": eu, namesake.Charter.Address(): namesake} {
		if got, _, err := d.Resolve(name); got != want {
			t.Errorf("%s is %v: %v", name, got, err)
		}
	}
	if got, number, err := (&Directory{Treasuries: []*Treasury{namesake}}).Resolve("eu.1"); got != namesake || number != 0 {
		t.Errorf("alone, it is treasury %d of %v: %v", number, got, err)
	}
}
