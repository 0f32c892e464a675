package main

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"quorate/internal/base/bitcoin"
	"quorate/internal/chain"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/directory"
	"quorate/internal/identity/keys"
	"quorate/internal/ops/review"
	"quorate/internal/server/host"
)

const charterFile = "charter.toml"

func init() {
	cmd := &cobra.Command{Use: "charter", Short: "Assemble and check a group's charter"}
	cmd.AddCommand(charterCreateCommand(), charterShowCommand(), descriptorsCommand(), revealKeyCommand())
	root.AddCommand(cmd)
}

type charterFlags struct {
	network, policy, out string
	threshold            int
	ledger, ledgerKey    string
	handover             string
	startBlock           string
	confirmations        uint32
	clusterCount         uint32
	clusterVSize         uint32
	name, simulated      string
}

func charterCreateCommand() *cobra.Command {
	var f charterFlags
	cmd := &cobra.Command{
		Use:   "create --network NETWORK --threshold M CARD...",
		Short: "Assemble members' and requesters' cards into a charter",
		Long: `Assemble members' and requesters' cards into a charter.

It needs no secret. The same cards, in any order, give the same fingerprint, so every operator can
repeat it. With --ledger, the coins that the address already holds become the opening pool.
With --handover, the group begins with a closed group's ids and outcomes, and pays none again.
With --start-block, the group pays on Bitcoin nodes, and not on the simulated ledger.
If the members' cards have addresses, it also lists the group in ` + directory.FileName + `, beside the charter.

The members' cards and the threshold make the address, so each treasury needs new cards.`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, files []string) error {
			if exists(f.out) {
				return fmt.Errorf("%s exists, and a charter is never overwritten", f.out)
			}
			estate, err := readEstate(f.handover)
			if err != nil {
				return err
			}
			cards, err := loadCards(files)
			if err != nil {
				return err
			}
			c, err := f.assemble(cards, estate.First)
			if err == nil && (f.startBlock != "" || cmd.Flags().Changed("confirmations") || cmd.Flags().Changed("cluster-count") || cmd.Flags().Changed("cluster-vsize")) {
				c, err = f.addChain(c)
			}
			if err == nil && f.handover != "" {
				c, err = addPredecessor(c, f.handover)
			}
			if err == nil && f.ledger != "" {
				c, err = f.addOpening(cmd.Context(), c)
			}
			if err == nil {
				err = f.checkPredecessor(c)
			}
			var listing *directory.Directory
			if err == nil {
				listing, err = f.list(c, cards)
			}
			if err == nil {
				err = c.Save(f.out)
			}
			if err != nil {
				return err
			}
			printCharter(c)
			for _, line := range estate.Describe() {
				fmt.Fprintln(stdout, line)
			}
			if listing != nil {
				return f.saveListing(listing)
			}
			fmt.Fprintf(stdout, "\nWrote %s. Each operator checks it with 'quorate charter show --key %s',\nand all compare the fingerprint by a channel that they trust.\n", f.out, signerKeyFile)
			return nil
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&f.network, "network", "", "mainnet, testnet, signet or regtest")
	flags.IntVar(&f.threshold, "threshold", 0, "how many signatures a transaction needs")
	flags.StringVar(&f.policy, "policy", "", "`file` with the first policy; mainnet needs one (default: no limits, or that in a handover of several treasuries)")
	flags.StringVar(&f.out, "out", charterFile, "`file` to write")
	flags.StringVar(&f.handover, "handover", "", "succeed the closed group whose handover `file` this is")
	flags.StringVar(&f.ledger, "ledger", "", "import the address's coins from the ledger at this `host:port`")
	flags.StringVar(&f.ledgerKey, "ledger-key", "", "the ledger's public key, in `hex`; needed beyond loopback")
	flags.StringVar(&f.startBlock, "start-block", "", "follow Bitcoin from the block at this `HEIGHT:HASH`")
	flags.Uint32Var(&f.confirmations, "confirmations", charter.DefaultConfirmations, "with --start-block, the `depth` at which a transaction is confirmed")
	flags.Uint32Var(&f.clusterCount, "cluster-count", charter.DefaultClusterCount, "with --start-block, the most unmined `transactions` that may hang together")
	flags.Uint32Var(&f.clusterVSize, "cluster-vsize", charter.DefaultClusterVSize, "and their most `vbytes`")
	flags.StringVar(&f.name, "name", "main", "the group's `name` in the directory")
	flags.StringVar(&f.simulated, "simulated-ledger", "", "the simulated ledger's `host:port`, for the directory (default: that of --ledger)")
	cmd.MarkFlagsMutuallyExclusive("start-block", "ledger")
	cmd.MarkFlagsMutuallyExclusive("start-block", "simulated-ledger")
	refuseFoundingAnew(cmd)
	cobra.CheckErr(errors.Join(cmd.MarkFlagRequired("network"), cmd.MarkFlagRequired("threshold")))
	return cmd
}

