package main

import (
	"errors"
	"strconv"

	"github.com/spf13/pflag"

	"quorate/internal/ops/fleet"
)

// declareVectorSigning adds the flag that sets a fleet.Plan's VectorSigning.
func declareVectorSigning(s *pflag.FlagSet, operators *int) {
	s.Func("vector-signing", "turn vector signing on, for all operators or for the first `N`", func(value string) (err error) {
		if value == "all" {
			*operators = fleet.AllOperators
		} else if *operators, err = strconv.Atoi(value); err != nil || *operators < 0 {
			return errors.New(`want a number of operators, or "all"`)
		}
		return nil
	})
	s.Lookup("vector-signing").NoOptDefVal = "all"
}
