package node

import (
	"crypto/ed25519"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/chain/remote"
	"quorate/internal/identity/directory"
)

// routes says which treasuries live on other nodes. It never changes; a new one replaces it.
type routes struct {
	elsewhere map[string]*neighbour // by script
}

// neighbour is another node.
type neighbour struct {
	directory.Endpoint
	client *remote.Client
}

// UseDirectory tells the node where the treasuries live: those whose ledger is at address here,
// the others on other nodes. Call it again when a treasury is added. A treasury can't move.
func (n *Node) UseDirectory(d *directory.Directory, address string) error {
	var here [][]byte
	next, neighbours := &routes{elsewhere: map[string]*neighbour{}}, map[string]*neighbour{}
	for _, t := range d.Treasuries {
		script := t.Charter.Wallet().Script()
		if t.Ledger.Address == address {
			here = append(here, script)
			continue
		}
		if a := n.find(script); a != nil && a.state().Head > 0 {
			return refusal("treasury " + t.Name + " has its coins on this node, " + address + ", but the directory places it at " + t.Ledger.Address)
		}
		if neighbours[t.Ledger.Address] == nil {
			neighbours[t.Ledger.Address] = &neighbour{t.Ledger, remote.New(t.Ledger.Address, t.Ledger.Key).WithCredential(n.Key)}
		}
		next.elsewhere[string(script)] = neighbours[t.Ledger.Address]
	}
	if err := n.register(here...); err != nil {
		return err
	}
	n.routes.Swap(next).close()
	return nil
}

func (r *routes) close() {
	for _, other := range r.elsewhere {
		other.client.Close()
	}
}

// isTreasury reports whether a payment to script must arrive as a deposit, here or on another
// node. The ledger keeps no coins for other addresses, since nobody asks for them.
func (n *Node) isTreasury(script []byte) bool {
	return bitcoin.IsP2WSH(script) && (n.routes.Load().elsewhere[string(script)] != nil || n.find(script) != nil)
}

// mayDeposit reports whether the holder of key may create coins: a ledger node, or a faucet key.
func (n *Node) mayDeposit(key ed25519.PublicKey) bool {
	for _, other := range n.routes.Load().elsewhere {
		if key.Equal(other.Key) {
			return true
		}
	}
	return key.Equal(n.Key.Public()) || slices.ContainsFunc(n.FaucetKeys, func(k ed25519.PublicKey) bool { return key.Equal(k) })
}