func (f charterFlags) assemble(cards []charter.Card, inherited *charter.Policy) (*charter.Charter, error) {
	network, err := bitcoin.ParseNetwork(f.network)
	if err != nil {
		return nil, usageError("--network: %v", err)
	}
	policy := new(charter.Policy)
	if f.policy != "" {
		if policy, err = charter.LoadPolicy(f.policy, network, nil); err != nil {
			return nil, err
		}
	} else if inherited != nil {
		policy = inherited
	} else if network == bitcoin.Mainnet {
		return nil, usageError("a mainnet charter needs --policy, with a file that states max_amount and volume_limit (0 for no limit)")
	}
	return charter.Assemble(network, f.threshold, treasury.Version, *policy, cards)
}

func loadCards(paths []string) (_ []charter.Card, err error) {
	cards := make([]charter.Card, len(paths))
	for i, path := range paths {
		if cards[i], err = charter.LoadCard(path); err != nil {
			return nil, err
		}
	}
	return cards, nil
}

func (f charterFlags) addChain(c *charter.Charter) (_ *charter.Charter, err error) {
	onChain := *c
	if onChain.Chain, err = charter.ParseChain(f.startBlock, f.confirmations); err != nil {
		return nil, usageError("--start-block: %v", err)
	}
	onChain.Chain.ClusterCount, onChain.Chain.ClusterVSize = f.clusterCount, f.clusterVSize
	return charter.New(onChain)
}

func (f charterFlags) addOpening(ctx context.Context, c *charter.Charter) (*charter.Charter, error) {
	pin, err := ledgerKeyFlag(f.ledgerKey)
	if err != nil {
		return nil, err
	}
	node := chain.Open(directory.Endpoint{Address: f.ledger, Key: pin})
	defer node.Close()
	view := node.Watch(c.Wallet().Script())
	head, err := view.Head(ctx)
	if err != nil {
		return nil, err
	}
	if head == 0 {
		return nil, fmt.Errorf("the ledger has no coins at %s; leave out --ledger to begin with an empty pool", c.Address())
	}
	show, finish := newProgress("reading coins", -1)
	defer finish()
	var read int64
	opened := *c
	opened.Opening.Position = head
	opened.Opening.Digest, err = treasury.Digest(func(each func([]bitcoin.Coin) error) error {
		return view.Coins(ctx, head, func(coins []bitcoin.Coin) error {
			read += int64(len(coins))
			show(read)
			return each(coins)
		})
	})
	if err != nil {
		return nil, err
	}
	if c, err = charter.New(opened); err != nil {
		return c, err
	}
	return c, host.CheckUnused(ctx, node, c)
}

