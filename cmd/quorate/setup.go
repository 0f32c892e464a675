package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"quorate/internal/base/durable"
	"quorate/internal/identity/directory"
	"quorate/internal/identity/keys"
	"quorate/internal/identity/tlsid"
	"quorate/internal/server/config"
	"quorate/internal/server/host"
)

const signerConfigFile = "signer.toml"

type setupFlags struct {
	treasuryFlags
	fingerprint, handover string
	rejoin                bool
	lock                  keys.Lock
	file                  config.File
}

func init() {
	var f setupFlags
	cmd := &cobra.Command{
		Use:   "setup --fingerprint HEX",
		Short: "Check a charter, write " + signerConfigFile + ", and prepare the signer's folders",
		Long: `Check a charter, write ` + signerConfigFile + `, and prepare the signer's folders.

Run it in a folder with your ` + signerKeyFile + `, the charter and ` + directory.FileName + `. It fails unless the charter has both of your keys,
and the fingerprint that the other operators have too. It does the work of 'config check', 'backup init' and 'init'.
It writes ` + signerConfigFile + ` last, so after an error, mend the cause and run it again.

If the group has run before, as when you replace a lost host, give --rejoin. The signer then recovers from its peers.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return f.run(cmd.Context()) },
	}
	flags, c := cmd.Flags(), &f.file
	flags.StringVar(&f.dir, "dir", ".", "`folder` with the key, the charter and the directory")
	flags.StringVar(&f.treasury, "treasury", "", "`name` of the group, if the directory has several")
	flags.StringVar(&f.fingerprint, "fingerprint", "", "the charter's fingerprint in `hex`, from a channel that you trust")
	flags.StringVar(&f.handover, "handover", "", "the predecessor's handover `file`, if the charter names one")
	flags.BoolVar(&f.rejoin, "rejoin", false, "the group has run before, so found nothing")
	flags.StringVar(&c.Data, "data", "", "the data `folder` (default: data, in --dir)")
	flags.StringVar(&c.Peer.Listen, "peer-listen", "", "`address` to listen at for peers (default: your port in the directory)")
	flags.StringVar(&c.API.Listen, "api-listen", "", "`address` to listen at for clients (default: your port in the directory)")
	flags.StringVar(&c.Admin.Listen, "admin-listen", "", "`address` for metrics and the status page")
	flags.StringVar(&c.Admin.TokenFile, "admin-token-file", "", "`file` with that port's token; needed beyond loopback")
	flags.StringVar(&c.Backup, "backup", "", "the backup's `place`: a folder on another disk, or s3://BUCKET/PREFIX; needed off regtest")
	flags.StringVar(&c.BackupEndpoint, "backup-endpoint", "", "the bucket's `URL`")
	flags.StringVar(&c.BackupRegion, "backup-region", "", "the bucket's `region`")
	flags.StringVar(&c.BackupCredentialsFile, "backup-credentials-file", "", "`file` with the bucket's key")
	flags.BoolVar(&c.BackupUseRole, "backup-use-role", false, "take the bucket's key from this host's role at AWS")
	flags.StringVar(&c.Bitcoin.URL, "bitcoin-url", "", "your Bitcoin node's `URL`")
	flags.StringVar(&c.Bitcoin.CookieFile, "bitcoin-cookie-file", "", "the node's `file` with USER:PASSWORD")
	flags.StringVar(&c.Bitcoin.User, "bitcoin-user", "", "the node's `user`, in place of a cookie")
	flags.StringVar(&c.Bitcoin.PasswordFile, "bitcoin-password-file", "", "`file` with that user's password")
	flags.StringVar(&c.Bitcoin.Certificate, "bitcoin-certificate", "", "PEM `file` by which to trust the node")
	flags.BoolVar(&c.Bitcoin.Mainnet, "bitcoin-mainnet-though-core-was-never-tried", false, "let the node be on mainnet")
	passphraseFlag(cmd, &f.lock)
	cobra.CheckErr(cmd.MarkFlagRequired("fingerprint"))
	root.AddCommand(cmd)
}

func (f *setupFlags) run(ctx context.Context) error {
	path := filepath.Join(f.dir, signerConfigFile)
	if exists(path) {
		return fmt.Errorf("%s exists, so this signer is set up; edit that file to change a setting", path)
	}
	d, err := directory.Load(filepath.Join(f.dir, directory.FileName))
	if err != nil {
		return err
	}
	group, err := d.Find(f.treasury)
	if err != nil {
		return usageError("%v", err)
	}
	// The error leaves the charter's fingerprint out, or it would be copied from there.
	if !strings.EqualFold(f.fingerprint, fingerprint(group.Charter)) {
		return errors.New("the charter here doesn't have that fingerprint: check that you gave all 64 digits. If so, don't accept it, and send no money to its address")
	}
	own, err := f.ownAddresses(group)
	if err != nil {
		return err
	}
	draft := path + ".new"
	if err := cmp.Or(f.complete(group.Name, own), f.file.Save(draft)); err != nil {
		return err
	}
	defer func() { _ = os.Remove(draft) }()
	printCharter(group.Charter)
	fmt.Fprintln(stdout)
	if err := f.prepare(ctx, draft); err != nil {
		return fmt.Errorf("%w\n%s was not written. Each setting has a flag: see 'quorate setup --help'", err, path)
	}
	if err := cmp.Or(os.Rename(draft, path), durable.SyncName(path)); err != nil {
		return err
	}
	fmt.Fprintf(stdout, "Wrote %s. If the terms above are not those that you agreed on, don't start.\nNext: quorate signer --config %[1]s\n", path)
	return nil
}

// ownAddresses checks the operator's keys against the charter, and returns where the directory has their signer.
func (f *setupFlags) ownAddresses(group *directory.Treasury) (own directory.Signer, _ error) {
	keyFile := filepath.Join(f.dir, signerKeyFile)
	k, err := keys.Load(keyFile, &f.lock)
	if err != nil {
		return own, err
	}
	if seat, ok := k.Place(group.Committee()); ok {
		own = group.Signers[seat]
	} else if k.For != group.Charter.Fingerprint() {
		return own, fmt.Errorf("the group's members don't have both keys of %s: don't accept the charter, and send no money to its address", keyFile)
	}
	f.rejoin = f.rejoin || k.For != [32]byte{} || group.Committee().Era() > 0
	if own.Peer == "" && (f.file.Peer.Listen == "" || f.file.API.Listen == "") {
		return own, usageError("the directory has no addresses for these keys: give --peer-listen and --api-listen")
	}
	return own, nil
}

// complete fills in the settings that have no flag, or whose flag was not given. It makes paths absolute, since those in
// the file start at its own folder.
func (f *setupFlags) complete(group string, own directory.Signer) (err error) {
	c := &f.file
	c.PassphraseFile, c.PassphraseCommand = f.lock.File, f.lock.Command
	paths := []*string{
		&c.Data, &c.PassphraseFile, &c.Admin.TokenFile, &c.BackupCredentialsFile, &c.Bitcoin.CookieFile, &c.Bitcoin.PasswordFile, &c.Bitcoin.Certificate,
	}
	if !strings.Contains(c.Backup, ":/") {
		paths = append(paths, &c.Backup)
	}
	for _, path := range paths {
		if *path == "" {
			continue
		}
		if *path, err = filepath.Abs(*path); err != nil {
			return err
		}
	}
	if info, err := os.Stat(c.PassphraseFile); err == nil && !info.Mode().IsRegular() {
		c.PassphraseFile = "" // a pipe is gone by the next start
	}
	c.Directory, c.Data = directory.FileName, cmp.Or(c.Data, "data")
	c.Groups = []config.Group{{Treasury: group, Keys: signerKeyFile}}
	if own.Peer != "" {
		c.Peer.Listen, c.API.Listen = cmp.Or(c.Peer.Listen, listenFor(own.Peer)), cmp.Or(c.API.Listen, listenFor(directory.HostOf(own.API)))
		c.API.TLS = strings.HasPrefix(own.API, "https:") && tlsid.IsLoopback(c.API.Listen)
	}
	return nil
}

// listenFor returns every interface for an address beyond loopback, which may be that of a NAT.
func listenFor(address string) string {
	if tlsid.IsLoopback(address) {
		return address
	}
	_, port, _ := net.SplitHostPort(address)
	return ":" + port
}

// prepare checks a configuration, and makes its signer's folders.
func (f *setupFlags) prepare(ctx context.Context, file string) error {
	c, seat, err := loadSeat(file, "", "")
	if err != nil {
		return err
	}
	c.UseLock(&f.lock)
	ring, err := c.UnlockAll(seat, &f.lock)
	if err := cmp.Or(err, c.CheckBackup()); err != nil {
		return err
	}
	if c.Backup.Folder != "" {
		if err := makeBackupFolders(c, seat, ring); err != nil {
			return err
		}
	}
	for _, warning := range exposedKey(c) {
		fmt.Fprintln(stdout, "warning:", warning)
	}
	hasRun := f.rejoin
	if !hasRun { // a bucket's outage must not keep a lost host from being replaced
		if err := checkBucket(ctx, c); err != nil {
			return err
		}
		if hasRun, err = underWay(ctx, c, seat); err != nil {
			return err
		}
	}
	if hasRun {
		fmt.Fprintln(stdout, "The group has run before, so nothing was founded. The signer will take the state from its peers.")
		return nil
	}
	seat.Handover = f.handover
	if err := host.Found(ctx, c, seat, slog.New(slog.NewTextHandler(os.Stderr, nil))); !errors.Is(err, host.ErrFounded) {
		return err
	}
	return nil
}

// underWay reports whether more signers than may lie say that the group has a history. A folder that was founded then
// would vouch that it has none. Silence can't count as a sign, since no signer of a new group runs yet. But if one says so, it
// takes a quorum's answers to pass over that.
func underWay(ctx context.Context, c *config.Config, seat config.Seat) (bool, error) {
	s, err := operatorSession(c, seat, c.Lock(), time.Minute)
	if err != nil {
		return false, err
	}
	defer s.Close()
	begun, answered := 0, 0
	for _, r := range eachHealth(ctx, s, healthPatience) {
		if r.told() {
			answered++
		}
		if r.Epoch > 0 {
			begun++
		}
	}
	if begun > 0 && begun < seat.Charter.WeakQuorum() && answered < seat.Charter.Quorum() {
		return false, fmt.Errorf("nothing was founded: %d of the signers say that the group has run before, and too few others answer. "+
			"Ask the other operators, and if it has, give --rejoin", begun)
	}
	return begun >= seat.Charter.WeakQuorum(), nil
}
