// Package truth turns a yes or no into a metric's value.
package truth

// Value returns 1 or 0.
func Value(b bool) float64 {
	if b {
		return 1
	}
	return 0
}
