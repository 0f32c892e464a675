package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"quorate/internal/base/mounts"
	"quorate/internal/base/store"
	"quorate/internal/core/backup"
	"quorate/internal/identity/keys"
	"quorate/internal/ops/members"
	"quorate/internal/server/config"
	"quorate/internal/server/host"
	"quorate/internal/server/signer"
)

func init() {
	cmd := &cobra.Command{Use: "backup", Short: "Make or check a signer's backup, or restore its data folder from that"}
	var check backupCheck
	verify := backupCommand(check.verify, &cobra.Command{
		Use:   "verify --config FILE",
		Short: "Read a signer's whole backup, and check it",
		Long: `Read all that a restore would, and check every hash and signature. It changes nothing, and the signer
may be running. It shows that the backup is whole. 'quorate health' shows whether it is current.`,
	})
	verify.Flags().BoolVar(&check.all, "all", true, "read the state's segments; with --all=false, only see that they exist")
	cmd.AddCommand(backupCommand(initBackup, &cobra.Command{
		Use:   "init --config FILE",
		Short: "Make the folder for a signer's backup",
		Long: `Make the folder in which a signer keeps its backup, for each of its groups that has none. The signer never
makes one itself, since a folder that is missing may be on a disk that is not mounted. So mount that disk first.

Run it once for each new group or place. The signer may be running. A bucket needs no such step.`,
	}))
	cmd.AddCommand(verify, backupCommand(restoreBackup, &cobra.Command{
		Use:   "restore --config FILE",
		Short: "Fill a stopped signer's empty data folder from its backup",
		Long: `Fill a stopped signer's empty data folder from its backup. If that fails, the folder stays empty.

Then start the signer. It catches up by itself from enough peers that still have their disks. If too few do,
'quorate health' says restored, and the operators run 'quorate moved'.`,
	}))
	root.AddCommand(cmd)
}

type backupAction func(ctx context.Context, c *config.Config, seat config.Seat, lock *keys.Lock) error

// backupCommand has cmd act on each group of a signer. One group's failure doesn't hold up the others.
func backupCommand(act backupAction, cmd *cobra.Command) *cobra.Command {
	var file, data, only string
	var given keys.Lock
	cmd.Args = cobra.NoArgs
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		c, err := host.LoadForCommand(file, data)
		if err != nil {
			return err
		} else if c.Backup.Open == nil {
			return fmt.Errorf("%s names no backup; the setting goes at the top, before any [table]", file)
		}
		seats := c.Seats
		if only != "" || len(seats) == 0 {
			seat, err := chooseSeat(c, file, only)
			if seats = []config.Seat{seat}; err != nil {
				return err
			}
		}
		lock := c.LockOr(&given)
		var failures []error
		for _, seat := range seats {
			failures = append(failures, act(cmd.Context(), c, seat, lock))
		}
		return errors.Join(failures...)
	}
	cmd.Flags().StringVar(&file, "config", "", "the signer's configuration `file`")
	cmd.Flags().StringVar(&data, "data", "", "use this data `folder` instead of the file's")
	cmd.Flags().StringVar(&only, "treasury", "", "`name` of one group, in place of all that the signer serves")
	signerLockFlags(cmd, &given)
	cobra.CheckErr(cmd.MarkFlagRequired("config"))
	return cmd
}

func describeBackup(c backup.Contents) string {
	text := fmt.Sprintf("up to round %d, in %d segments and %d entries (%.1f MiB)", c.Round, c.Segments, c.Entries, float64(c.Bytes)/(1<<20))
	if c.Copy {
		text += ". It is a copy of a backup that was written elsewhere, so the signer may have gone further there"
	}
	return text
}

func initBackup(_ context.Context, c *config.Config, seat config.Seat, lock *keys.Lock) error {
	ring, err := c.UnlockAll(seat, lock) // they say which member this is
	if err != nil {
		return err
	}
	return makeBackupFolders(c, seat, ring)
}

func makeBackupFolders(c *config.Config, seat config.Seat, ring []*keys.Signer) error {
	if c.Backup.Folder == "" {
		fmt.Fprintf(stdout, "%s: the backup is in a bucket, which needs no folder.\n", seat.Name)
		return nil
	}
	for _, k := range ring {
		if err := makeBackupFolder(c, seat, host.BackupFolder(c, seat, k)); err != nil {
			return err
		}
	}
	return nil
}

