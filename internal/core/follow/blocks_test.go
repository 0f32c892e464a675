package follow

import (
	"testing"

	"quorate/internal/core/plan"
	"quorate/internal/core/treasury"
)

type planThatHeard struct {
	Plan
	upTo uint64
}

func (p planThatHeard) HeardOfBlocks(tip uint64) bool { return tip <= p.upTo }
func (planThatHeard) Status() *plan.Status            { return new(plan.Status) }

func TestLostNewsOfBlocksIsRepeatedOnlyWhileThePlanLacksIt(t *testing.T) {
	for heard, repeats := range map[uint64]bool{8: true, 9: false} {
		f := New(Config{Plan: planThatHeard{upTo: heard}})
		f.blocks = &treasury.Blocks{Tip: 9, Searched: true}
		if f.RepeatNews(f.TakeNews(new(treasury.Payload))); f.HasNews() != repeats {
			t.Errorf("with the plan at height %d, it has news: %v", heard, f.HasNews())
		}
	}
}
