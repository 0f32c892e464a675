package regtest

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"quorate/client"
	"quorate/internal/base/bitcoin"
	"quorate/internal/chain/btc/rpc"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/directory"
	"quorate/internal/identity/keys"
	"quorate/internal/lab/local"
	"quorate/internal/ops/members"
	"quorate/internal/ops/succession"
	"quorate/internal/server/config"
)

// Options describe a 5-of-7 group.
type Options struct {
	Program       string // quorate
	Name          string
	Nodes         [7]int // that each signer follows
	PlanVersion   int    // or else the latest
	Confirmations uint32
	Addresses     uint32             // that the first policy watches
	Handover      string             // the predecessor's file, if there is one
	Requester     ed25519.PrivateKey // or else a new key
}

// Group is seven signer processes. Its folder has what a client needs, and a folder for each operator.
type Group struct {
	Options
	Dir     string
	Charter *charter.Charter
	Keys    []*keys.Signer
	Signers []*local.Process
	Pages   []string       // the URLs of their status pages
	Client  *client.Client // the requester's

	listing directory.Treasury
	names   []string // of the operators
}

// Found makes a group whose charter starts at the present tip, founds it as operators would, and starts it.
func (n *Network) Found(ctx context.Context, o Options) (*Group, error) {
	g := &Group{Options: o, Dir: filepath.Join(n.dir, o.Name)}
	tip, err := n.Nodes[0].Tip(ctx, rpc.Block{})
	if err != nil {
		return nil, err
	}
	requester, err := g.makeCharter(tip)
	if err != nil {
		return nil, err
	}
	g.listing = directory.Treasury{Name: o.Name, Charter: g.Charter, CharterFile: filepath.Join(g.Dir, "charter.toml"), Listed: map[string]directory.Signer{}}
	for i := range g.Keys {
		if err := g.configure(n, i); err != nil {
			return nil, err
		}
	}
	err = errors.Join(g.Charter.Save(g.listing.CharterFile), g.List(), keys.SaveKey(filepath.Join(g.Dir, directory.RequesterFile), requester, keys.Plain()))
	for i := 0; i < len(g.Signers) && err == nil; i++ {
		err = g.initSigner(ctx, i)
	}
	for i := 0; i < len(g.Signers) && err == nil; i++ {
		err = g.Signers[i].Restart()
	}
	if err != nil {
		return nil, err
	}
	if g.Client, err = client.Open(filepath.Join(g.Dir, directory.FileName), o.Name, requester); err != nil {
		return nil, err
	}
	return g, g.AwaitSigning(ctx, 0, 1, 2, 3, 4, 5, 6)
}

func (g *Group) initSigner(ctx context.Context, i int) error {
	args := []string{"init", "--config", g.File(i, "signer.toml")}
	if g.Handover != "" {
		args = append(args, "--handover", g.Handover)
	}
	_, err := g.Run(ctx, args...)
	return err
}

func (g *Group) makeCharter(start rpc.Block) (ed25519.PrivateKey, error) {
	var err error
	if g.Requester == nil {
		if _, g.Requester, err = ed25519.GenerateKey(nil); err != nil {
			return nil, err
		}
	}
	requester, public := g.Requester, g.Requester.Public().(ed25519.PublicKey)
	c := charter.Charter{Network: bitcoin.Regtest, Threshold: 5, PlanVersion: cmp.Or(g.PlanVersion, treasury.Version)}
	c.Policy = charter.Policy{Addresses: g.Addresses, Requesters: []charter.Requester{{Name: "exchange", Key: public}}}
	for i := range g.Nodes {
		k, err := keys.NewSigner()
		if err != nil {
			return nil, err
		}
		g.Keys, c.Members = append(g.Keys, k), append(c.Members, k.Member(fmt.Sprint("signer", i)))
	}
	if c.Chain, err = charter.ParseChain(fmt.Sprintf("%d:%s", start.Height, start.Hash), g.Confirmations); err != nil {
		return nil, err
	}
	if g.Charter, err = charter.New(c); err != nil || g.Handover == "" {
		return requester, err
	}
	handover, err := os.ReadFile(g.Handover)
	if err == nil {
		g.Charter, err = succession.Charter(g.Charter, bytes.NewReader(handover))
	}
	return requester, err
}

// configure writes a founder's folder.
func (g *Group) configure(n *Network, i int) error {
	g.names, g.Signers, g.Pages = append(g.names, g.Charter.Members[i].Name), append(g.Signers, nil), append(g.Pages, "")
	at, err := g.settle(n, i)
	g.listing.Signers = append(g.listing.Signers, at)
	return err
}

