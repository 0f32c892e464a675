package follow

import (
	"testing"

	"quorate/internal/core/plan"
	"quorate/internal/core/treasury"
)

func TestLostNewsOfBlocksIsRepeatedOnlyWhileThePlanLacksIt(t *testing.T) {
	for heard, repeats := range map[uint64]bool{8: true, 9: false} {
		f := New(Config{Status: func() *plan.Status { return &plan.Status{Unsearched: heard + 1} }})
		f.blocks = &treasury.Blocks{Tip: 9, Searched: true}
		if f.RepeatNews(f.TakeNews(new(treasury.Payload))); f.HasNews() != repeats {
			t.Errorf("with the plan at height %d, it has news: %v", heard, f.HasNews())
		}
	}
}