func makeBackupFolder(c *config.Config, seat config.Seat, dir string) error {
	switch made, err := host.MakeBackupFolder(c, seat, dir); {
	case err != nil:
		return fmt.Errorf("%s: %s was not made: %w", seat.Name, dir, err)
	case made:
		fmt.Fprintf(stdout, "%s: made %s.\n", seat.Name, dir)
	default:
		fmt.Fprintf(stdout, "%s: %s is there already.\n", seat.Name, dir)
	}
	if mounts.Shared(dir, c.Data) || mounts.Shared(dir, "/") {
		fmt.Fprintf(stdout, "%s: warning: that is on this host's root file system, or its data's. "+
			"If another disk was meant, delete the folder, mount that disk, and run 'quorate backup init'.\n", seat.Name)
	}
	return nil
}

type backupCheck struct{ all bool }

func (check *backupCheck) verify(ctx context.Context, c *config.Config, seat config.Seat, lock *keys.Lock) error {
	at, retired, err := host.FindBackup(ctx, c, askIfNoFolder(ctx, c, seat), lock)
	if err != nil {
		return fmt.Errorf("%s: %w", seat.Name, err)
	} else if retired {
		return fmt.Errorf("%s: %s, so no signer keeps it current; name the present key file in the configuration", seat.Name, retiredBackup(at))
	}
	if c.Backup.Folder != "" && mounts.Shared(c.Backup.Folder, c.Data) {
		fmt.Fprintf(stdout, "%s: warning: %s.\n", seat.Name, signer.BackupSharedWarning)
	}
	contents, err := backup.Verify(ctx, at, check.all)
	if errors.Is(err, backup.ErrDamaged) || errors.Is(err, backup.ErrCut) {
		err = fmt.Errorf("%w. If the signer still has its disk, delete any damaged object and restart the signer, which writes what is missing", err)
	}
	if err != nil {
		return fmt.Errorf("%s: %s: %w", seat.Name, at.Store, err)
	}
	fmt.Fprintf(stdout, "%s: the backup at %s is whole, %s.\n", seat.Name, at.Store, describeBackup(contents))
	return nil
}

func restoreBackup(ctx context.Context, c *config.Config, seat config.Seat, lock *keys.Lock) error {
	from, retired, err := host.FindBackup(ctx, c, seat, lock)
	if err != nil {
		return fmt.Errorf("%s: nothing was restored: %w", seat.Name, err)
	}
	folder, contents, err := host.Restore(ctx, c, seat, from)
	switch {
	case errors.Is(err, store.ErrLocked):
		return fmt.Errorf("%s: %w; stop it first", seat.Name, err)
	case errors.Is(err, host.ErrFounded):
		return fmt.Errorf("%s: the data folder %s is not empty; to replace it, move it out of %s first", seat.Name, folder, c.Data)
	case err != nil:
		return fmt.Errorf("%s: nothing was restored from %s: %w", seat.Name, from.Store, err)
	}
	fmt.Fprintf(stdout, "Restored %s in %s, %s.\n", seat.Name, folder, describeBackup(contents))
	if retired { // the present one may have had no time to save its own
		fmt.Fprintf(stdout, "%s: %s, so it ends at that change. The signer needs the present key file.\n", seat.Name, retiredBackup(from))
	}
	fmt.Fprintln(stdout, "Next: start the signer, and see 'quorate health'.")
	return nil
}

func retiredBackup(at backup.Place) string {
	return fmt.Sprintf("the backup at %s is of an identity that a change of members has retired", at.Store)
}

// askIfNoFolder puts a seat under the group's present members, unless its signer's data folder is here to tell of them. A retired
// identity's own backup ends just before the change. The group may be down, which is when a backup matters most.
func askIfNoFolder(ctx context.Context, c *config.Config, seat config.Seat) config.Seat {
	if folder, err := host.Folder(c, seat); err == nil && exists(folder) {
		return seat
	}
	ctx, cancel := context.WithTimeout(ctx, healthPatience)
	defer cancel()
	latest, err := members.Present(ctx, seat.Treasury, 0)
	if err != nil {
		fmt.Fprintf(stdout, "%s: warning: the data folder is not here, and too few signers answer, so this identity may have been retired since era %d.\n", seat.Name, latest.Era())
	}
	seat.Treasury = seat.Under(latest)
	return seat
}
