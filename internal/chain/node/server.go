package node

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"strconv"
	"sync"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/base/openfiles"
	"quorate/internal/chain/protocol"
	"quorate/internal/core/ledger"
	"quorate/internal/identity/tlsid"
)

// ioTimeout is how long a client may take to send a request, or to take one write.
const ioTimeout = time.Minute

// refusal is an error that is the caller's fault.
type refusal string

func (r refusal) Error() string { return string(r) }

var errForbidden = errors.New("beyond loopback, only a ledger node's key or a faucet key may create coins")

var errUnlisted error = refusal("beyond loopback, a node watches addresses only for a group that its directory lists, or that the faucet has paid")

// Serve answers calls on listener, which it closes, until ctx ends or the node closes. It returns
// an error if the node or the listener failed.
func (n *Node) Serve(ctx context.Context, listener net.Listener) error {
	room, err := openfiles.ForLedger(openfiles.Limit())
	if err != nil {
		return errors.Join(err, listener.Close())
	}
	listener = openfiles.Listen(listener, room, n.Log)
	loopback := tlsid.IsLoopback(listener.Addr().String())
	if n.Key != nil {
		config := tlsid.Server(n.Key)
		config.ClientAuth = tls.RequestClientCert
		listener = tls.NewListener(listener, config)
	} else if !loopback {
		_ = listener.Close()
		return fmt.Errorf("listening on %s, beyond loopback, needs a key for TLS", listener.Addr())
	}
	server := &http.Server{
		Handler:           n.handler(loopback),
		ReadHeaderTimeout: ioTimeout,
		MaxHeaderBytes:    16 << 10,
		IdleTimeout:       2 * ioTimeout,
		ErrorLog:          slog.NewLogLogger(n.Log.Handler(), slog.LevelDebug),
		BaseContext:       func(net.Listener) context.Context { return n.ctx },
	}
	openfiles.Watch(server)
	failed := make(chan error, 1)
	var serving sync.WaitGroup
	serving.Go(func() { failed <- openfiles.Serve(server, listener) })
	select {
	case err := <-failed:
		return errors.Join(err, server.Close())
	case <-ctx.Done():
	case <-n.ctx.Done():
	}
	_ = server.Close()
	serving.Wait()
	if err := context.Cause(n.ctx); !errors.Is(err, errClosed) {
		return err
	}
	return nil
}

func (n *Node) handler(loopback bool) http.Handler {
	mux := http.NewServeMux()
	route := func(method, path string, serve func(*call) error) {
		mux.HandleFunc(method+" "+protocol.Prefix+"{script}"+path, func(w http.ResponseWriter, r *http.Request) {
			c := &call{Request: r, writer: w, control: http.NewResponseController(w)}
			c.memory = n.callers.share(c.hangUp)
			defer func() { _ = c.memory.await(0) }()
			var err error
			if c.script, err = hex.DecodeString(c.PathValue("script")); err != nil || !bitcoin.IsP2WSH(c.script) {
				c.finish(refusal("script: not a P2WSH script in hexadecimal"))
				return
			}
			// A ledger is public, so a whole call is all that a client can show. decode trusts the rest.
			if r.ContentLength == 0 {
				openfiles.Trust(r.Context())
			}
			c.finish(serve(c))
		})
	}
	handle := func(method, path string, serve func(*call) error) { route(method, path, n.withAccount(serve)) }
	route(http.MethodGet, protocol.Delivered, n.serveDelivered)
	route(http.MethodPost, protocol.Groups, n.serveGroups)
	route(http.MethodGet, protocol.Strays, n.serveStrays)
	route(http.MethodGet, protocol.StrayCoins, n.serveStrayCoins)
	handle(http.MethodPost, protocol.Submit, n.serveSubmit)
	handle(http.MethodGet, protocol.Feed, n.serveFeed)
	handle(http.MethodGet, protocol.Coins, n.serveCoins)
	handle(http.MethodGet, protocol.Totals, n.serveTotals)
	handle(http.MethodGet, protocol.Holder, n.serveHolder)
	handle(http.MethodPost, protocol.Found, n.serveFounding)
	handle(http.MethodGet, protocol.Transactions, n.serveTransactions)
	handle(http.MethodGet, protocol.Transactions+"/{txid}", n.serveTransaction)
	handle(http.MethodGet, protocol.Books, n.serveBooks)
	handle(http.MethodPost, protocol.Deposit, n.forNodes(loopback, n.serveDeposit))
	route(http.MethodGet, protocol.Unclaimed, n.forNodes(loopback, n.serveUnclaimed))
	route(http.MethodPost, protocol.Unclaimed, n.forNodes(loopback, n.serveUnclaimedAmong))
	route(http.MethodGet, protocol.Bookmarks, n.forNodes(loopback, n.serveBookmark))
	route(http.MethodPost, protocol.Bookmarks, n.forNodes(loopback, n.serveMoveBookmark))
	route(http.MethodPost, protocol.Claim, n.forNodes(loopback, n.serveClaim))
	route(http.MethodPost, protocol.Watch, n.forGroups(loopback, n.serveWatch))
	route(http.MethodPost, protocol.SeatedWatch, n.forGroups(loopback, n.serveWatch))
	route(http.MethodGet, protocol.Prepare, n.servePrepare)
	route(http.MethodPost, protocol.Seats, n.forGroups(loopback, n.serveSeats))
	return mux
}

// forGroups keeps a call for the groups that the node knows. Anyone has the keys of some address, and could fill the node with its ranges.
func (n *Node) forGroups(loopback bool, serve func(*call) error) func(*call) error {
	return func(c *call) error {
		if totals, err := n.totalsOf(c.script); !loopback && totals.Minted == 0 && !n.routes.Load().lists(string(c.script)) {
			return cmp.Or(err, errUnlisted)
		}
		return serve(c)
	}
}

