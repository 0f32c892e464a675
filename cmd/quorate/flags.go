package main

import (
	"fmt"
	"regexp"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// checksEmpty is the annotation of a flag whose command has its own answer to an empty value.
const checksEmpty = "checks-empty"

var looksLikeAFlag = regexp.MustCompile(`^(?:--[a-z]|-h$)`)

// checkFlags refuses what pflag would quietly take for something else: a second value, which
// replaces the first, and what an unset shell variable leaves. Quoted, that is an empty value, which
// would mean the default. Unquoted, it makes a value of the next flag, even of --dry-run.
func checkFlags(cmd *cobra.Command, args []string) error {
	again := pflag.NewFlagSet("", pflag.ContinueOnError)
	again.AddFlagSet(cmd.Flags())
	given := map[string]string{}
	return again.ParseAll(args, func(flag *pflag.Flag, value string) error {
		_, list := flag.Value.(pflag.SliceValue)
		first, twice := given[flag.Name]
		given[flag.Name] = value
		switch {
		case twice && !list && value != first:
			return fmt.Errorf("--%s takes one value, and has both %q and %q", flag.Name, first, value)
		case value == "" && flag.Annotations[checksEmpty] == nil:
			return fmt.Errorf("--%s has an empty value; give it one, or leave it out", flag.Name)
		case looksLikeAFlag.MatchString(value) && !slices.Contains(args, "--"+flag.Name+"="+value):
			return fmt.Errorf("--%s has no value before %s; if that is its value, write --%[1]s=%[2]s", flag.Name, value)
		}
		return nil
	})
}

// readDecimals makes a command's integer flags read 010 as ten, where pflag reads octal.
func readDecimals(cmd *cobra.Command) {
	cmd.Flags().VisitAll(func(flag *pflag.Flag) {
		if integerType.MatchString(flag.Value.Type()) {
			flag.Value = decimal{flag.Value}
		}
	})
}

type decimal struct{ pflag.Value }

var (
	integerType  = regexp.MustCompile(`^u?int\d*$`)
	leadingZeros = regexp.MustCompile(`^([-+]?)0[0_]*(\d)`)
)

func (d decimal) Set(text string) error {
	return d.Value.Set(leadingZeros.ReplaceAllString(text, "$1$2"))
}
