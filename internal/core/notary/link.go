package notary

import (
	"quorate/internal/core/receipt"
	"quorate/internal/core/request"
)

// leaves has the hashes of each chain's facts, in the order of a query's numbers.
type leaves [len(receipt.Heads{})][]receipt.Hash

func (l *leaves) add(chain receipt.Chain, r *request.Record) {
	fact := r.Fact()
	l[chain] = append(l[chain], fact.Leaf(chain))
}

// links returns each chain's link, without a certificate, and the heads to sign for them.
func (l *leaves) links() (links [len(receipt.Heads{})]receipt.Source, heads receipt.Heads) {
	for chain := range l {
		link := receipt.Source{Seal: receipt.Seal{Chain: receipt.Chain(chain), Height: receipt.OnDemand}, Tree: receipt.NewTree(l[chain])}
		links[chain], heads[chain] = link, link.Head(link.Tree.Root())
	}
	return links, heads
}
