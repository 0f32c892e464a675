package main

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"quorate/client"
	"quorate/internal/base/openfiles"
	"quorate/internal/chain"
	"quorate/internal/core/ledger"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/directory"
	"quorate/internal/identity/keys"
)

// signerKeyFile is the name that keygen gives to an operator's keys.
const signerKeyFile = "signer.key"

// treasuryFlags are the flags of every command that reads one treasury of a directory.
type treasuryFlags struct {
	dir, directory, treasury string
	node                     string
	json                     bool
	number                   uint32 // of the treasury in its group, once the directory is loaded
}

func (f *treasuryFlags) bind(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&f.dir, "dir", ".", "`folder` with "+directory.FileName+", and the key if one is needed")
	flags.StringVar(&f.directory, "directory", "", "directory `file`, if it is not in the folder")
	flags.StringVar(&f.treasury, "treasury", "", "`name` or address of the group, if the directory lists several; NAME.N for its treasury N")
	flags.StringVar(&f.node, "node", "", "`file` whose [bitcoin] table names your Bitcoin node, if one is needed (default: the folder's signer.toml)")
	flags.BoolVar(&f.json, "json", false, "print JSON")
}

// namesOneTreasury reports whether --treasury has a number, even 0, and so doesn't stand for the whole group.
func (f *treasuryFlags) namesOneTreasury() bool {
	return f.number != 0 && f.number != client.All || strings.HasSuffix(f.treasury, ".0")
}

func (f *treasuryFlags) directoryFile() (string, error) {
	path := cmp.Or(f.directory, filepath.Join(f.dir, directory.FileName))
	if !exists(path) {
		return "", usageError("%s does not exist: name its folder with --dir, or the file with --directory", path)
	}
	return path, nil
}

// load returns the treasury's charter and its signers' addresses.
func (f *treasuryFlags) load() (client.Config, error) {
	path, err := f.directoryFile()
	if err != nil {
		return client.Config{}, err
	}
	config, err := client.Load(path, f.treasury)
	f.number = config.Treasury
	return config, err
}

// loadDirectory returns the directory, and the treasury's part of it.
func (f *treasuryFlags) loadDirectory() (*directory.Directory, *directory.Treasury, error) {
	path, err := f.directoryFile()
	if err != nil {
		return nil, nil, err
	}
	all, err := directory.Load(path)
	if err != nil {
		return nil, nil, err
	}
	t, number, err := all.Resolve(f.treasury)
	f.number = number
	return all, t, err
}

// openLedger returns a client of the treasury's ledger node, and the group's last committee. On Bitcoin it looks at
// no fewer than so many addresses, and says how far it went.
func (f *treasuryFlags) openLedger(ctx context.Context, addresses uint32) (ledger.Node, *charter.Committee, error) {
	_, t, err := f.loadDirectory()
	if err != nil {
		return nil, nil, err
	}
	own, err := f.bitcoinNode(t.Charter)
	if err != nil {
		return nil, nil, err
	}
	node, searched, err := chain.Search(ctx, t, own, chain.Sought{Treasury: f.number, Least: addresses})
	if searched != nil {
		fmt.Fprintf(os.Stderr, "Searched %s. To look further, give --addresses.\n", describeSearch(searched, f.number)+describeWallets(t.Committee()))
	}
	return node, t.Committee(), classify(err)
}

func describeWallets(members *charter.Committee) string {
	if last := members.Wallet().Number(); last > 0 {
		return fmt.Sprintf(", in wallets 0 to %d", last)
	}
	return ""
}

func describeSearch(searched ledger.Extent, treasury uint32) string {
	if treasury == client.All {
		return fmt.Sprintf("treasuries 0 to %d, each at least up to address %d", len(searched)-1, slices.Min(searched))
	}
	return fmt.Sprintf("treasury %d up to address %d", treasury, searched[treasury])
}

