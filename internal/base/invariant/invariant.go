// Package invariant stops work whose own logic is wrong. Bad input is refused instead, and must never get here.
package invariant

import (
	"fmt"
	"runtime/debug"
)

// Assert panics unless the rule holds.
func Assert(holds bool, rule string) {
	if !holds {
		panic("broken invariant: " + rule)
	}
}

// Panic is what [Contain] has caught.
type Panic struct {
	Value any
	Stack string
}

func (p *Panic) Error() string { return fmt.Sprint("panic: ", p.Value) }

// Contain returns the error of work, or a [*Panic]. After a panic, nothing that work was changing may be used or stored.
func Contain(work func() error) (err error) {
	defer func() {
		if value := recover(); value != nil {
			err = &Panic{value, string(debug.Stack())}
		}
	}()
	return work()
}
