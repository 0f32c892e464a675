package signer

import "testing"

func TestGroupsTakeTurnsAtThePool(t *testing.T) {
	p, flooded, quiet := newPool(), new(loop), new(loop)
	var ran string
	for _, name := range "abcd" {
		p.add(flooded, func() { ran += string(name) })
	}
	p.next()()
	for _, name := range "XY" {
		p.add(quiet, func() { ran += string(name) })
	}
	for range 5 {
		p.next()()
	}
	if ran != "abXcYd" {
		t.Errorf("the jobs ran as %s", ran)
	}
}
