package main

import "testing"

func TestASalvagedGroupWithNoCoinsStaysEndedWithoutItsMarks(t *testing.T) {
	knownScript(t, "unmoved-and-unmarked", "unexpected match for `insufficient_funds`")
}
