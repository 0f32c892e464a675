package main

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/btcsuite/btcd/address/v2"
	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/btcsuite/btcd/txscript/v2"
)

// The policies of a run with --treasuries.
const (
	reviewAbove  = 10_000_000
	reviewDelay  = time.Second
	reviewExpiry = 3 * time.Second
	firstWatched = 10 // addresses; midway, treasury raised gets all
	allAddresses = 20

	pausing = 1 // the one treasury that is ever paused
	raised  = 2
)

// The keys' names, beside the charter's requester.
const guest, ann, bob = "guest", "ann", "bob"

// everyTreasury stands for the path ADDRESS.all.
const everyTreasury = -1

func hasGuest(treasury int) bool { return treasury%2 == 1 }
func hasDelay(treasury int) bool { return treasury%3 == 1 } // the others need two approvals
func shares(treasury int) bool   { return treasury%3 == 2 }

// tenants are the clients and operators of a run with many treasuries.
type tenants struct {
	*session
	keys       map[string]ed25519.PrivateKey
	serial     atomic.Int64
	streamed   atomic.Uint64  // the cursor of the stream of all treasuries' events
	lastCredit atomic.Int64   // the amount of the latest deposit in it
	work       sync.WaitGroup // all that must end before the books are read

	mu        sync.Mutex
	finished  []entry      // each batch's Key and Orders
	addresses [][][]string // by wallet, treasury and index
}

// as is the API at a treasury's path, under a key.
func (t *tenants) as(key string, treasury int) *api {
	g := *t.api.group
	if suffix := strconv.Itoa(treasury); treasury != 0 {
		if treasury == everyTreasury {
			suffix = "all"
		}
		g.name, g.address, g.audience = g.name+"."+suffix, g.address+"."+suffix, g.audience+"/"+suffix
	}
	g.requester = t.keys[key]
	a := &api{group: &g, clients: t.api.clients}
	a.logIn()
	return a
}

func (t *tenants) operatorsOf(ctx context.Context, treasury int) *operators {
	return &operators{session: &session{options: t.options, api: t.as(t.api.listed.Name, treasury), rec: t.rec}, ctx: ctx}
}

// newTenants creates and funds the treasuries, by the manual's commands.
func newTenants(ctx context.Context, s *session, c *cluster) (*tenants, error) {
	t := &tenants{session: s, keys: map[string]ed25519.PrivateKey{s.api.listed.Name: s.api.requester}}
	for _, name := range []string{guest, ann, bob} {
		_, t.keys[name], _ = ed25519.GenerateKey(nil) // the system's source never fails
	}
	err := c.write("raised.toml", t.policy(raised, allAddresses))
	var files []string
	for treasury := range s.treasuries {
		name := fmt.Sprintf("policy-%d.toml", treasury)
		files, err = append(files, filepath.Join(c.dir, name)), errors.Join(err, c.write(name, t.policy(treasury, firstWatched)))
	}
	o := t.operatorsOf(ctx, 0)
	if err = errors.Join(err, o.command(o.quorum(), "rules", "propose", files[0]), o.command(o.quorum(), append([]string{"treasury", "create"}, files[1:]...)...)); err != nil {
		return nil, err
	}
	addresses, err := t.derive(ctx, allAddresses)
	if err != nil {
		return nil, err
	}
	t.addresses = append(t.addresses, addresses)
	for treasury := range s.treasuries {
		// Some start with one coin, and must fan it out.
		coins := 1 + treasury%4*100
		if err := t.mint(ctx, deposit{Address: addresses[treasury][0], Amount: refillAmount / int64(coins)}, coins); err != nil {
			return nil, err
		}
		if t.screening && screens(treasury) {
			if err := t.releaseFunding(ctx, treasury, coins); err != nil {
				return nil, err
			}
		}
	}
	return t, nil
}

// derive returns the present wallet's addresses, by treasury and index, up to the last one.
func (t *tenants) derive(ctx context.Context, last int) ([][]string, error) {
	addresses := make([][]string, t.treasuries)
	for treasury := range addresses {
		derived, err := commandLines[deposit](ctx, t.session, fmt.Sprint(treasury), "address", "0", "--count", fmt.Sprint(last+1))
		if err != nil {
			return nil, err
		}
		for _, d := range derived {
			addresses[treasury] = append(addresses[treasury], d.Address)
		}
	}
	return addresses, nil
}

