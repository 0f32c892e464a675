// Package invariant stops the program when its own logic is wrong. Bad input is refused instead, and must never get here.
package invariant

// Assert panics unless the rule holds.
func Assert(holds bool, rule string) {
	if !holds {
		panic("broken invariant: " + rule)
	}
}
