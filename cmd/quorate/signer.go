package main

import (
	"github.com/spf13/cobra"

	"quorate/internal/server/host"
)

func init() {
	var configFile, data string
	cmd := &cobra.Command{
		Use:   "signer --config FILE",
		Short: "Run this operator's signer for every group in its configuration",
		Long: `Run this operator's signer for every group in its configuration.

SIGHUP reads the configuration and the directory again: it adds and removes
groups and applies peers' new addresses, while the other groups keep running.
SIGINT and SIGTERM stop the process cleanly.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return host.Run(cmd.Context(), configFile, data, serverLog(cmd))
		},
	}
	cmd.Flags().StringVar(&configFile, "config", "", "the configuration `file`")
	cmd.Flags().StringVar(&data, "data", "", "keep data in this `folder`, not the configuration's")
	cobra.CheckErr(cmd.MarkFlagRequired("config"))
	root.AddCommand(cmd)
}
