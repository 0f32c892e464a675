package main

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/pelletier/go-toml/v2"
)

// dearFeeRate holds under the volume limit, so that fees are a third of what leaves.
const dearFeeRate = 50

// shareWait is long enough for a light load to share transactions.
const shareWait = "100ms"

type policy struct {
	Version       int         `toml:"version"`
	VolumeLimit   int64       `toml:"volume_limit"`
	VolumeWindow  string      `toml:"volume_window,omitempty"`
	MinFeeRate    int         `toml:"min_fee_rate,omitempty"`
	MaxFeeRate    int         `toml:"max_fee_rate,omitempty"`
	MaxFeePercent float64     `toml:"max_fee_percent,omitempty"`
	ShareUpTo     int         `toml:"share_up_to,omitempty"`
	ShareWait     string      `toml:"share_wait,omitempty"`
	Requester     []listedKey `toml:"requester"`
}

// operators change the rules beside the load, with the program's own commands: the bytes of an
// approval are not public. After a failure they do nothing more.
type operators struct {
	*session
	ctx     context.Context
	random  *rand.Rand
	version uint64 // of the rules in force
	shares  int    // its share_up_to
	failed  bool
}

// operate pauses and lists a key by turns until the load ends, and once limits the volume. If
// transactions are to be shared, they are so in two turns of three.
func (s *session) operate(ctx context.Context) {
	o := &operators{session: s, ctx: ctx, random: rand.New(rand.NewPCG(s.seed, 3))}
	first := o.awaitRules(0)
	o.version, o.shares = first.Version, first.Policy.ShareUpTo
	if o.shares > 0 {
		o.rec.add(entry{Kind: kindBegin, Note: sharing, ShareUpTo: o.shares})
	}
	upTo := cmp.Or(s.shareUpTo, o.shares)
	for turn := 0; o.rest() && s.rec.now() < s.duration; turn++ {
		s.changing.RLock()
		o.catchUp()
		if turn%3 == 2 {
			o.share(0)
		} else {
			o.share(upTo)
		}
		switch {
		case turn == 1+int(s.seed%2)*2:
			o.limitVolume()
		case turn%4 == 2:
			o.listLateKey()
		default:
			o.pause()
			sleep(ctx, s.faultLength/3)
			o.resume()
		}
		s.changing.RUnlock()
	}
}

// catchUp takes note of a restore's pause and resume, and of a change of a seat, which raises the version too.
func (o *operators) catchUp() { o.version = o.awaitRules(o.version).Version }

func (o *operators) rest() bool {
	return !o.failed && sleep(o.ctx, o.faultLength+time.Duration(o.random.Int64N(int64(2*o.faultLength))))
}

func (o *operators) share(upTo int) {
	if upTo == o.shares {
		return
	}
	if o.shares > 0 && upTo > 0 {
		o.share(0)
	}
	e := entry{Kind: kindBegin, Note: sharing, ShareUpTo: upTo}
	if upTo == 0 {
		e.Kind = kindLift
	}
	o.shares = upTo
	o.setPolicy(e, policy{})
}

func (o *operators) pause() {
	_, honest := quorums(o.api.threshold, len(o.api.members))
	o.change(entry{Kind: kindBegin, Note: paused}, honest, "pause")
}

func (o *operators) resume() {
	o.change(entry{Kind: kindLift, Note: paused}, o.quorum(), "resume")
}

func (o *operators) quorum() int {
	quorum, _ := quorums(o.api.threshold, len(o.api.members))
	return quorum
}

// limitVolume sets a limit and lifts it in drained pauses, so that the ledger's positions show
// exactly what was planned under it.
func (o *operators) limitVolume() {
	o.unlimited.Lock()
	defer o.unlimited.Unlock()
	o.awaitBalance(func(b balance) bool { return b.Owed < refillAmount }) // or it would take up the whole limit
	limit := int64(max(o.rate/2, 40)) * maxAmount
	o.pause()
	o.drain()
	o.setPolicy(entry{Kind: kindBegin, Note: limited, Limit: limit}, policy{VolumeLimit: limit, VolumeWindow: "10m", MinFeeRate: dearFeeRate})
	o.resume()
	o.awaitBalance(func(b balance) bool { return b.Admissible < maxAmount || o.rec.now() > o.duration })
	sleep(o.ctx, o.faultLength/3)
	o.pause()
	o.drain()
	o.setPolicy(entry{Kind: kindLift, Note: limited}, policy{})
	o.resume()
}

func (o *operators) drain() {
	e := entry{Kind: kindDrained, Call: o.rec.now()}
	e.Balances = []balance{o.awaitBalance(func(b balance) bool { return b.InFlight == 0 })}
	if e.Return = o.rec.now(); !o.failed {
		o.rec.add(e)
	}
}

// listLateKey sends one batch before its key is listed, while it is, and after an attempt to list
// the key under another name. It must be paid once.
func (o *operators) listLateKey() {
	public, key, _ := ed25519.GenerateKey(nil) // the system's source never fails
	late := listedKey{o.api.listed.Name, fmt.Sprintf("%x", public)}
	items := []item{{N: o.book.reserve()}, {N: o.book.reserve()}}
	send := func(done func(ans answer) bool) {
		o.until("a batch under a late key gets no answer", func(ctx context.Context) bool {
			ans, _ := o.post(ctx, entry{Kind: kindSubmit, Signer: o.anySigner(), Items: items, Late: true}, key)
			return done(ans)
		})
	}
	answered := func(ans answer) bool {
		return len(ans.Results) > 0 || ans.Error != nil && passingErrors[ans.Error.Code] == 0
	}
	send(answered)
	o.setPolicy(entry{Kind: kindBegin, Note: listed}, policy{Requester: []listedKey{late}})
	send(func(answer) bool {
		return o.book.state(items[0].N).acknowledged && o.book.state(items[1].N).acknowledged
	})
	o.rename(late)
	send(answered)
	o.setPolicy(entry{Kind: kindLift, Note: listed}, policy{})
	o.rename(late)
	send(answered)
}

