package node

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store"
	"quorate/internal/chain/protocol"
	"quorate/internal/chain/remote"
	"quorate/internal/core/ledger"
	plan "quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/directory"
)

// routes says where the directory's treasuries live. It never changes; a new one replaces it.
type routes struct {
	address   string                // the node's own
	here      map[string]bool       // by script
	openings  map[string]uint64     // the positions that the charters of those name
	elsewhere map[string]*neighbour // by script
	nodes     map[string]*neighbour // by address
	// rooted are those of elsewhere whose group may have begun with the coins that they have here.
	rooted map[string]bool

	stopCollecting context.CancelFunc
}

// neighbour is another node.
type neighbour struct {
	directory.Endpoint
	client    *remote.Client
	questions *remote.Client // for calls that anyone can cause
	collector *collector
}

func (r *routes) lists(script string) bool { return r.here[script] || r.elsewhere[script] != nil }

// elsewhere returns the other node where an address lives, if this one knows of any.
func (n *Node) elsewhere(script string) *neighbour {
	return n.routes.Load().elsewhere[n.claimant(script)]
}

// claimant returns the script of the group that is claiming an address, or else the address's own.
func (n *Node) claimant(script string) string {
	if group, claimed := n.claims.Load(script); claimed {
		return group.(string)
	}
	return script
}

// checkHere refuses an address that lives on another node.
func (n *Node) checkHere(script []byte) error {
	if other := n.elsewhere(string(script)); other != nil {
		return refusal("script: this address lives on the node at " + other.Address)
	}
	return nil
}

// checkOwn fails once an account's coins belong on another node, or to a group that has come to watch its address.
func (n *Node) checkOwn(a *account) error {
	if w, _ := n.watcherAt(a.script); w != nil {
		return errors.New("a group has begun to watch this address")
	}
	return n.checkHere(a.script)
}

// watcherAt is [addressBook.find], but leaves a group in the directory its own address, whoever else derives it.
func (n *Node) watcherAt(script []byte) (*watcher, protocol.Place) {
	if n.routes.Load().lists(string(script)) {
		return nil, protocol.Place{}
	}
	return n.addresses.find(script)
}

func (r *routes) close() {
	if r.stopCollecting != nil {
		r.stopCollecting()
	}
	for _, other := range r.nodes {
		other.client.Close()
		other.questions.Close()
	}
}

// enter holds the account that has the coins of an address, unless that lives on another node.
func (n *Node) enter(script []byte) (*account, protocol.Place, error) {
	w, at := n.watcherAt(script)
	if w != nil {
		script = w.script
	}
	if err := n.checkHere(script); err != nil {
		return nil, at, err
	}
	a, err := n.hold(script)
	if err == nil {
		err = n.checkHere(script) // again, now that a new directory can't overlook the account
	}
	if err != nil {
		n.letGo(a)
	}
	return a, at, err
}

// errMisplaced is in the error for treasuries that a directory places away from their coins.
var errMisplaced = errors.New("a treasury can't move")