func (t *tenants) policy(treasury, addresses int) string {
	text := fmt.Sprintf("version = 1\naddresses = %d\nreview_above = %d\n", addresses, reviewAbove)
	list := func(role, name string) {
		text += fmt.Sprintf("[[%s]]\nname = %q\nkey = \"%x\"\n", role, name, t.keys[name].Public())
		if t.soak && role == "requester" {
			text += soakLimit
		}
	}
	if t.screening && screens(treasury) {
		text += "screen_deposits = true\n"
	}
	if t.soak {
		text += soakWindow + soakLimit
	}
	if shares(treasury) {
		text += "share_up_to = 5\nshare_wait = \"300ms\"\n"
	}
	if treasury%4 == 3 {
		text += "max_coins = 100\nmerge_fee_rate = 5\n"
	}
	if hasDelay(treasury) {
		text += fmt.Sprintf("delay = %q\n", reviewDelay)
	} else {
		text += fmt.Sprintf("approvals = 2\nexpiry = %q\n", reviewExpiry)
		list("approver", ann)
		list("approver", bob)
	}
	if list("requester", t.api.listed.Name); hasGuest(treasury) {
		list("requester", guest)
	}
	return text
}

func (t *tenants) mint(ctx context.Context, d deposit, count int) error {
	return ledger{t.ledger.client, scriptOf(d.Address)}.mint(ctx, fmt.Sprint(d.Amount), count, d.Amount)
}

// scriptOf returns nil for what is no address.
func scriptOf(text string) []byte {
	decoded, err := address.DecodeAddress(text, &chaincfg.RegressionNetParams)
	if err != nil {
		return nil
	}
	script, _ := txscript.PayToAddrScript(decoded)
	return script
}

// commandLines runs a command that prints a line of JSON for each item.
func commandLines[T any](ctx context.Context, s *session, treasury string, args ...string) (items []T, err error) {
	out, err := exec.CommandContext(ctx, s.program, append(args, "--json", "--dir", s.dir, "--treasury", s.api.name+"."+treasury)...).Output()
	for lines := json.NewDecoder(bytes.NewReader(out)); err == nil && lines.More(); {
		var item T
		err = lines.Decode(&item)
		items = append(items, item)
	}
	if err != nil {
		return nil, fmt.Errorf("quorate %v: %w", args, err)
	}
	return items, nil
}

// load is like the session's.
func (t *tenants) load(ctx context.Context, c *cluster) error {
	ctx, cancel := context.WithCancel(ctx)
	defer t.tasks.Wait()
	defer t.work.Wait()
	defer cancel()
	t.watchBooks(ctx)
	t.work.Go(func() { t.offerOrders(ctx) })
	t.work.Go(func() { t.offerDeposits(ctx) })
	t.work.Go(func() { t.pauseOne(ctx) })
	t.work.Go(func() { t.raiseAddresses(ctx) })
	for treasury := range t.treasuries {
		if t.screening && screens(treasury) {
			t.work.Go(func() { t.screen(ctx, treasury) })
		}
	}
	if err := newFaults(ctx, t.session, c).inject(); err != nil {
		return err
	}
	t.work.Wait()
	if t.screening {
		if err := t.returnInCalm(ctx); err != nil {
			return err
		}
	}
	return t.closeBooks(ctx)
}

func (t *tenants) pauseOne(ctx context.Context) {
	o := t.operatorsOf(ctx, pausing)
	defer o.tasks.Wait()
	for o.version = o.awaitRules(0).Version; !o.failed && sleep(ctx, 2*t.faultLength) && t.rec.now() < t.duration; {
		t.changing.RLock()
		o.catchUp()
		o.pause()
		sleep(ctx, reviewDelay)
		o.resume()
		t.changing.RUnlock()
	}
}

func (t *tenants) raiseAddresses(ctx context.Context) {
	o := t.operatorsOf(ctx, raised)
	defer o.tasks.Wait()
	o.version = o.awaitRules(0).Version
	sleep(ctx, t.duration/2)
	t.changing.RLock()
	defer t.changing.RUnlock()
	o.catchUp()
	o.change(entry{Kind: kindBegin, Note: watching}, o.quorum(), "rules", "propose", filepath.Join(t.dir, "raised.toml"))
}
