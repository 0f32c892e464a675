package main

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"quorate/internal/base/objects"
	"quorate/internal/server/config"
)

func initBackupCommand() *cobra.Command {
	var file, data string
	var sameDisk bool
	cmd := &cobra.Command{
		Use:   "init --config FILE",
		Short: "Make a folder ready to take a signer's backup",
		Long: `Make the folder that the setting 'backup' names, and mark it. Run it once, as the signer's user, with
the folder's disk mounted. A signer writes to no folder without the mark, so it notices a missing mount.
The signer may be running. Backups in the folder stay as they are. A bucket needs no such step.`,
		Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			c, err := config.Load(file, data)
			if err != nil {
				return err
			} else if c.Backup.Folder == "" {
				return fmt.Errorf("%s names no folder as its backup, and a bucket needs no init; the setting goes at the top, before any [table]", file)
			}
			if !sameDisk {
				if err := checkOwnDisk(c.Backup.Folder, c.Data); err != nil {
					return err
				}
			}
			if err := objects.MarkFolder(c.Backup.Folder); err != nil {
				return err
			}
			fmt.Fprintf(stdout, "%s is ready for backups.\nNext: start the signer with this setting, and see 'quorate health'.\n", c.Backup.Folder)
			return nil
		},
	}
	cmd.Flags().StringVar(&file, "config", "", "the signer's configuration `file`")
	cmd.Flags().StringVar(&data, "data", "", "use this data `folder` instead of the file's")
	cmd.Flags().BoolVar(&sameDisk, "same-disk", false, "accept a folder on the file system of the data or of /, though it would be lost with that")
	cobra.CheckErr(cmd.MarkFlagRequired("config"))
	return cmd
}

// checkOwnDisk fails if a folder lies where a missing mount would usually leave it.
func checkOwnDisk(folder, data string) error {
	for _, other := range []string{data, "/"} {
		a, aErr := statNearest(folder)
		b, bErr := statNearest(other)
		if err := errors.Join(aErr, bErr); err != nil {
			return err
		} else if a.Dev == b.Dev {
			return fmt.Errorf("%s is on the same file system as %s, and would be lost with it; mount its disk, or give --same-disk", folder, other)
		}
	}
	return nil
}

// statNearest describes a path, or the nearest folder above it that exists.
func statNearest(path string) (info unix.Stat_t, err error) {
	if path, err = filepath.Abs(path); err != nil {
		return info, err
	}
	switch err := unix.Stat(path, &info); {
	case errors.Is(err, fs.ErrNotExist):
		return statNearest(filepath.Dir(path))
	case err != nil:
		return info, fmt.Errorf("%s: %w", path, err)
	}
	return info, nil
}