// UseDirectory tells the node where the treasuries live: those whose ledger is at address here,
// the others on other nodes. Call it again when a treasury is added.
//
// A treasury that has spent or watches addresses here stays here, whatever the directory says. One that may have begun here
// keeps its coins here, out of reach. Both give an error that wraps errMisplaced, and the rest of the
// directory still holds. Any other coins follow their owner: see strays.go. But if the folder also lacks every
// treasury that is placed here, it is another node's, and nothing of the directory is used.
func (n *Node) UseDirectory(d *directory.Directory, address string) error {
	next := &routes{address: address, here: map[string]bool{}, openings: map[string]uint64{}, elsewhere: map[string]*neighbour{}, nodes: map[string]*neighbour{}, rooted: map[string]bool{}}
	n.placing.Lock()
	defer n.placing.Unlock()
	var (
		marks           store.Batch
		misplaced       error
		expected, known int // treasuries that are placed here, and those that have been before
	)
	for _, t := range d.Treasuries {
		script, at := string(t.Charter.Wallet().Script()), t.Ledger.Address
		mark, err := n.kv.Get(placedKey(script))
		if err != nil {
			return n.fatal(err)
		}
		held, err := n.totalsOf([]byte(script))
		if err != nil {
			return err
		}
		if at == address {
			if expected++; mark != nil || held.Head > 0 {
				known++
			}
			if next.here[script], next.openings[script] = true, t.Charter.Opening.Position; mark == nil {
				marks.Set(placedKey(script), []byte{})
			}
			continue
		}
		_, watched := n.addresses.watcherOf([]byte(script))
		spent, rooted := held.Spends > 0 || held.Mempool > 0 || watched > 0, held.Head > 0 && mark != nil
		if opening := t.Charter.Opening; !spent && !rooted && opening.Position > 0 && held.Head >= opening.Position {
			if rooted, err = n.hasOpening([]byte(script), opening); err != nil {
				return err
			}
		}
		if spent || rooted {
			misplaced = errors.Join(misplaced, fmt.Errorf("%w: %s has its coins on this node, %s, but the directory places it at %s", errMisplaced, t.Name, address, at))
		} else if mark != nil {
			marks.Delete(placedKey(script))
		}
		if spent {
			next.here[script] = true
			continue
		}
		if next.nodes[at] == nil {
			client := remote.New(at, t.Ledger.Key).WithCredential(n.Key)
			next.nodes[at] = &neighbour{t.Ledger, client, client.WithCallLimit(maxQuestions), n.newCollector(at, client)}
		}
		next.elsewhere[script], next.rooted[script] = next.nodes[at], rooted
	}
	if misplaced != nil && expected > 0 && known == 0 {
		next.close()
		return fmt.Errorf("the data folder seems to be another node's: it has none of the treasuries that are placed at %s, and has others' coins; check the folder and the address", address)
	}
	if marks.Len() > 0 {
		if err := n.commit(&marks, new(filing)); err != nil {
			return err
		}
	}
	collecting, stop := context.WithCancel(n.ctx)
	next.stopCollecting = stop
	n.routes.Swap(next).close()
	for _, other := range next.nodes {
		n.spawn(func() { other.collector.run(collecting) })
		n.spawn(func() { n.keepReconciled(collecting, next, other) })
	}
	for _, t := range d.Treasuries {
		script := string(t.Charter.Wallet().Script())
		n.outbox.dispatch(recovered + script)
		n.outbox.dispatch(script)
	}
	n.workers.Go(func() { n.forwardStrays(next) })
	return misplaced
}

// hasOpening reports whether the coins that a charter begins with are on this node.
func (n *Node) hasOpening(script []byte, opening charter.Opening) (bool, error) {
	a, err := n.hold(script)
	defer n.letGo(a)
	if err != nil {
		return false, err
	}
	a.mu.Lock()
	pages := a.coins.freeze(opening.Position)
	a.mu.Unlock()
	digest, err := plan.Digest(func(each func([]bitcoin.Coin) error) (err error) {
		for i := 0; i < len(pages) && err == nil; i++ {
			err = each(pages[i].appendUnspent(nil, opening.Position))
		}
		return err
	})
	return digest == opening.Digest, err
}

// totalsOf returns the totals that this node has for script, wherever that lives.
func (n *Node) totalsOf(script []byte) (ledger.Totals, error) {
	a, err := n.hold(script)
	defer n.letGo(a)
	return a.state(), err
}

// mayDeposit reports whether the holder of key may create coins: a ledger node, or a faucet key.
func (n *Node) mayDeposit(key ed25519.PublicKey) bool {
	for _, other := range n.routes.Load().nodes {
		if key.Equal(other.Key) {
			return true
		}
	}
	return key.Equal(n.Key.Public()) || slices.ContainsFunc(n.FaucetKeys, func(k ed25519.PublicKey) bool { return key.Equal(k) })
}
