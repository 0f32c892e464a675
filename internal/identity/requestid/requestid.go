// Package requestid says what a request's id may be. Withdrawals and operators' votes both name ids.
package requestid

import "fmt"

// Max is the most characters in an id.
const Max = 128

// Check accepts 1 to [Max] printable ASCII characters. An id is taken exactly: case and spaces count.
func Check(id string) error {
	for i := range len(id) {
		if id[i]-' ' > '~'-' ' {
			return fmt.Errorf("character %d of the id is not printable ASCII", i+1)
		}
	}
	if id == "" || len(id) > Max {
		return fmt.Errorf("the id has %d characters, and must have 1 to %d", len(id), Max)
	}
	return nil
}