// settle writes the folder of a seat's operator, with new ports, and gives it a process that has yet to start.
func (g *Group) settle(n *Network, i int) (directory.Signer, error) {
	at, err := n.addresses()
	if err != nil {
		return directory.Signer{}, err
	}
	file := config.File{
		Directory: filepath.Join("..", directory.FileName), Data: "data", PlainKeys: true,
		Peer: config.Peer{Listen: at[0]}, API: config.API{Listen: at[1]}, Admin: config.Admin{Listen: at[2]},
		Bitcoin: n.Nodes[g.Nodes[i]].Endpoint, Groups: []config.Group{{Treasury: g.Name, Keys: "signer.key"}},
	}
	p := local.NewProcess(g.names[i], g.File(i, "log"), g.Program, "signer", "--config", g.File(i, "signer.toml"))
	g.Signers[i], g.Pages[i], n.processes = p, "http://"+at[2], append(n.processes, p)
	g.listing.Listed[g.names[i]] = directory.Signer{Peer: at[0], API: "http://" + at[1]}
	return g.listing.Listed[g.names[i]],
		errors.Join(os.MkdirAll(g.File(i, ""), 0o700), file.Save(g.File(i, "signer.toml")), g.Keys[i].Save(g.File(i, "signer.key"), keys.Plain()))
}

// Admit starts a newcomer for a seat, with the leaver's wallet key unless that is lost, and returns its card once it
// waits. The seat's number stands for the newcomer from then on. The leaver's process runs on.
func (g *Group) Admit(ctx context.Context, n *Network, seat int, name string, lost bool) (cardFile string, _ error) {
	wallets := g.Keys[seat].WalletKeys()
	if lost {
		wallets = nil
	}
	present, err := members.Present(ctx, &g.listing, 0)
	if err != nil {
		return "", err
	}
	k, err := members.NewKeys(present, wallets)
	if err != nil {
		return "", err
	}
	g.names[seat], g.Keys[seat] = name, k
	at, err := g.settle(n, seat)
	card, cardFile := k.Consent(g.Charter, name, charter.Hints(at)), g.File(seat, name+".card")
	if err := errors.Join(err, card.Save(cardFile), g.Signers[seat].Restart()); err != nil {
		return "", err
	}
	return cardFile, Await(ctx, func() error { return members.CheckWaiting(ctx, &g.listing, *card.Member) })
}

// Operator returns the name of a seat's.
func (g *Group) Operator(seat int) string { return g.names[seat] }

// List writes the group's directory, with other groups in it too.
func (g *Group) List(others ...*Group) error {
	all := directory.Directory{Treasuries: []*directory.Treasury{&g.listing}}
	for _, other := range others {
		all.Treasuries = append(all.Treasuries, &other.listing)
	}
	return all.Save(filepath.Join(g.Dir, directory.FileName))
}

// Script returns the script of a treasury's deposit address, or with index 0 of its home.
func (g *Group) Script(treasury, index uint32) []byte {
	return g.Charter.Deriver().Script(bitcoin.Place{Treasury: treasury, Index: index})
}

// File returns the path of an operator's signer.toml, signer.key, log or data.
func (g *Group) File(signer int, name string) string {
	return filepath.Join(g.Dir, g.names[signer], name)
}

// Run runs a quorate command in the group's folder, and returns its output.
func (g *Group) Run(ctx context.Context, args ...string) (string, error) {
	cmd := exec.CommandContext(ctx, g.Program, args...)
	cmd.Dir, cmd.Env = g.Dir, append(os.Environ(), "HOME="+g.Dir, "XDG_CACHE_HOME=")
	out, err := cmd.CombinedOutput()
	if err != nil {
		err = fmt.Errorf("quorate %s: %w\n%s", strings.Join(args, " "), err, out)
	}
	return string(out), err
}

// AwaitSigning returns once these signers are ready, and sign.
func (g *Group) AwaitSigning(ctx context.Context, signers ...int) error {
	return Await(ctx, func() error {
		for _, i := range signers {
			if h, err := g.Client.Health(ctx, i); err != nil {
				return errors.Join(err, g.Signers[i].Err())
			} else if !h.Ready || !h.Signing {
				return fmt.Errorf("signer %d is %s: %v", i, h.Phase, h.Stalls)
			}
		}
		return nil
	})
}
