// Package client is the Go client of a Quorate group. It batches and signs withdrawals, retries
// them under the same id, and steers around signers that are dead, frozen, slow or lying.
//
// Start with [Open] and [Client.Withdraw], or [Client.Send] for many withdrawals at once.
// [Client.Treasury] reaches the other treasuries of the group.
//
// It believes nothing on the word of fewer signers than include an honest one: an answer has a receipt,
// or several signers gave it. Only Health, and the methods that end in Via, ask a single signer.
//
// It follows changes of members by itself, and no call fails for one. To be sure that it has missed none, it must hear
// from a quorum of the signers before it believes any: see [Config.RollCall].
//
// An error that is a [*Error] and Final turns that call down for good, but only the status Refused says
// that an id is never paid. After any other error the withdrawal may still be paid: send it again
// under the same id, and never under a new one.
//
// Inside, a withdrawal is a call in the book (book.go). A batcher gathers calls into batches
// (batcher.go), and each batch (batch.go) consults signers (consult.go) that the router picks
// (router.go), in turn if none has room (line.go). Under overload, calls that can't meet their deadlines
// are shed (shed.go). What a signer says is a word (word.go), which a receipt proves (proof.go) or a ballot
// bears out (ballot.go). An acknowledgement must also be fresh (freshness.go). One stream brings every
// confirmation (feed.go, confirm.go). A treasury that could hold up others gets a batcher of its own (flow.go).
// Whose keys count is a matter of the era (era.go, rollcall.go).
package client

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"

	"quorate/internal/identity/directory"
	"quorate/internal/identity/keys"
)

// DefaultMaxPending is the default of [Config.MaxPending]. A pending withdrawal takes about 500
// bytes.
const DefaultMaxPending = 1_000_000

// Config says which group a client talks to, and as whom.
type Config struct {
	Charter *Charter
	// Treasury is the number of one of the group's treasuries. The charter's own is 0.
	Treasury uint32
	// Committee is the latest that is known to have held the charter's seats. Nil means the founders.
	Committee *Committee
	// URLs are the base URLs of that committee's signers, in the order of its members. Plain http is allowed only on
	// loopback. If Committee is set, a member whose address is not known may have "".
	URLs []string
	// Listed has base URLs by name, for later members. One that it lacks is sought at the address on its card, or else,
	// without RootCAs, at its predecessor's.
	Listed map[string]string
	// ErasFile, if set, keeps the proof of each change of members, so that a new client doesn't trust a retired identity
	// again. It need not exist. If it can't be written, the client goes on.
	ErasFile string
	// Followed, if set, is called after each change of members, with any error in writing ErasFile. It must not call the client.
	Followed func(now *Committee, unsaved error)
	// RollCall is how many members must have said, within the last minute, that the members haven't changed. Until then
	// the client believes no answer. Zero means a quorum, which is five of seven.
	//
	// Lower it only for a client that can't reach so many. If that client misses a change, as many dishonest or retired
	// members as this can deceive it, though never fewer than three of seven.
	RollCall int
	// Key is a requester's key. An operator's identity key also works, for reads.
	Key ed25519.PrivateKey
	// RootCAs, if set, lets a signer present a certificate from these authorities. Otherwise
	// it must prove that it holds its identity key from the charter.
	RootCAs *x509.CertPool
	// Dial, if set, opens the connections to signers, for example through a tunnel. The client takes the time
	// that it needs for a signer's distance.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// MilestoneFile, if set, keeps the proof of how far the group has got from Close until the next New. A group whose
	// disks were rolled back meanwhile then halts. A file that can't be read or written is passed over.
	MilestoneFile string
	// Unbatched makes every withdrawal its own signed HTTP call, which costs every signer a
	// signature check.
	Unbatched bool
	// KeepReceipts fills in Result.Receipt, for [CheckReceipt]. Signers can prove that a request is
	// received, confirmed or refused, at any age. If too few are in touch for that, Status gives it later.
	KeepReceipts bool
	// RetryIfShort does for every withdrawal what [Client.RetryingIfShort] does.
	RetryIfShort bool
	// MaxPending bounds a treasury's withdrawals that haven't had their last answer. All treasuries
	// together may have twice as many. Zero means DefaultMaxPending.
	MaxPending int
	// MaxReads bounds the reads in progress at each signer, for a process with few open files. Each takes a connection, and
	// further ones wait. As many again may be overdue.
	// Streams and waits for a status don't count. Zero means 512, which is the most.
	MaxReads int

	relist func() map[string]string // reads Listed again, since a directory may have gained a newcomer meanwhile
}

