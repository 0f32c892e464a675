package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"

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
file that the leaver has handed over, or your own present ` + signerKeyFile + `. Without it, the seat can't sign for the
present wallet. The keys also have a new wallet key of their own, which goes into the group's next wallet.`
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
	cmd.Flags().StringVar(&f.file, "wallet", "", "key `file` with the seat's wallet keys")
	cmd.Flags().StringVar(&f.lock.File, "wallet-passphrase-file", "", "`file` with the passphrase of --wallet (default: that of the new keys)")
}

func (f *walletFlags) load(own *keys.Lock) ([]bitcoin.PrivateKey, error) {
	if f.file == "" {
		return nil, nil
	}
	return members.LoadWallets(f.file, f.lockOr(own))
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
	present, err := directory.LoadCommittee(c, directory.ErasFile(f.charter))
	if err != nil {
		return card, err
	}
	k, err := f.keys(present, path, create, lock)
	if err != nil {
		return card, err
	}
	if len(members.InWallets(present, k.WalletKeys())) == 0 {
		fmt.Fprintln(os.Stderr, "These keys have no key of the wallet, so the seat will sign no payment with the coins that the group has now. If the leaver can hand its keys over, make others with --wallet.")
	}
	return k.Consent(c, name, f.at), nil
}

func (f *newcomerFlags) keys(c *charter.Committee, path string, create bool, lock *keys.Lock) (*keys.Signer, error) {
	if !create {
		k, err := keys.Load(path, lock)
		if err == nil && (k.For != c.Charter.Fingerprint() || f.wallet.file != "") {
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
	return k, k.Save(path, lock)
}

func keygenWalletCommand() *cobra.Command {
	var lock, newLock keys.Lock
	cmd := &cobra.Command{
		Use: "wallet [KEY_FILE...] --new-passphrase-file FILE", Short: "Copy a leaver's wallet keys to a file for its successor",
		Long: `Write ` + walletKeyFile + `, which has the wallet keys of each file, or of ` + signerKeyFile + ` in the folder, and no identity.
The keys that 'quorate members rekey' has put beside a file are among them. To make a new wallet key, run that command.

Give it to the operator who takes your seat, and send its passphrase another way. It has keys that spend the funds.`,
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
			wallets, err := members.LoadWallets(file, &lock)
			if err != nil || len(wallets) == 0 {
				return cmp.Or(err, fmt.Errorf("%s has no wallet key", file))
			}
			signers[i] = &keys.Signer{Wallet: wallets[0], Older: wallets[1:]}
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
