package main

import (
	"context"
	"testing"

	"quorate/client"
)

func TestAnEarlierSignersEmptyListIsNoAnswer(t *testing.T) {
	for _, c := range []struct {
		first client.Page
		whole bool
	}{{client.Page{}, true}, {client.Page{Next: 1, Results: make([]client.Result, 1)}, true}, {client.Page{Next: 7}, false}} {
		err := checkListsEveryone(t.Context(), func(context.Context, client.Query) (client.Page, error) { return c.first, nil })
		if (err == nil) != c.whole {
			t.Errorf("%+v: %v", c.first, err)
		}
	}
}
