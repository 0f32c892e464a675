package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"quorate/internal/server/host"
	"quorate/internal/server/signer"
)

func init() {
	var file, data, only string
	cmd := &cobra.Command{
		Use:   "reinstate --config FILE",
		Short: "Give a signer back the disk that it has set aside",
		Long: `Give a signer back the disk that it has set aside in damaged/. That is for a group in which so many
have done so that none can rebuild. Stop the signer first, and run this as its user.

It refuses if the signer has rebuilt since, or if the disk can't be opened. If you have emptied or
replaced the folder 'current' since the signer last worked, don't run it: the disk would be an old one.`,
		Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			c, seat, err := loadSeat(file, data, only)
			if err != nil {
				return err
			}
			folder, err := host.Folder(c, seat)
			if err != nil {
				return err
			}
			from, err := signer.Reinstate(folder, seat.Charter)
			if err == nil {
				fmt.Fprintf(stdout, "%s: the disk from %s is in use again. Next: start the signer.\n", seat.Name, from)
			}
			return err
		},
	}
	cmd.Flags().StringVar(&file, "config", "", "the signer's configuration `file`")
	cmd.Flags().StringVar(&data, "data", "", "use this data `folder` instead of the file's")
	cmd.Flags().StringVar(&only, "treasury", "", "`name` of the group, if the signer serves several")
	cobra.CheckErr(cmd.MarkFlagRequired("config"))
	root.AddCommand(cmd)
}
