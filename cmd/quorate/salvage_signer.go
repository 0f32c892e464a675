package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/ledger"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/keys"
	"quorate/internal/ops/succession"
	"quorate/internal/server/config"
	"quorate/internal/server/host"
)

// stoppedSigner is a signer of a group that is being salvaged, and the flags that name it.
type stoppedSigner struct {
	configPath, data, treasury string
	lock                       keys.Lock
	// withoutData lets an operator who has no folder take part. It is off because its check then vouches for no
	// id that the ledger has not paid. Turn it on only if the folder is lost. See journal/salvage.md.
	withoutData   bool
	inherited     string
	treasuries    uint32 // or 0 if the operator has not said
	addresses     []string
	wait          time.Duration
	stuck         bool
	lastWallet    int    // or negative if the operator has not said
	closedWallets int    // likewise
	screened      string // "yes", "no", or empty

	config  *config.Config
	seat    config.Seat
	secrets *keys.Signer
	ranges  []ledger.Range // that the signer had asked the ledger to watch
	known   ledger.Extent  // from those, and all else that the command has read
}

func (f *stoppedSigner) bind(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&f.configPath, "config", "", "the signer's configuration `file`")
	flags.StringVar(&f.data, "data", "", "use this data `folder` instead of the file's")
	flags.StringVar(&f.treasury, "treasury", "", "`name` of the group, if the signer serves several")
	flags.BoolVar(&f.withoutData, "without-data", false, "read no data folder, since it is lost")
	flags.StringVar(&f.inherited, "inherited", "", "with --without-data: the handover `file` that this group was founded with, if any")
	signerLockFlags(cmd, &f.lock)
	flags.Uint32Var(&f.treasuries, "treasuries", 0, "the `count` of treasuries that the group has ever had, if the data folder may have missed some")
	flags.StringSliceVar(&f.addresses, "addresses", nil, "the `counts` of deposit addresses that the data folder may have missed: 500 for treasury 0, 3/500 or all/500")
	flags.IntVar(&f.lastWallet, lastWalletFlag, -1, "the `number` of the last wallet that the group began, if the data folder may have missed one; the first is 0")
	flags.IntVar(&f.closedWallets, closedWalletsFlag, -1, "the `count` of wallets that the group closed, if the data folder may have missed that")
	flags.StringVar(&f.screened, screenedFlag, "", "`yes` or no: whether any treasury had screen_deposits at the end, if the data folder may have missed that")
	flags.DurationVar(&f.wait, "wait", 10*time.Second, "how long the simulated ledger may take to watch all of the group's addresses")
	flags.BoolVar(&f.stuck, "stuck", false, "on Bitcoin, go on beside unconfirmed transactions that blocks pass over; one that is mined after all is a late payment")
	cobra.CheckErr(cmd.MarkFlagRequired("config"))
}

func (f *stoppedSigner) load() (err error) {
	if f.treasuries > charter.MaxTreasuries {
		return usageError("--treasuries: a group has at most %d", charter.MaxTreasuries)
	}
	if f.screened != "" && f.screened != "yes" && f.screened != "no" {
		return usageError("--%s takes yes or no", screenedFlag)
	}
	f.config, f.seat, err = loadSeat(f.configPath, f.data, f.treasury)
	if err == nil && f.stuck && !f.seat.Charter.OnBitcoin() {
		return usageError("--stuck is for a group on Bitcoin")
	}
	return err
}

func (f *stoppedSigner) adviseOnStuck(err error) error {
	if errors.Is(err, succession.ErrUnconfirmed) && f.seat.Charter.OnBitcoin() {
		return fmt.Errorf("%w, or give --stuck if they pay too little to be mined", err)
	}
	return err
}

func (f *stoppedSigner) unlock() (err error) {
	if f.secrets, err = f.config.Unlock(f.seat, f.config.LockOr(&f.lock)); err != nil {
		return err
	}
	if last, _ := f.secrets.LastSeat(f.seat.Committee()); last == nil {
		return errors.New("these keys have never had a seat; if they are a newcomer's that has, put the group's charter.eras beside the charter")
	}
	return nil
}

// member returns the seat that the keys have, or had.
func (f *stoppedSigner) member() int {
	_, member := f.secrets.LastSeat(f.seat.Committee())
	return member
}

// checkSeated keeps a former member from writing or checking a handover. It may still sign a move.
func (f *stoppedSigner) checkSeated() error {
	if _, seated := f.secrets.Place(f.seat.Committee()); !seated {
		return errors.New("this identity is retired, and its folder lacks all that the group has decided since; only the last members can salvage and check")
	}
	return nil
}

// readRemains keeps the folder locked during read.
func (f *stoppedSigner) readRemains(read func(treasury.Remains) error) error {
	withRanges := func(disk treasury.Remains) (err error) {
		if f.ranges, err = disk.Ranges(); err != nil {
			return err
		}
		disk.AddTreasuries(f.treasuries)
		return read(disk)
	}
	if f.withoutData {
		return f.readFounding(withRanges)
	}
	folder, err := host.Folder(f.config, f.seat)
	if err != nil {
		return err
	}
	if _, err := os.Stat(folder); errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("%w; check that path, or if the folder is lost and its signer is stopped, give --without-data", err)
	}
	return host.ReadRemains(f.config, f.seat, f.secrets, folder, withRanges)
}

