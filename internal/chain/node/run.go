package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"syscall"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/room"
	"quorate/internal/identity/directory"
)

// Run is a node's process: it opens the node and serves on listen until ctx ends. If directoryFile
// is not empty, it is read now and at each SIGHUP, and address is this node's address in it.
func Run(ctx context.Context, c Config, listen, directoryFile, address string) (err error) {
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	defer signal.Stop(hangups)

	bitcoin.VectorMarkers.Store(true)
	gauge := room.Watch(c.Dir, c.MinFree, cmp.Or(c.Log, slog.New(slog.DiscardHandler))) // first, since opening may need its reserve
	defer gauge.Close()
	c.room = gauge.Reading
	n, err := Open(c)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, n.Close()) }()
	// Before the first call, which would otherwise be served for another node's treasury too.
	if err := n.readDirectory(directoryFile, address); err != nil {
		return err
	}
	listener, err := net.Listen("tcp", listen)
	if err != nil {
		return err
	}
	n.Log.Info("ledger ready", "listen", listener.Addr().String(), "tls", n.Key != nil, "delay", n.Delay)
	served := make(chan error, 1)
	go func() { served <- n.Serve(ctx, listener) }()
	for {
		select {
		case err := <-served:
			return err
		case <-hangups:
			if err := n.readDirectory(directoryFile, address); err != nil {
				n.Log.Error("keeping the earlier directory", "error", err)
			}
		}
	}
}

func (n *Node) readDirectory(file, address string) error {
	if file == "" {
		return nil
	}
	d, err := directory.Load(file)
	if err != nil {
		return err
	}
	if err := n.UseDirectory(d, address); errors.Is(err, errMisplaced) {
		n.Log.Error("the directory is wrong about some treasuries, and the rest of it holds", "error", err)
	} else if err != nil {
		return fmt.Errorf("%s: %w", file, err)
	}
	n.Log.Info("directory read", "treasuries", len(d.Treasuries))
	return nil
}
