package main

import (
	"cmp"

	"quorate/internal/chain"
	"quorate/internal/core/ledger"
	"quorate/internal/identity/directory"
)

// ledgerNodes has a client of the ledger node of each treasury in a directory.
type ledgerNodes struct {
	own    ledger.Node
	others map[string]ledger.Node // by script
}

func (f *treasuryFlags) openLedgers() (ledgerNodes, error) {
	all, own, err := f.loadDirectory()
	if err != nil {
		return ledgerNodes{}, err
	}
	return ledgersOf(all, own), nil
}

func ledgersOf(all *directory.Directory, own *directory.Treasury) ledgerNodes {
	nodes := ledgerNodes{chain.Open(own.Ledger), map[string]ledger.Node{}}
	for _, t := range all.Treasuries {
		if t != own {
			nodes.others[string(t.Charter.Wallet().Script())] = chain.Open(t.Ledger)
		}
	}
	return nodes
}

// of returns the node of a script. For one that the directory lacks, that is the treasury's own.
func (n ledgerNodes) of(script []byte) ledger.Node { return cmp.Or(n.others[string(script)], n.own) }

func (n ledgerNodes) close() {
	n.own.Close()
	for _, node := range n.others {
		node.Close()
	}
}