// clientFlags are the flags of every command that talks to a running group.
type clientFlags struct {
	treasuryFlags
	key      string
	lock     keys.Lock
	timeout  time.Duration
	receipts bool
	rollCall int

	neighbours map[string]sweeps // by address: see [vote.readNeighbour]
}

// session is a connection to one treasury, under one key.
type session struct {
	*client.Client
	*clientFlags
	config client.Config
	whose  string // see [session.forEveryone]

	hasSpareKey bool // see [clientFlags.withKey]
}

// withSession gives cmd the client flags, and runs work once connected. Without --key it uses the
// first of keyFiles that is in the folder.
func withSession(cmd *cobra.Command, keyFiles []string, work func(ctx context.Context, s session, args []string) error) *cobra.Command {
	f := new(clientFlags)
	f.bind(cmd)
	flags := cmd.Flags()
	flags.StringVar(&f.key, "key", "", "key `file`, if it is not "+strings.Join(keyFiles, " or ")+" in the folder")
	f.bindTimeout(cmd)
	f.bindRollCall(cmd)
	passphraseFlag(cmd, &f.lock)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if f.timeout <= 0 {
			return usageError("--timeout must be positive")
		}
		f.receipts, _ = flags.GetBool(receiptFlag) // most commands don't offer it
		f.json = f.json || f.receipts
		return f.withKey(keyFiles, func(s session) error {
			s.findSeat(cmd.Context())
			return s.explainUnknownKey(work(untilHangup(cmd.Context()), s, args), slices.Equal(keyFiles, asOperator))
		})
	}
	return cmd
}

// withKey runs work in a session. A command that only reads goes on to the folder's next key if the signers don't know one,
// as a new reader's or requester's before the vote for it.
func (f *clientFlags) withKey(keyFiles []string, work func(session) error) error {
	var spare []string
	if f.key == "" && slices.Equal(keyFiles, asReader) {
		spare = slices.DeleteFunc(slices.Clone(keyFiles), func(name string) bool { return !exists(filepath.Join(f.dir, name)) })
		spare = spare[min(1, len(spare)):]
	}
	for {
		s, err := f.connect(keyFiles)
		if err != nil {
			return err
		}
		s.hasSpareKey = len(spare) > 0
		err = work(s)
		s.Close()
		if !s.hasSpareKey || !isUnknownKey(err) {
			return err
		}
		next := filepath.Join(f.dir, spare[0])
		fmt.Fprintf(os.Stderr, "The signers don't know the key in %s, so this uses %s.\n", f.key, next)
		f.key, spare = next, spare[1:]
	}
}

func isUnknownKey(err error) bool {
	no, answered := errors.AsType[*client.Error](err)
	return answered && no.Code == client.CodeUnknownRequester
}

// explainUnknownKey adds what the chain of eras says of a key that the signers don't know.
func (s session) explainUnknownKey(err error, needsSeat bool) error {
	switch {
	case !isUnknownKey(err):
		return err
	case s.Committee().Retired(s.PublicKey()):
		return fmt.Errorf("%w. A change of members has retired the identity in %s; name the present key file with --key", err, s.key)
	case needsSeat:
		return fmt.Errorf("%w. The key in %s has no seat in the group; a newcomer's counts only once the vote for it has taken effect", err, s.key)
	}
	return fmt.Errorf("%w. That is the key in %s", err, s.key)
}

func (f *clientFlags) bindRollCall(cmd *cobra.Command) { rollCallFlag(cmd, &f.rollCall) }

// findSeat brings the members up to date if an operator's key file has the key of none, as a newcomer's has in a folder
// without the latest chain of eras. Several commands choose what to do by that before they call the group.
func (s session) findSeat(ctx context.Context) {
	if _, seated := s.Committee().Member(s.PublicKey()); !seated && slices.Contains(asOperator, filepath.Base(s.key)) {
		ctx, cancel := context.WithTimeout(ctx, s.timeout)
		defer cancel()
		s.Refresh(ctx)
	}
}

