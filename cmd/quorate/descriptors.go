package main

import (
	"fmt"
	"os"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"quorate/internal/identity/charter"
	"quorate/internal/identity/directory"
)

func descriptorsCommand() *cobra.Command {
	var span treasurySpan
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "descriptors [FILE]",
		Short: "Print the descriptors that cover all of a treasury's addresses, for another wallet",
		Long: `Print the descriptors that cover all of a treasury's addresses, for another wallet. Those of every wallet that the
group has had are among them, oldest first, as far as the chain of eras beside the charter goes. So run 'quorate members save' first.`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			c, err := loadCommittee(append(args, charterFile)[0])
			if err != nil {
				return err
			}
			descriptors, err := span.descriptors(c)
			for i := 0; i < len(descriptors) && err == nil; i++ {
				if asJSON {
					err = printJSON(descriptors[i])
				} else {
					_, err = fmt.Fprintln(stdout, descriptors[i].Descriptor)
				}
			}
			return err
		},
	}
	span.bind(cmd)
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}

// treasurySpan is the flags that name some of a charter's treasuries, without a directory.
type treasurySpan struct {
	first string
	count uint32
}

func (s *treasurySpan) bind(cmd *cobra.Command) {
	cmd.Flags().StringVar(&s.first, "treasury", "0", "the treasury's `number`, or NAME.N")
	cmd.Flags().Uint32Var(&s.count, "count", 1, "how many treasuries, from that one on")
}

// loadCommittee returns the latest members of a charter, by the chain of eras beside it.
func loadCommittee(file string) (*charter.Committee, error) {
	c, err := charter.Load(file)
	if err != nil {
		return nil, err
	}
	return directory.LoadCommittee(c, directory.ErasFile(file))
}

// noteLaterWallet keeps a charter's address from being taken for the present one.
func noteLaterWallet(charterFile string) {
	c, err := loadCommittee(charterFile)
	if err != nil || c.Wallet().Number() == 0 {
		return
	}
	first := "its old wallet 0"
	if c.Open() > 0 {
		first = "its closed wallet 0, so a payment to it is not credited"
	}
	fmt.Fprintf(stdout, "\nThat address names the group, and is in %s. For wallet %d, see 'quorate address' and 'quorate charter descriptors'.\n", first, c.Wallet().Number())
}

type treasuryDescriptor struct {
	Treasury   uint32 `json:"treasury"`
	Wallet     int    `json:"wallet"`
	Descriptor string `json:"descriptor"`
	Closed     bool   `json:"closed,omitzero"`
}

// descriptors returns those of each wallet in turn.
func (s *treasurySpan) descriptors(c *charter.Committee) (all []treasuryDescriptor, err error) {
	first, err := strconv.ParseUint(s.first[strings.LastIndexByte(s.first, '.')+1:], 10, 32)
	end := first + uint64(s.count)
	switch {
	case err != nil || s.count == 0 || end > charter.MaxTreasuries:
		return nil, usageError("--treasury and --count must name some of the treasuries from 0 to %d", charter.MaxTreasuries-1)
	case c.Deriver() == nil && end > 1:
		return nil, usageError("a group of %d members has only treasury 0", c.Charter.Size())
	}
	if c.Open() > 0 {
		fmt.Fprintf(os.Stderr, "The wallets before %d are closed. Their descriptors serve only to recover coins: give out none of their addresses.\n", c.Open())
	}
	for n, w := range c.Wallets() {
		if first == 0 {
			all = append(all, treasuryDescriptor{0, n, w.Descriptor(), n < c.Open()})
		}
		for treasury := uint32(first); treasury < uint32(end) && w.Deriver() != nil; treasury++ {
			all = append(all, treasuryDescriptor{treasury, n, w.Deriver().Descriptor(c.Charter.Network, treasury), n < c.Open()})
		}
	}
	return all, nil
}
