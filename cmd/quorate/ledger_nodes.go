package main

import (
	"cmp"

	"quorate/internal/chain/remote"
)

// ledgerNodes has a client of the ledger node of each treasury in a directory.
type ledgerNodes struct {
	own    *remote.Client
	others map[string]*remote.Client // by script
}

func (f *treasuryFlags) openLedgers() (ledgerNodes, error) {
	all, own, err := f.loadDirectory()
	if err != nil {
		return ledgerNodes{}, err
	}
	nodes := ledgerNodes{remote.New(own.Ledger.Address, own.Ledger.Key), map[string]*remote.Client{}}
	for _, t := range all.Treasuries {
		if t != own {
			nodes.others[string(t.Charter.Wallet().Script())] = remote.New(t.Ledger.Address, t.Ledger.Key)
		}
	}
	return nodes, nil
}

// of returns the node of a script. For one that the directory lacks, that is the treasury's own.
func (n ledgerNodes) of(script []byte) *remote.Client { return cmp.Or(n.others[string(script)], n.own) }

func (n ledgerNodes) close() {
	n.own.Close()
	for _, node := range n.others {
		node.Close()
	}
}
