package main

import (
	"errors"
	"fmt"
	"log/slog"
	"os"

	"github.com/spf13/cobra"

	"quorate/internal/base/store"
	"quorate/internal/server/config"
	"quorate/internal/server/host"
)

func init() {
	var file, data, only, handover, earlier, earlierData string
	var otherEnded bool
	cmd := &cobra.Command{
		Use:   "init --config FILE",
		Short: "Prepare a signer's data folder for a NEW group",
		Long: `Prepare a signer's data folder for a NEW group, importing the charter's opening coins,
and its predecessor's ids from the --handover file.
Every operator runs it once, before the group's first start. It refuses a folder that has
held a history, and waits until the ledger has shown that the treasury has spent nothing. It also refuses
an address that another charter holds.

NEVER run it to replace a lost or damaged disk. Just start the signer on the empty folder, and it
recovers from its peers. After init it would instead vouch to them that nothing has ever happened.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if earlier+earlierData != "" && !otherEnded {
				return usageError("--earlier-charter and --earlier-data need --other-group-ended")
			}
			c, seat, err := loadSeat(file, data, only)
			if err != nil {
				return err
			}
			seat.Handover, seat.OtherGroupEnded, seat.EarlierCharter, seat.EarlierData = handover, otherEnded, earlier, earlierData
			err = host.Found(cmd.Context(), c, seat, slog.New(slog.NewTextHandler(os.Stderr, nil)))
			if errors.Is(err, store.ErrLocked) {
				return fmt.Errorf("%w; if the group is new and has never been ready, stop that signer and run init again", err)
			} else if errors.Is(err, host.ErrFounded) {
				return fmt.Errorf("%w; just start the signer", err)
			} else if err != nil {
				return adviseOnAddress(err)
			}
			folder, err := host.Folder(c, seat)
			if err != nil {
				return err
			}
			fmt.Fprintf(stdout, "Founded %s in %s, with the charter %s.\nNext: quorate signer --config %s\n", seat.Name, folder, fingerprint(seat.Charter), file)
			return nil
		},
	}
	cmd.Flags().StringVar(&file, "config", "", "the signer's configuration `file`")
	cmd.Flags().StringVar(&data, "data", "", "use this data `folder` instead of the file's")
	cmd.Flags().StringVar(&only, "treasury", "", "`name` of the new group, if the signer serves several")
	cmd.Flags().StringVar(&handover, "handover", "", "the predecessor's handover `file`, if the charter names one")
	otherEndedFlag(cmd, &otherEnded)
	cmd.Flags().StringVar(&earlier, "earlier-charter", "", "on Bitcoin, the ended group's charter `file`, to search its deposit addresses for coins")
	cmd.Flags().StringVar(&earlierData, "earlier-data", "", "on Bitcoin, the ended group's data `folder`, renamed and not copied, which shows what addresses it had")
	cobra.CheckErr(cmd.MarkFlagRequired("config"))
	root.AddCommand(cmd)
}

// loadSeat is [chooseSeat] for a configuration that has yet to be read.
func loadSeat(file, data, name string) (*config.Config, config.Seat, error) {
	c, err := config.Load(file, data)
	if err != nil {
		return nil, config.Seat{}, err
	}
	seat, err := chooseSeat(c, file, name)
	return c, seat, err
}

// chooseSeat returns the group that --treasury names in a signer's configuration, or its only one.
func chooseSeat(c *config.Config, file, name string) (config.Seat, error) {
	if name == "" && len(c.Seats) > 1 {
		return config.Seat{}, usageError("%s has %d groups: name one with --treasury", file, len(c.Seats))
	}
	for _, seat := range c.Seats {
		if name == "" || seat.Name == name {
			return seat, nil
		}
	}
	return config.Seat{}, usageError("%s has no group for the treasury %q", file, name)
}

func otherEndedFlag(cmd *cobra.Command, ended *bool) {
	cmd.Flags().BoolVar(ended, "other-group-ended", false, "whatever group or wallet has used this address before is stopped FOR GOOD; a live group would halt")
}

// adviseOnAddress is for the commands that have [otherEndedFlag].
func adviseOnAddress(err error) error {
	if errors.Is(err, host.ErrAddressTaken) {
		return fmt.Errorf("%w. Give --other-group-ended only if whatever used this address is stopped for good, and its ids won't be sent again", err)
	}
	return err
}