func charterShowCommand() *cobra.Command {
	var keyFile string
	var lock keys.Lock
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "show [FILE]",
		Short: "Show a charter's fingerprint, address, descriptor and what the group tolerates",
		Args:  cobra.MaximumNArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			c, err := charter.Load(append(args, charterFile)[0])
			if err != nil {
				return err
			}
			you := ""
			if keyFile != "" {
				if you, err = describeSeat(c, directory.ErasFile(append(args, charterFile)[0]), keyFile, &lock); err != nil {
					return err
				}
			}
			if asJSON {
				return printJSON(map[string]any{
					"fingerprint": fingerprint(c), "address": c.Address(), "descriptor": c.Wallet().Descriptor(), "network": c.Network,
					"threshold": c.Threshold, "size": c.Size(), "quorum": c.Quorum(), "liars": c.Liars(), "absentees": c.Absentees(),
					"plan_version": c.PlanVersion, "audience": c.Audience(),
				})
			}
			printCharter(c)
			noteLaterWallet(append(args, charterFile)[0])
			if you != "" {
				fmt.Fprintf(stdout, "\n%s\n", you)
			}
			return nil
		},
	}
	cmd.Flags().StringVar(&keyFile, "key", "", "also check that the operator's keys in this `file` are in the charter")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	passphraseFlag(cmd, &lock)
	return cmd
}

// describeSeat opens an operator's keys, and says whose they are. It fails unless they are a founder's, a present member's or a newcomer's.
func describeSeat(c *charter.Charter, erasFile, keyFile string, lock *keys.Lock) (string, error) {
	secrets, err := keys.Load(keyFile, lock)
	if err != nil {
		return "", err
	}
	if i, ok := secrets.Place(c.Founding()); ok {
		return fmt.Sprintf("Both of your keys are in this charter, as %s.", c.Members[i].Name), nil
	}
	present, err := directory.LoadCommittee(c, erasFile)
	if err != nil {
		return "", err
	} else if i, ok := secrets.Place(present); ok {
		return fmt.Sprintf("Your keys have taken a seat since the founding, as %s.", present.Card(i).Name), nil
	}
	if secrets.For == c.Fingerprint() && !present.Retired(secrets.Member("").Identity) {
		return "Your keys were made to join this group. They have no seat yet, as far as the chain of eras beside the charter tells.", nil
	}
	return "", fmt.Errorf("the charter does not hold both keys of %s: don't accept it, and send no money to its address", keyFile)
}

func fingerprint(c *charter.Charter) string {
	sum := c.Fingerprint()
	return hex.EncodeToString(sum[:])
}

func printCharter(c *charter.Charter) {
	names := make([]string, c.Size())
	for i, m := range c.Members {
		names[i] = m.Name
	}
	opening := "none; every coin arrives as a deposit"
	if c.Opening.Position > 0 {
		opening = fmt.Sprintf("the coins at ledger position %d, with digest %x", c.Opening.Position, c.Opening.Digest)
	}
	fmt.Fprintf(stdout, `fingerprint  %s
address      %s (%s)
audience     %s
descriptor   %s
members      %s
threshold    %d of %d sign each transaction, and %d must agree on it
tolerates    %d down, and %d that lie or run on an old disk
rules        %d can pause; %d can resume or change the policy
plan         begins under version %d
ledger       %s
opening      %s
predecessor  %s
policy       %s
`, fingerprint(c), c.Address(), c.Network, c.Audience(), c.Wallet().Descriptor(), strings.Join(names, ", "), c.Threshold, c.Size(), c.Quorum(),
		c.Absentees(), c.Liars(), c.Needs(charter.Pause), c.Quorum(), c.PlanVersion, c.Chain, opening, describePredecessor(c),
		strings.Join(review.Describe(&c.Policy), "\n             "))
	if c.Absentees() == 0 {
		fmt.Fprintln(stdout, "\nWarning: payments stop whenever any one signer is down.")
	}
	if c.Threshold == 1 {
		fmt.Fprintln(stdout, "\nWarning: any one operator can spend the whole treasury.")
	}
}
