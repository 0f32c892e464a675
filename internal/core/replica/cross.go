package replica

import (
	"quorate/internal/core/backup"
	"quorate/internal/core/checkpoint"
	"quorate/internal/core/group"
	"quorate/internal/core/order"
	"quorate/internal/core/plan"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
)

// Cross returns what [backup.Restore] needs for a log that runs across eras. It takes the first era's committee.
func Cross(c *charter.Committee) backup.Cross {
	return NewParser(c).Cross(func(in *group.Parser, pages *checkpoint.Store) (group.Replayer, error) {
		runner, err := plan.Open(pages, in.Committee, nil)
		return replayer{runner}, err
	})
}

// replayer runs the plan with no signer around it.
type replayer struct{ *plan.Runner }

func (r replayer) Apply(e order.Epoch) error {
	var inputs []treasury.Input
	for b := range e.Kept() {
		inputs = append(inputs, inputOf(b, false))
	}
	_, err := r.Runner.Apply(e.Round, inputs)
	return err
}