// forNodes keeps a call for those who may create coins.
func (n *Node) forNodes(loopback bool, serve func(*call) error) func(*call) error {
	return func(c *call) error {
		if !loopback {
			if key, err := tlsid.PeerKey(*c.TLS); err != nil || !n.mayDeposit(key) {
				return errForbidden
			}
		}
		return serve(c)
	}
}

// withAccount gives a call the account that it is about, with whatever the outbox has kept for it.
func (n *Node) withAccount(serve func(*call) error) func(*call) error {
	return func(c *call) (err error) {
		if c.account, _, err = n.enter(c.script); err != nil {
			return err
		}
		defer n.letGo(c.account)
		// If that fails the courier tries again, and the coins that the account has are still of use.
		if !c.account.claimed.Load() && (n.outbox.flush(c.Context(), c.account.script) == nil || c.Context().Err() == nil) {
			c.account.claimed.Store(true)
		}
		return serve(c)
	}
}

func (n *Node) serveDelivered(c *call) error {
	delivery, err := n.deliverTo(c.Context(), c.script)
	if err != nil {
		return err
	}
	return c.answerJSON(delivery)
}

func (n *Node) serveGroups(c *call) error {
	var scripts, pairs []string
	if c.ContentLength > protocol.MaxAsked*protocol.ScriptSize {
		return refusal("the call has too many scripts")
	} else if err := c.decode(func(r *codec.Reader) { scripts = protocol.ReadScripts(r) }); err != nil {
		return err
	}
	for _, script := range scripts {
		if w, _ := n.watcherAt([]byte(script)); w != nil {
			pairs = append(pairs, script, string(w.script))
		}
	}
	return c.answer(protocol.AppendScripts(nil, pairs))
}

func (n *Node) serveSubmit(c *call) error {
	var txs [][]byte
	if err := c.decode(func(r *codec.Reader) { txs = protocol.ReadTxs(r) }); err != nil {
		return err
	}
	results, err := n.submit(c.Context(), c.account, txs)
	if err != nil {
		return err
	}
	return c.answer(protocol.AppendResults(nil, results))
}

func (n *Node) serveDeposit(c *call) error {
	d := &deposit{script: c.script}
	err := c.decode(func(r *codec.Reader) { d.source, d.coins, d.labels = protocol.ReadDeposit(r) })
	if err != nil {
		return err
	}
	d.binding, err = protocol.ParseBinding(c.URL.Query().Get(protocol.BindingParameter))
	if err != nil {
		return refusal(err.Error())
	}
	return n.deposit(c.Context(), d)
}

func (n *Node) serveFeed(c *call) error {
	if err := n.awaitHomes(c); err != nil {
		return err
	}
	after, err := c.position("after")
	if err != nil {
		return err
	}
	found, err := n.pointAt(c.account, after)
	if err != nil {
		return err
	}
	c.writer.Header().Set(protocol.PointHeader, protocol.FormatPoint(found))
	c.writer.Header().Set(protocol.DelayHeader, strconv.FormatInt((n.Delay+n.BlockInterval).Milliseconds(), 10))
	if err := (ledger.Point{Position: after}).CheckAgainst(ledger.Entry{Position: found.Position}, ledger.Terms{}); err != nil {
		return refusal(err.Error())
	}
	if c.Method == http.MethodHead { // its body is thrown away, so no write would ever fail
		return nil
	}
	checkCharter := n.charterCheck(c)
	if err := checkCharter(); err != nil {
		return err
	}
	// The feed has no orderly end to mark, and without chunks an update takes one write.
	c.writer.Header().Set("Transfer-Encoding", "identity")
	plain := !c.URL.Query().Has(protocol.Labelled)
	return n.follow(c.Context(), c.account, after, c.memory, func(frames []byte) error {
		if err := checkCharter(); err != nil {
			return err
		} else if plain {
			frames = protocol.Plain(frames)
		}
		return c.send(frames)
	})
}

func (n *Node) serveCoins(c *call) error {
	upTo, err := c.position("upto")
	if err != nil {
		return err
	}
	return n.listCoins(c.account, upTo, c.memory, c.send)
}

func (n *Node) serveTotals(c *call) error {
	if c.URL.Query().Has(protocol.Settled) {
		if err := n.gather(c.Context(), c.account.script); err != nil {
			return errors.New(err.Error()) // another node's refusal is not this caller's fault
		}
	}
	if err := n.charterCheck(c)(); err != nil {
		return err
	}
	totals := c.account.state()
	w, _ := n.addresses.watcherOf(c.account.script)
	totals.Outbox, totals.Wallets = n.outbox.waiting(), w.wallets()-1
	totals.Deriving = n.watching.isTaking(string(c.account.script)) // read last, so that it covers every wallet counted
	return c.answerJSON(totals)
}

func (n *Node) serveTransactions(c *call) error {
	after, afterErr := c.position("after")
	upTo, upToErr := c.position("upto")
	if err := errors.Join(afterErr, upToErr); err != nil {
		return err
	}
	return n.listTransactions(c.account, after, upTo, c.sendHeld)
}

func (n *Node) serveTransaction(c *call) error {
	id, err := bitcoin.ParseTxID(c.PathValue("txid"))
	if err != nil {
		return refusal(err.Error())
	}
	tx, err := n.lookUp(c.account, id)
	if err != nil {
		return err
	}
	return c.answer(protocol.AppendTransaction(nil, tx))
}
