package signer

import (
	"testing"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/cosign"
)

func TestOnlySmallJobsOfOneUrgencyAreJoined(t *testing.T) {
	job := func(inputs int, urgent bool) *cosign.Job {
		return &cosign.Job{Urgent: urgent, Items: []cosign.Item{{Template: &bitcoin.Template{Inputs: make([]bitcoin.Coin, inputs)}}}}
	}
	jobs := []*cosign.Job{job(2, true), job(3, true), job(4, true), job(1, false)}
	for inputs, want := range map[int]int{0: 1, 4: 1, 5: 2, 9: 3, 100: 3} {
		if got := joinable(jobs, inputs); got != want {
			t.Errorf("%d jobs were joined within %d inputs, not %d", got, inputs, want)
		}
	}
}
