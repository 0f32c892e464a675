package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"quorate/internal/base/bitcoin"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/directory"
	"quorate/internal/identity/keys"
	"quorate/internal/ops/members"
)

// walletKeyFile is the name of the file that a leaver hands over.
const walletKeyFile = "wallet.key"

func keygenSignerCommand() *cobra.Command {
	var f newcomerFlags
	cmd := keygenCommand("signer", "Make an operator's keys", signerKeyFile, f.card)
	cmd.Long += `

With --for, the keys are for taking a seat in a running group, or for rotating your identity in it. Give --wallet the
file that the leaver has handed over, or your own present ` + signerKeyFile + `. Without it, the seat signs no payment.`
	flags := cmd.Flags()
	flags.StringVar(&f.charter, "for", "", "the charter `file` of the running group to join")
	flags.StringVar(&f.at.Peer, "peer", "", "the `host:port` at which the other signers reach yours")
	flags.StringVar(&f.at.API, "api", "", "the `URL` at which clients reach it")
	f.wallet.bind(cmd)
	return cmd
}

// walletFlags name a file with the wallet keys that a newcomer takes over.
type walletFlags struct {
	file string
	lock keys.Lock
}

func (f *walletFlags) bind(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.file, "wallet", "", "key `file` with the seat's key of the wallet")
	cmd.Flags().StringVar(&f.lock.File, "wallet-passphrase-file", "", "`file` with the passphrase of --wallet (default: that of the new keys)")
}

func (f *walletFlags) load(own *keys.Lock) ([]bitcoin.PrivateKey, error) {
	if f.file == "" {
		return nil, nil
	}
	return keys.LoadWallets(f.file, f.lockOr(own))
}

func (f *walletFlags) lockOr(own *keys.Lock) *keys.Lock {
	if f.lock.File == "" {
		return own
	}
	return &f.lock
}

type newcomerFlags struct {
	charter string
	at      charter.Hints
	wallet  walletFlags
}

// card is a [cardMaker].
func (f *newcomerFlags) card(name, path string, create bool, lock *keys.Lock) (card charter.Card, _ error) {
	if err := members.CheckHints(f.at); err != nil {
		return card, usageError("--peer and --api: %v", err)
	}
	if f.charter == "" {
		if f.wallet.file != "" {
			return card, usageError("--wallet is for joining a running group: name its charter with --for")
		}
		return signerCard(name, path, f.at, create, lock)
	}
	c, err := charter.Load(f.charter)
	if err != nil {
		return card, err
	}
	k, err := f.keys(c, name, path, create, lock)
	if err != nil {
		return card, err
	}
	if !c.InWallet(k.Wallet.Public()) {
		fmt.Fprintln(os.Stderr, "These keys have no key of the wallet, so the seat will sign no payment. If the leaver can hand its key over, make others with --wallet.")
	}
	return c.Consent(name, f.at, k.Identity, k.Wallet), nil
}

func (f *newcomerFlags) keys(c *charter.Charter, name, path string, create bool, lock *keys.Lock) (*keys.Signer, error) {
	if !create {
		k, err := keys.Load(path, lock)
		if err == nil && (k.For != c.Fingerprint() || f.wallet.file != "") {
			err = errors.New("--from makes another card only for keys that were made --for this charter, and takes no --wallet")
		}
		return k, err
	}
	wallets, err := f.wallet.load(lock)
	if err != nil {
		return nil, err
	}
	k, err := members.NewKeys(c, wallets)
	if err != nil {
		return nil, fmt.Errorf("%s: %w; for a seat that has none, leave --wallet out", f.wallet.file, err)
	}
	if err := f.checkName(c, k.Member(name), lock); err != nil {
		return nil, err
	}
	return k, k.Save(path, lock)
}

// checkName refuses a leaver's name on a card for its wallet key, if that was handed over. The group would take the card
// for a rotation, and not count the key among those that former operators have.
func (f *newcomerFlags) checkName(c *charter.Charter, m charter.Member, lock *keys.Lock) error {
	present, err := directory.LoadCommittee(c, directory.ErasFile(f.charter))
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(present.Members(), func(held charter.Member) bool { return held.Name == m.Name && held.Wallet == m.Wallet }) {
		return nil
	}
	if _, handedOver := keys.Load(f.wallet.file, f.wallet.lockOr(lock)); handedOver != nil {
		return fmt.Errorf("%s is the leaver's name; take another, so that the group counts the leaver's wallet key as exposed. To rotate, give --wallet your own %s", m.Name, signerKeyFile)
	}
	return nil
}

func keygenWalletCommand() *cobra.Command {
	var lock, newLock keys.Lock
	cmd := &cobra.Command{
		Use: "wallet [KEY_FILE...] --new-passphrase-file FILE", Short: "Copy a leaver's wallet keys to a file for its successor",
		Long: `Write ` + walletKeyFile + `, which has the wallet key of each file, or of ` + signerKeyFile + ` in the folder, and no identity.

Give it to the operator who takes your seat, and send its passphrase another way. It is one of the keys that spend the funds.`,
	}
	dir := cmd.Flags().String("dir", ".", "`folder` to write to")
	cmd.Flags().StringVar(&newLock.File, "new-passphrase-file", "", "`file` with a passphrase for the copy")
	passphraseFlag(cmd, &lock)
	cobra.CheckErr(cmd.MarkFlagRequired("new-passphrase-file"))
	cmd.RunE = func(_ *cobra.Command, files []string) error {
		if len(files) == 0 {
			files = []string{filepath.Join(*dir, signerKeyFile)}
		}
		signers := make([]*keys.Signer, len(files))
		for i, file := range files {
			var err error
			if signers[i], err = keys.Load(file, &lock); err != nil {
				return err
			}
		}
		path := filepath.Join(*dir, walletKeyFile)
		if err := cmp.Or(os.MkdirAll(*dir, 0o700), keys.SaveWallets(path, signers, &newLock)); err != nil {
			return err
		}
		fmt.Fprintf(stdout, "%s is secret. Give it to the newcomer, who names it with --wallet.\n", path)
		return nil
	}
	return cmd
}