// Load reads one treasury's charter, members and URLs from a directory file. The treasury is a group's name or
// address, with ".N" for its treasury N, or "" if the file has only one group. The caller adds the Key.
func Load(directoryFile, treasury string) (Config, error) {
	d, err := directory.Load(directoryFile)
	if err != nil {
		return Config{}, err
	}
	t, number, err := d.Resolve(treasury)
	if err != nil {
		return Config{}, err
	}
	cfg := ConfigOf(t)
	cfg.Treasury = number
	cfg.relist = func() map[string]string {
		again, _ := Load(directoryFile, treasury)
		return again.Listed
	}
	return cfg, nil
}

// ConfigOf is [Load] for a group of a directory that is already loaded.
func ConfigOf(t *directory.Treasury) Config {
	cfg := Config{Charter: t.Charter, Committee: t.Committee(), ErasFile: t.ErasFile, Listed: map[string]string{}}
	for _, s := range t.Signers {
		cfg.URLs = append(cfg.URLs, s.API)
	}
	for name, s := range t.Listed {
		cfg.Listed[name] = s.API
	}
	return cfg
}

// LoadKey reads a key file, such as "quorate keygen" writes. If that is encrypted, the passphrase or age
// identity comes from $QUORATE_PASSPHRASE, or else from a prompt at the terminal.
func LoadKey(file string) (ed25519.PrivateKey, error) { return keys.LoadKey(file, new(keys.Lock)) }

// Open is [Load] and [New] in one.
func Open(directoryFile, treasury string, key ed25519.PrivateKey) (*Client, error) {
	cfg, err := Load(directoryFile, treasury)
	if err != nil {
		return nil, err
	}
	cfg.Key = key
	return New(cfg)
}

// Client talks to one treasury of a group. It is safe for concurrent use, and the more withdrawals share one,
// the less each costs.
type Client struct {
	*group
	treasury     uint32
	retryIfShort bool
	whose        string            // see [Client.StatusOf]
	whoseByID    map[string]string // likewise, for a batch of reviews
}

// group is what the clients of a group's treasuries share.
type group struct {
	charter      *Charter
	key          ed25519.PrivateKey
	identity     identity
	keepReceipts bool

	dial          dialer
	unpinned      transport
	follower      follower
	roll          rollCall
	router        *router
	opening       opening
	book          *book
	polls         polls
	anyBatcher    *batcher   // for Send, while there is one treasury
	sharedBatcher *batcher   // and once there are several
	viaBatcher    []*batcher // for SendVia, by signer

	home   uint32          // Config.Treasury
	single context.Context // ends once another treasury is used
	span   context.CancelFunc

	ctx        context.Context // ends at Close
	cancel     context.CancelFunc
	workers    sync.WaitGroup
	confirming sync.Once

	hedged, resent, reread, streams atomic.Uint64
}

