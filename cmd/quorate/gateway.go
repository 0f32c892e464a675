package main

import (
	"cmp"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"

	"github.com/spf13/cobra"

	"quorate/client"
	"quorate/internal/identity/directory"
	"quorate/internal/identity/tlsid"
	"quorate/internal/ops/gateway"
)

type gatewayFlags struct {
	clientFlags
	listen, state, webhook string
	metrics                string
	types                  []string
	filter                 client.Filter
	batch                  int
	after                  uint64
	unconfirmed, frozen    bool
}

func init() {
	var f gatewayFlags
	cmd := &cobra.Command{
		Use:   "gateway",
		Short: "Serve the group to a back end on this machine, as plain HTTP and webhooks",
		Long: `Serve the group to a back end on this machine, as plain HTTP and webhooks.

It holds the requester's key, signs, retries and changes signers, and gives only
answers that it has checked. With --treasury NAME.all it serves every treasury
that lists the key.

Its first run writes the files token and webhook-secret to the state folder. Calls
carry 'Authorization: Bearer TOKEN', and GET /v1/openapi.yaml describes them.
Webhooks follow Standard Webhooks. They come in order and at least once, from the
first event on, and go on from a stored cursor after a restart.`,
		Example: "  quorate gateway --dir DIR --webhook http://127.0.0.1:8000/webhook",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := f.check(cmd); err != nil {
				return err
			}
			return f.run(cmd)
		},
	}
	f.bind(cmd)
	f.bindRollCall(cmd)
	passphraseFlag(cmd, &f.lock)
	flags := cmd.Flags()
	flags.StringVar(&f.key, "key", "", "key `file`, if it is not "+directory.RequesterFile+" in the folder")
	flags.StringVar(&f.listen, "listen", "127.0.0.1:7800", "loopback `address` to serve")
	flags.StringVar(&f.metrics, "metrics-listen", "", "`address` at which to serve /metrics for Prometheus, with no token")
	flags.StringVar(&f.state, "state", "", "`folder` for this gateway's token, webhook secret, cursor and chain of eras (default: gateway, in --dir)")
	flags.BoolVar(&f.receipts, receiptFlag, false, "give withdrawals and statuses the signers' receipt, for 'quorate receipt'")
	flags.StringVar(&f.webhook, "webhook", "", "`URL` to post events to")
	flags.StringSliceVar(&f.types, "webhook-events", gateway.DefaultTypes, "`types` to post: deposit.confirmed, transaction.confirmed, uncredited.recorded or withdrawal.STATUS")
	flags.IntVar(&f.batch, "webhook-batch", 0, "post batches of up to this many events, and not each by itself")
	flags.Uint64Var(&f.after, "webhook-after", 0, "start after this `cursor`, if none is stored")
	flags.BoolVar(&f.unconfirmed, "webhook-unconfirmed", false, "also post unconfirmed.seen, .dropped and .frozen, for deposits that must not be credited yet")
	flags.BoolVar(&f.frozen, "webhook-frozen", false, "also post screened.frozen, for each deposit that waits for its release")
	flags.Lookup("json").Usage = "log in JSON"
	cobra.CheckErr(flags.MarkHidden("node"))
	root.AddCommand(cmd)
}

func (f *gatewayFlags) check(cmd *cobra.Command) (err error) {
	if _, _, err := net.SplitHostPort(f.listen); err != nil || !tlsid.IsLoopback(f.listen) {
		return usageError("--listen must be a loopback address such as 127.0.0.1:7800, since calls are not encrypted: run a gateway on each back end's machine")
	}
	if !cmd.Flags().Changed("webhook") {
		for _, name := range []string{"webhook-events", "webhook-batch", "webhook-after", "webhook-unconfirmed", "webhook-frozen"} {
			if cmd.Flags().Changed(name) {
				return usageError("--%s needs --webhook", name)
			}
		}
		return nil
	}
	if err := gateway.CheckURL(f.webhook); err != nil {
		return usageError("--webhook: %v", err)
	}
	if f.filter, err = gateway.ParseTypes(f.types); err != nil {
		return usageError("--webhook-events: %v", err)
	}
	if f.batch < 0 || f.batch > gateway.MaxBatch {
		return usageError("--webhook-batch must be from 0 to %d", gateway.MaxBatch)
	}
	return nil
}

func (f *gatewayFlags) run(cmd *cobra.Command) error {
	folder, log := cmp.Or(f.state, filepath.Join(f.dir, "gateway")), f.logger(cmd)
	s, err := f.connect(asRequester, func(cfg *client.Config) { gateway.KeepEras(cfg, folder, log) })
	if err != nil {
		return err
	}
	defer s.Close()
	state, err := gateway.OpenState(folder)
	if err != nil {
		return err
	}
	defer state.Close()
	g := gateway.Gateway{Client: s.Client, Log: log}
	if g.Token, err = state.Token(); err != nil {
		return err
	}
	if f.webhook != "" {
		if err := f.addWebhooks(&g, state); err != nil {
			return err
		}
		log.Info("posting webhooks", "after", g.Webhook.Cursor.At, "secret_file", state.Path(gateway.SecretFile))
	}
	if f.metrics != "" {
		if g.Metrics, err = new(net.ListenConfig).Listen(cmd.Context(), "tcp", f.metrics); err != nil {
			return fmt.Errorf("--metrics-listen: %w", err)
		}
	}
	listener, err := new(net.ListenConfig).Listen(cmd.Context(), "tcp", f.listen)
	if err != nil {
		return err
	}
	log.Info("serving", "url", "http://"+listener.Addr().String(), "token_file", state.Path(gateway.TokenFile))
	return g.Run(cmd.Context(), listener)
}

func (f *gatewayFlags) logger(cmd *cobra.Command) *slog.Logger {
	if f.json {
		return slog.New(slog.NewJSONHandler(serverLog(cmd), nil))
	}
	return slog.New(slog.NewTextHandler(serverLog(cmd), nil))
}

func (f *gatewayFlags) addWebhooks(g *gateway.Gateway, state *gateway.State) error {
	secrets, err := state.Secrets()
	if err != nil {
		return err
	}
	g.Webhook = &gateway.Webhook{Client: g.Client, Filter: f.filter, Endpoint: gateway.NewEndpoint(f.webhook, secrets), Batch: f.batch, Log: g.Log}
	g.Webhook.Cursor, err = state.Cursor(g.Client, f.after)
	if err == nil && f.unconfirmed {
		g.Preview, err = gateway.NewPreview(state, g.Webhook)
	}
	if err == nil && f.frozen {
		g.Frozen, err = gateway.NewFrozenHerald(state, g.Webhook)
	}
	return err
}
