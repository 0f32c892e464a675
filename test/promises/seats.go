package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
)

// keySecret locks the keys that a run makes. It is an identity of age, which takes no time to stretch, and it is public.
const keySecret = "AGE-SECRET-KEY-1GFPYYSJZGFPYYSJZGFPYYSJZGFPYYSJZGFPYYSJZGFPYYSJZGFPQ4EGAEX" //nolint:gosec // see above

// seatEpisodes each give s[0]'s seat to a new identity. It keeps its name and its wallet key, so that its links stay
// behind their proxies, and any five signers can still pay. Payments must go on through all but the last.
var seatEpisodes = []episode{
	changingSeat(func(f *faults, s []int, c change) { // the leaver is gone with its disk, and one of the others misses the change
		f.wipe(s[:1])
		f.must(os.Rename(c.keys, f.cluster.key(s[0])))
		if f.disks {
			f.must(quorate(f.ctx, f.program, "backup", "init", "--config", f.cluster.config(s[0])))
		}
		f.start(s[:1])
		f.kill(s[1:2])
		f.awaitChange(c, s[2:])
		f.hold()
	}),
	changingSeat(func(f *faults, s []int, c change) { // a running signer rotates, and gives the last vote itself
		f.offer(s[0], c)
		f.freeze(s[1:2])
		f.awaitChange(c, append(s[3:7:7], s[0]))
	}),
	changingSeat(func(f *faults, s []int, c change) { // all crash somewhere in the hand-over, and the one that rotates returns with only its new key
		f.offer(s[0], c)
		f.crashInHandOver(c, s[1:6], s)
		f.start(s[1:])
		c.absent = true
		f.awaitChange(c, s[1:6])
		f.resume()
	}),
}

// crashInHandOver has five operators vote, and kills some signers a moment after the last has begun to.
func (f *faults) crashInHandOver(c change, voters, victims []int) {
	f.await("four operators can't vote", func() bool { return f.voteFor(f.ctx, c, voters[:4]) == nil })
	f.outage()
	ctx, stop := context.WithCancel(f.ctx)
	var last sync.WaitGroup
	last.Go(func() { _ = f.voteFor(ctx, c, voters[4:]) })
	f.moment()
	f.kill(victims)
	stop()
	last.Wait()
}

// A change is a new wallet, or a new identity for a seat, with the files that "quorate keygen" has written.
type change struct {
	name     string
	command  []string // unless it is "members propose"
	proposal []string // its arguments
	seat     int
	keys     string
	absent   bool   // its signer is down
	after    uint64 // the era in which the present members took their seats
}

// changingSeat keeps the other votes out of an episode, since they could use the key that it retires.
func changingSeat(play func(f *faults, s []int, c change)) episode {
	return func(f *faults, s []int) {
		f.oneEra.Lock()
		defer f.oneEra.Unlock()
		f.changing.Lock()
		defer f.changing.Unlock()
		c, err := f.newIdentity(s[0])
		if f.must(err); err != nil {
			return
		}
		play(f, s, c)
		if _, err := os.Stat(c.keys); err == nil { // the operator destroys the old identity
			f.must(cmp.Or(os.Rename(c.keys, f.cluster.key(c.seat)), f.cluster.writeConfig(c.seat)))
		}
	}
}

func (c *cluster) key(member int) string {
	return filepath.Join(c.dir, "hosts", fmt.Sprint("n", member), "main.key")
}

func (f *faults) newIdentity(seat int) (change, error) {
	dir, err := os.MkdirTemp(f.cluster.dir, "identity")
	if err != nil {
		return change{}, err
	}
	name := fmt.Sprint("operator", seat)
	file := filepath.Join(dir, name+".card")
	c := change{
		name: fmt.Sprint("a new identity in seat ", seat), proposal: []string{"--replace", name, file},
		seat: seat, keys: filepath.Join(dir, "signer.key"), after: f.seatedEra,
	}
	var card struct{ Member member }
	err = quorate(f.ctx, f.program, "keygen", "signer", "--name", name, "--dir", dir, "--for", f.api.charterFile, "--wallet", f.cluster.key(seat))
	if err = cmp.Or(err, readTOML(file, &card)); err == nil {
		f.api.cards[seat] = card.Member
		f.rec.add(entry{Kind: kindCard, Signer: seat, Identity: card.Member.Identity, Call: f.rec.now()})
	}
	return c, err
}

// offer has a running signer load its next identity.
func (f *faults) offer(signer int, c change) {
	f.each("give a next identity to", []int{signer}, func(node int) error {
		config, err := os.ReadFile(f.cluster.config(node))
		if err != nil {
			return err
		}
		err = os.WriteFile(f.cluster.config(node), fmt.Appendf(config, "next_keys = %q\n", c.keys), 0o600)
		return cmp.Or(err, f.cluster.signal(node, syscall.SIGHUP))
	})
}

func (f *faults) voteFor(ctx context.Context, c change, voters []int) error {
	errs := make([]error, len(voters))
	var all sync.WaitGroup
	for i, voter := range voters {
		all.Go(func() {
			command := c.command
			if command == nil {
				command = []string{"members", "propose", fmt.Sprint("--absent=", c.absent)}
			}
			flags := []string{"--dir", f.dir, "--key", f.cluster.key(voter), "--timeout", "5s"}
			errs[i] = quorate(ctx, f.program, slices.Concat(command, flags, c.proposal)...)
		})
	}
	all.Wait()
	return errors.Join(errs...)
}

// awaitChange has some operators vote until the change is in force. They are refused while a signer has yet to start.
func (f *faults) awaitChange(c change, voters []int) {
	var refusal error
	changed := func() bool {
		_, eras, _ := fetch[struct{ Era uint64 }](f.ctx, f.api, voters[0], "eras", nil, nil)
		f.seatedEra = max(f.seatedEra, eras.Era)
		return f.seatedEra > c.after
	}
	if !eventually(f.ctx, func() bool { refusal = f.voteFor(f.ctx, c, voters); return changed() }) {
		f.must(errors.Join(fmt.Errorf("%s is not in force after %v", c.name, patience), refusal))
		return
	}
	f.rec.add(entry{Kind: kindSeated, Signer: c.seat, Cursor: f.seatedEra, Return: f.rec.now()})
	fmt.Fprintf(os.Stderr, "%7.2fs operators: %s is in force from era %d on\n", f.rec.now().Seconds(), c.name, f.seatedEra)
}

// withSeatChanges puts a change of a seat after each two episodes with --seats. Otherwise a usual run has only the first.
func (f *faults) withSeatChanges(deck []episode, usual bool) (dealt []episode) {
	usual = usual && f.upgradeFrom == "" && f.treasuries == 0 && f.eras == 0 && f.wallets == 0
	first := cmp.Or(f.seats, int(f.seed%3)+3) - 1
	if usual {
		f.owedChange = seatEpisodes[first%len(seatEpisodes)]
	}
	for i, e := range deck {
		dealt = append(dealt, e)
		if i%2 == 1 && f.seats > 0 || i == 1 && usual {
			dealt = append(dealt, seatEpisodes[(first+i/2)%len(seatEpisodes)])
		}
	}
	return dealt
}
