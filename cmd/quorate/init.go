package main

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"quorate/internal/base/store"
	"quorate/internal/server/config"
	"quorate/internal/server/host"
)

func init() {
	var file, data, only, handover string
	var disowned []byte
	cmd := &cobra.Command{
		Use:   "init --config FILE",
		Short: "Prepare a signer's data folder for a NEW group",
		Long: `Prepare a signer's data folder for a NEW group, importing the charter's opening coins,
and its predecessor's ids from the --handover file.
Every operator runs it once, before the group's first start. It refuses a folder that has
held a history, and waits until the ledger has shown that the treasury has spent nothing. It also refuses
keys that another charter has used. On the simulated ledger, it unlocks the key to sign a note of the charter.

NEVER run it to replace a lost or damaged disk. Just start the signer on the empty folder, and it
recovers from its peers. After init it would instead vouch to them that nothing has ever happened.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			c, seat, err := loadSeat(file, data, only)
			if err != nil {
				return err
			}
			if seat.Committee().Era() > 0 {
				return fmt.Errorf("%s has already changed its members, so it is too late to found it; just start the signer", seat.Name)
			}
			seat.Handover = handover
			copy(seat.Disowned[:], disowned)
			if cmd.Flags().Changed("disown") && len(disowned) != len(seat.Disowned) {
				return usageError("--disown takes a charter's whole fingerprint")
			}
			err = host.Found(cmd.Context(), c, seat, slog.New(slog.NewTextHandler(os.Stderr, nil)))
			if errors.Is(err, store.ErrLocked) {
				return fmt.Errorf("%w; if the group is new and has never been ready, stop that signer and run init again", err)
			} else if errors.Is(err, host.ErrFounded) {
				return fmt.Errorf("%w; just start the signer", err)
			} else if err != nil {
				return err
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
	cmd.Flags().BytesHexVar(&disowned, "disown", nil, "replace the simulated ledger's unsigned note of the charter with this `fingerprint`, which no operator founded")
	refuseFoundingAnew(cmd)
	cobra.CheckErr(cmd.MarkFlagRequired("config"))
	root.AddCommand(cmd)
}

// loadSeat is [chooseSeat] for a configuration that has yet to be read. The seat has the latest members that are known here.
func loadSeat(file, data, name string) (*config.Config, config.Seat, error) {
	c, err := host.LoadForCommand(file, data)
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

// refuseFoundingAnew has a command say what to do in place of the flags with which earlier releases reused keys.
func refuseFoundingAnew(cmd *cobra.Command) {
	cmd.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		if unknown, is := errors.AsType[*pflag.NotExistError](err); is {
			if name := unknown.GetSpecifiedName(); slices.Contains([]string{"other-group-ended", "earlier-charter", "earlier-data"}, name) {
				return usageError("--%s is gone, and a group can no longer be founded anew: %v", name, host.ErrAddressTaken)
			}
		}
		return cmd.Root().FlagErrorFunc()(cmd, err)
	})
}
