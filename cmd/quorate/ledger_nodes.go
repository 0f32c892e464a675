package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"quorate/internal/chain"
	"quorate/internal/chain/btc/rpc"
	"quorate/internal/core/ledger"
	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/directory"
	"quorate/internal/server/config"
)

// ledgerNodes has a client of the ledger node of each treasury in a directory that is on one back end.
type ledgerNodes struct {
	own    ledger.Node
	others map[string]ledger.Node // by script

	listed  []*directory.Treasury // own's first
	bitcoin rpc.Endpoint
}

// bitcoinNode returns the caller's own node, if the charter needs one.
func (f *treasuryFlags) bitcoinNode(c *charter.Charter) (rpc.Endpoint, error) {
	if !c.OnBitcoin() {
		return rpc.Endpoint{}, nil
	}
	return f.ownNode()
}

func (f *treasuryFlags) ownNode() (rpc.Endpoint, error) {
	path := cmp.Or(f.node, filepath.Join(f.dir, "signer.toml"))
	if !exists(path) {
		return rpc.Endpoint{}, usageError("%s does not exist: with --node, name a file whose [bitcoin] table names your own node", path)
	}
	return config.LoadBitcoin(path)
}

// openLedgers also covers charters that the directory may lack. It watches the wallets that the session knows of, which
// may be more than the directory's files show.
func (s session) openLedgers(unlisted ...*charter.Charter) (ledgerNodes, error) {
	all, own, err := s.loadDirectory()
	if err != nil {
		return ledgerNodes{}, err
	}
	own = latest(own, s.Committee())
	node, err := s.bitcoinNode(own.Charter)
	if err != nil {
		return ledgerNodes{}, err
	}
	return ledgersOf(all, own, node, unlisted...)
}

// latest returns a listed group under a committee, if that is later than its files'.
func latest(t *directory.Treasury, members *charter.Committee) *directory.Treasury {
	if members == nil || members.Era() <= t.Committee().Era() {
		return t
	}
	return t.Under(members)
}

func ledgersOf(all *directory.Directory, own *directory.Treasury, node rpc.Endpoint, unlisted ...*charter.Charter) (ledgerNodes, error) {
	var others []*directory.Treasury
	for _, c := range unlisted {
		others = append(others, &directory.Treasury{Charter: c, Ledger: own.Ledger})
	}
	first, err := chain.ForCommand(own, node)
	nodes := ledgerNodes{first, map[string]ledger.Node{}, []*directory.Treasury{own}, node}
	for _, t := range append(others, all.Treasuries...) {
		if err == nil && t.Charter != own.Charter && t.Charter.OnBitcoin() == own.Charter.OnBitcoin() {
			nodes.others[string(t.Charter.Wallet().Script())], err = chain.ForCommand(t, node)
			nodes.listed = append(nodes.listed, t)
		}
	}
	return nodes, err // none has connected yet
}

// find returns the place in listed of the group with an address, or -1.
func (n *ledgerNodes) find(address string) int {
	return slices.IndexFunc(n.listed, func(t *directory.Treasury) bool { return t.Charter.Address() == address })
}

// charterOf returns that of the listed group with an address, or nil.
func (n *ledgerNodes) charterOf(address string) *charter.Charter {
	if i := n.find(address); i >= 0 {
		return n.listed[i].Charter
	}
	return nil
}

// committeeOf is charterOf for the group's last committee.
func (n *ledgerNodes) committeeOf(address string) *charter.Committee {
	if i := n.find(address); i >= 0 {
		return n.listed[i].Committee()
	}
	return nil
}

// learn takes a listed group's committee, for its next search. It may be nil.
func (n *ledgerNodes) learn(members *charter.Committee) {
	for i, t := range n.listed {
		if members != nil && t.Charter.Fingerprint() == members.Charter.Fingerprint() {
			n.listed[i] = latest(t, members)
		}
	}
}

// search has the node of a stopped group find that group's addresses. It does nothing if the directory lacks the group.
func (n *ledgerNodes) search(ctx context.Context, address string, known ledger.Extent) error {
	i := n.find(address)
	if i < 0 {
		return nil
	}
	node, searched, err := chain.Search(ctx, n.listed[i], n.bitcoin, chain.Sought{Treasury: request.All, Known: known, Salvage: true, CutShort: warnCutShort})
	if err != nil {
		return err
	} else if searched != nil {
		fmt.Fprintf(os.Stderr, "Searched the first %d treasuries of %s, each past its last known address: treasury 0 up to index %d. Coins beyond that are not seen.\n",
			len(searched), address, searched[0])
	}
	if script := string(n.listed[i].Charter.Wallet().Script()); i == 0 {
		n.own, node = node, n.own
	} else {
		n.others[script], node = node, n.others[script]
	}
	node.Close()
	return nil
}

// of returns the node of a script. For one that the directory lacks, that is the treasury's own.
func (n *ledgerNodes) of(script []byte) ledger.Node { return cmp.Or(n.others[string(script)], n.own) }

func (n *ledgerNodes) close() {
	n.own.Close()
	for _, node := range n.others {
		node.Close()
	}
}

// warnCutShort is for a search that has covered the counts which operators or data folders gave. Dust must not stop that.
func warnCutShort(err error) { fmt.Fprintf(os.Stderr, "Warning: %v.\n", err) }