// rename proposes a key under another name. The command refuses a key that is listed. It doesn't
// know one that has been removed, so then the group must refuse.
func (o *operators) rename(k listedKey) {
	k.Name += "-renamed"
	_ = o.command(o.quorum(), "rules", "propose", o.write(policy{Requester: []listedKey{k}}), "--timeout", "2s")
	o.version = o.awaitRules(o.version).Version
}

func (o *operators) setPolicy(e entry, p policy) {
	o.change(e, o.quorum(), "rules", "propose", o.write(p))
}

// write adds the charter's requester and the present sharing to a policy, and returns the name of its file.
func (o *operators) write(p policy) string {
	p.Version, p.Requester = 1, append(p.Requester, o.api.listed)
	if o.shares > 0 {
		p.ShareUpTo, p.ShareWait = o.shares, shareWait
	}
	path := filepath.Join(o.out, "policy.toml")
	text, err := toml.Marshal(p)
	o.must(errors.Join(err, os.WriteFile(path, text, 0o644)))
	return path
}

// enact changes the rules outside the record.
func (o *operators) enact(count int, args ...string) {
	if !o.failed {
		o.must(o.command(count, args...))
		o.version = o.awaitRules(o.version + 1).Version
	}
}

// change has some operators run a command at once, and records how long it took until a signer
// showed the new rules.
func (o *operators) change(e entry, count int, args ...string) {
	if o.failed {
		return
	}
	e.Call = o.rec.now()
	done := make(chan error, 1)
	go func() { done <- o.command(count, args...) }()
	o.version = o.awaitRules(o.version + 1).Version
	e.Return = o.rec.now()
	o.rec.add(e)
	fmt.Fprintf(os.Stderr, "%7.2fs operators: %s %s, after %.2fs\n", e.Return.Seconds(), e.Kind, e.Note, (e.Return - e.Call).Seconds())
	o.must(<-done)
}

func (o *operators) command(count int, args ...string) error {
	if len(o.api.operators) < count {
		return fmt.Errorf("%s has the keys of only %d operators", o.dir, len(o.api.operators))
	}
	errs, program := make([]error, count), o.program
	if !o.current() { // older signers lack the calls by which it reviews a policy
		program = o.upgradeFrom
	}
	var all sync.WaitGroup
	for i, operator := range rand.Perm(len(o.api.operators))[:count] {
		all.Go(func() {
			errs[i] = quorate(o.ctx, program, slices.Concat(args, []string{"--dir", o.dir, "--treasury", o.api.name, "--key", o.api.operators[operator]})...)
		})
	}
	all.Wait()
	return errors.Join(errs...)
}

func quorate(ctx context.Context, program string, args ...string) error {
	if output, err := exec.CommandContext(ctx, program, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("quorate %s: %w: %s", strings.Join(args, " "), err, output)
	}
	return nil
}

// awaitRules asks every signer, since some may be frozen, until one has this version or a later one.
func (o *operators) awaitRules(version uint64) rules {
	ctx, cancel := context.WithTimeout(o.ctx, patience)
	defer cancel()
	found := make(chan rules, len(o.api.signers))
	for signer := range o.api.signers {
		o.tasks.Go(func() {
			for sleep(ctx, 20*time.Millisecond) {
				code, ans, err := fetch[rules](ctx, o.api, signer, "rules", nil, nil)
				if err == nil && code == http.StatusOK && ans.Version >= version {
					found <- ans
					return
				}
			}
		})
	}
	select {
	case r := <-found:
		o.rec.add(entry{Kind: kindRules, Return: o.rec.now(), Keys: r.Policy.Requesters})
		return r
	case <-ctx.Done():
		o.must(fmt.Errorf("no signer shows version %d of the rules", version))
		return rules{}
	}
}

func (o *operators) awaitBalance(want func(balance) bool) (b balance) {
	o.until("no balance shows what the operators wait for", func(ctx context.Context) bool {
		ans, ok := o.exchange(ctx, entry{Kind: kindBalance, Signer: o.anySigner()}, "balance", nil, nil)
		b = ans.balance
		return ok && want(b)
	})
	return b
}

// until gives a try half a second at first, since its signer may be frozen.
func (o *operators) until(failure string, try func(context.Context) bool) {
	wait := retryAfter
	done := o.failed || eventually(o.ctx, func() bool {
		ctx, cancel := context.WithTimeout(o.ctx, wait)
		defer cancel()
		defer func() {
			if ctx.Err() != nil { // or it would never hear a group that is slower than that
				wait = min(2*wait, 4*retryAfter)
			}
		}()
		return try(ctx)
	})
	if !done {
		o.must(errors.New(failure))
	}
}

func (o *operators) must(err error) {
	if err != nil && o.ctx.Err() == nil {
		o.rec.note(kindFailure, err.Error())
	}
	o.failed = o.failed || err != nil
}