func (f *clientFlags) bindTimeout(cmd *cobra.Command) {
	cmd.Flags().DurationVar(&f.timeout, "timeout", time.Minute, "give up after this long without progress")
}

// Which key a command looks for. All kinds may read.
var (
	asRequester = []string{directory.RequesterFile}
	asOperator  = []string{voterKeyFile, signerKeyFile}
	asReader    = []string{directory.RequesterFile, readerKeyFile, voterKeyFile, signerKeyFile}
	asAuditor   = []string{voterKeyFile, signerKeyFile, readerKeyFile, directory.RequesterFile}
)

func (f *clientFlags) connect(keyFiles []string, edits ...func(*client.Config)) (session, error) {
	config, err := f.load()
	if err != nil {
		return session{}, err
	}
	config.KeepReceipts, config.MaxReads = f.receipts, openfiles.ReadsPerSigner(openfiles.Limit(), config.Charter.Size())
	if f.key == "" {
		found := slices.IndexFunc(keyFiles, func(name string) bool { return exists(filepath.Join(f.dir, name)) })
		if found < 0 {
			return session{}, usageError("%s does not exist: name a key with --key", filepath.Join(f.dir, usualKey(keyFiles)))
		}
		f.key = filepath.Join(f.dir, keyFiles[found])
	}
	if config.Key, err = keys.LoadKey(f.key, &f.lock); err != nil {
		return session{}, err
	}
	config.MilestoneFile, config.RollCall = milestoneFile(f.key, config), f.rollCall
	for _, edit := range edits {
		edit(&config)
	}
	c, err := client.New(config)
	return session{Client: c, clientFlags: f, config: config}, err
}

// milestoneFile goes by the signers' addresses too, or a rehearsal elsewhere with the same charter would halt the live group.
// A change of members may therefore begin another file, which loses nothing: signers ignore an earlier committee's milestone.
func milestoneFile(key string, config client.Config) string {
	place := sha256.Sum256(fmt.Append(nil, config.Charter.Fingerprint(), config.URLs))
	return fmt.Sprintf("%s.MILESTONE-%x", key, place[:8])
}

// usualKey returns the one to name if none is there. A voter's key is only a copy of another.
func usualKey(keyFiles []string) string {
	if keyFiles[0] == voterKeyFile {
		return signerKeyFile
	}
	return keyFiles[0]
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return !errors.Is(err, os.ErrNotExist)
}

// patient returns a context that ends when --timeout passes with no call of alive.
func (s session) patient(parent context.Context) (ctx context.Context, alive, stop func()) {
	ctx, timer, stop := s.timed(parent)
	return ctx, func() { timer.Reset(s.timeout) }, stop
}

// timed returns a context that its timer ends.
func (s session) timed(parent context.Context) (ctx context.Context, timer *time.Timer, stop func()) {
	ctx, cancel := context.WithCancelCause(parent)
	timer = time.AfterFunc(s.timeout, func() { cancel(fmt.Errorf("no progress in %v: %w", s.timeout, context.DeadlineExceeded)) })
	return ctx, timer, func() { timer.Stop(); cancel(nil) }
}

// ask makes one call within --timeout. An error that is not a definite no becomes exitUnknown.
func ask[T any](ctx context.Context, s session, call func(context.Context) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, s.timeout)
	defer cancel()
	answer, err := call(ctx)
	return answer, classify(err)
}

func classify(err error) error {
	no, answered := errors.AsType[*client.Error](err)
	noLedger := errors.Is(err, ledger.ErrNoAnswer) || errors.Is(err, ledger.ErrBehind)
	if answered && !no.Final() || noLedger || errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled) {
		return exitError{err, exitUnknown}
	}
	return err
}

// member returns the index of the member that a flag names.
func (s session) member(name string) (int, error) {
	i := slices.IndexFunc(s.Committee().Members(), func(m charter.Member) bool { return m.Name == name })
	if i < 0 {
		return 0, usageError("the charter has no member named %q", name)
	}
	return i, nil
}