func (f *stoppedSigner) readFounding(read func(treasury.Remains) error) error {
	found := func(inherited io.Reader) error {
		disk, err := treasury.NoRemains(memstore.New().State, f.seat.Charter, inherited)
		if err != nil {
			return fmt.Errorf("--inherited: %w", err)
		}
		return read(disk)
	}
	if f.inherited != "" {
		return readingFile(f.inherited, found)
	} else if f.seat.Charter.IsSuccessor() {
		return errors.New("the group began with its predecessor's ids; give the handover file that it was founded with, as --inherited")
	}
	return found(nil)
}

// openLedgers returns nodes of which the group's own shows all the addresses that the command has heard of.
func (f *stoppedSigner) openLedgers(ctx context.Context, unlisted ...*charter.Charter) (ledgerNodes, error) {
	ranges, err := f.coverStated()
	if err != nil {
		return ledgerNodes{}, err
	}
	nodes, err := ledgersOf(f.config.Directory, f.seat.Treasury, f.seat.Bitcoin, unlisted...)
	if err != nil {
		return nodes, err
	}
	if err = nodes.search(ctx, f.seat.Charter.Address(), f.known); err == nil {
		err = f.vouch(ctx, nodes.own, ranges)
	}
	if err != nil {
		nodes.close()
	}
	return nodes, err
}

// coverStated completes f.known, and returns the list of ranges that the ledger must have. That is the group's own,
// unless --addresses goes beyond it.
func (f *stoppedSigner) coverStated() ([]ledger.Range, error) {
	var own ledger.Extent
	for _, r := range f.ranges {
		own.Cover(r.Treasury, r.Addresses)
		f.known.Cover(r.Treasury, r.Addresses)
	}
	f.known.Cover(max(f.treasuries, 1)-1, 0)
	beyond := false
	for _, value := range f.addresses {
		n, text, err := cutTreasury(value)
		count, badCount := strconv.ParseUint(text, 10, 32)
		if err != nil || badCount != nil || count > charter.MaxAddresses {
			return nil, usageError("--addresses takes counts of up to %d, such as 500, 3/500 or all/500, and not %q", charter.MaxAddresses, value)
		}
		first, last := n, n
		if n == request.All {
			first, last = 0, uint32(len(f.known)-1)
		}
		for n := first; n <= last; n++ {
			f.known.Cover(n, uint32(count))
			beyond = beyond || count > 0 && !own.Covers(n, uint32(count))
		}
	}
	if beyond {
		return f.known.Ranges(), nil
	}
	return f.ranges, nil
}

// vouch returns once the simulated ledger watches these ranges. A node that was restored, or was down during a vote, may
// lack some, and would leave their coins out of every list and total. It takes a range while enough members ask at once.
func (f *stoppedSigner) vouch(ctx context.Context, node ledger.Node, ranges []ledger.Range) error {
	c := f.seat.Charter
	l, vouching := node.Watch(c.Wallet().Script()).(interface {
		ledger.Ledger
		ledger.Vouching
		ledger.Paced
	})
	if !vouching {
		return nil
	}
	present := f.seat.Committee().Wallet()
	ranges, err := withWallets(ctx, node, ranges, present)
	if err != nil || len(ranges) == 0 {
		return err
	}
	key, _ := f.secrets.FirstKey(c)
	l.VouchAs(ledger.Member{
		Witness: c.Wallet().WitnessScript(), ChainCode: c.ChainCode(), Key: key,
		Era: f.seat.Committee().Era(), Identities: f.seat.Committee().Identities(), Identity: f.secrets.Identity,
		Later: f.secrets.LaterKeys(f.seat.Committee()), Wallets: present.Number(), Open: f.seat.Committee().Open(),
	})
	l.Ordered(0, func(from int) []ledger.Range { return ranges[from:] })
	waiting, cancel := context.WithTimeout(ctx, f.wait)
	defer cancel()
	_, err = l.Settle(waiting)
	if err != nil && errors.Is(waiting.Err(), context.DeadlineExceeded) {
		return fmt.Errorf("the ledger has not shown that it watches all of the group's addresses, so their coins could be left behind. "+
			"It takes them from %d operators at once: have so many run this command together, with --wait 10m. "+
			"If their folders differ, all give the same --treasuries, and --addresses all/N with more than any policy had", c.WeakQuorum())
	}
	return err
}

// withWallets adds the wallets that neither the ranges nor the simulated ledger have, as when both are from before a change.
func withWallets(ctx context.Context, node ledger.Node, ranges []ledger.Range, present *bitcoin.Wallet) ([]ledger.Range, error) {
	totals, err := node.Totals(ctx, present.At(0).Script())
	for n, witness := range ledger.LaterWallets(present) {
		if n >= totals.Wallets && !slices.ContainsFunc(ranges, func(r ledger.Range) bool { return r.Wallet == witness }) {
			ranges = append(slices.Clip(ranges), ledger.Range{Wallet: witness})
		}
	}
	return ranges, err
}

func (f *stoppedSigner) end() error {
	marks, err := host.End(f.config, f.seat)
	if err == nil {
		fmt.Fprintf(stdout, "ended     the old signer, for good: keep %s\n", strings.Join(marks, " and "))
	}
	return err
}

// cutTreasury takes "3/" or "all/" off the start of a flag's value. With neither, the treasury is 0.
func cutTreasury(value string) (n uint32, rest string, err error) {
	number, rest, found := strings.Cut(value, "/")
	if !found {
		return 0, value, nil
	}
	n, ok := request.ParseTreasury(number)
	if !ok || n >= charter.MaxTreasuries && n != request.All {
		return 0, "", fmt.Errorf("%q is not the number of a treasury", number)
	}
	return n, rest, nil
}