// New returns a client. It connects to no signer until it has something to ask.
func New(cfg Config) (*Client, error) {
	if err := cfg.check(); err != nil {
		return nil, err
	}
	if cfg.MaxPending == 0 {
		cfg.MaxPending = DefaultMaxPending
	}
	g := &group{
		home: cfg.Treasury, identity: identity{names: map[uint32]string{}, attempts: map[uint32]chan struct{}{}},
		charter: cfg.Charter, key: cfg.Key, book: newBook(cfg.MaxPending), keepReceipts: cfg.KeepReceipts,
	}
	c := &Client{group: g, treasury: cfg.Treasury, retryIfShort: cfg.RetryIfShort}
	c.dial = boundedDial(cfg.Dial)
	c.unpinned = newUnpinned(c.dial)
	c.roll = rollCall{group: g, needs: cmp.Or(cfg.RollCall, cfg.Charter.Quorum())}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.single, c.span = context.WithCancel(context.Background())
	if err := c.begin(cfg); err != nil {
		c.cancel()
		return nil, err
	}
	size := maxBatch
	if cfg.Unbatched {
		size = 1
	}
	c.anyBatcher = c.startBatcher(&batcher{signer: anySigner}, size)
	backlog := c.startBatcher(&batcher{signer: anySigner, shared: true, stock: new(stock)}, size)
	c.sharedBatcher = c.startBatcher(&batcher{signer: anySigner, shared: true, backlog: backlog, kind: kind{knocks: true}}, min(size, maxFresh))
	c.book.startLane = func() *batcher { return c.startBatcher(&batcher{signer: anySigner, lane: true}, size) }
	for i := range c.signers() {
		c.viaBatcher = append(c.viaBatcher, c.startBatcher(&batcher{signer: i}, size))
	}
	c.workers.Go(c.book.notify)
	c.workers.Go(func() { c.book.reap(c.lastProblem) })
	c.workers.Go(func() { c.retryPostponed(size) })
	return c, nil
}

func (cfg Config) check() error {
	switch {
	case cfg.Charter == nil:
		return errors.New("client: Config.Charter is missing")
	case cfg.Committee != nil && cfg.Committee.Charter.Fingerprint() != cfg.Charter.Fingerprint():
		return errors.New("client: Config.Committee is of another charter")
	case cfg.RollCall < 0 || cfg.RollCall > cfg.Charter.Size():
		return fmt.Errorf("client: the roll call can't need %d of %d members", cfg.RollCall, cfg.Charter.Size())
	case len(cfg.URLs) != cfg.Charter.Size():
		return fmt.Errorf("client: Config.URLs has %d entries for %d signers", len(cfg.URLs), cfg.Charter.Size())
	case len(cfg.Key) != ed25519.PrivateKeySize:
		return errors.New("client: Config.Key is not an Ed25519 private key")
	case cfg.MaxPending < 0:
		return errors.New("client: Config.MaxPending is negative")
	case cfg.MaxReads < 0:
		return errors.New("client: Config.MaxReads is negative")
	}
	return nil
}

// Close ends every pending withdrawal with an error that is not final, and returns after the last
// progress call. It must not be called from one.
func (c *Client) Close() {
	c.book.close()
	c.cancel()
	c.confirming.Do(func() {}) // from here on, no worker starts
	c.workers.Wait()
	c.era().milestones.save()
	for _, e := range c.signers() {
		e.transport.CloseIdleConnections()
	}
}

// Charter returns the group's charter.
func (c *Client) Charter() *Charter { return c.charter }

// Warm connects to the signers, measures them and opens the stream of confirmations, so that the first
// withdrawals are as quick as later ones. It is optional.
func (c *Client) Warm(ctx context.Context) error {
	for signer := range c.signers() {
		c.router.probeNow(signer)
	}
	if c.treasury != All {
		told, err := c.Name(ctx)
		if err != nil || told.Name == "" { // an operator has no withdrawals to follow
			return err
		}
	}
	c.startConfirming()
	select {
	case <-c.book.anchored:
		return nil
	case <-ctx.Done():
		return interrupted(ctx.Err(), c.lastProblem())
	case <-c.ctx.Done():
		return errClosed
	}
}

// Stats counts the client's extra work since it was made.
type Stats struct {
	Hedged  uint64 // calls repeated at another signer because the first was late
	Streams uint64 // streams of events or confirmations opened
	Reread  uint64 // acknowledgements that might have been old, and cost a read of the status
	// Resent counts withdrawals that were acknowledged, and that the group later didn't know. It
	// stays 0 unless the group breaks its promises, or the signer given to SendVia lies.
	Resent uint64
}

// Stats returns the counts so far.
func (c *Client) Stats() Stats {
	return Stats{Hedged: c.hedged.Load(), Streams: c.streams.Load(), Reread: c.reread.Load(), Resent: c.resent.Load()}
}
