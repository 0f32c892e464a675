package rig

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"quorate/client"
)

const (
	loadGap = 5 * time.Millisecond
	maxOpen = 100 // so that a slow machine or a stopped group gathers no backlog
)

// Load is a steady flow of withdrawals from one release's Go client.
type Load struct {
	g         *Group
	open      chan struct{}
	sent      atomic.Int64
	confirmed atomic.Int64
	finish    context.CancelFunc
	kill      context.CancelFunc
	running   sync.WaitGroup
}

// StartLoad begins a load, whose answers go to the record.
func (g *Group) StartLoad(r *Release) *Load {
	alive, kill := context.WithCancel(g.Ctx)
	sending, finish := context.WithCancel(alive)
	l := &Load{g: g, open: make(chan struct{}, maxOpen), finish: finish, kill: kill}
	cmd := exec.CommandContext(alive, r.requester(g.T), g.Dir)
	in, err := cmd.StdinPipe()
	g.Must(err)
	l.running.Go(listen(alive, g, cmd, l.answered))
	l.running.Go(func() { l.send(sending, in) })
	g.T.Cleanup(l.Kill)
	return l
}

// listen starts a command. The function that it returns passes on the command's lines, until that ends.
func listen[T any](ctx context.Context, g *Group, cmd *exec.Cmd, each func(T)) func() {
	out, err := cmd.StdoutPipe()
	g.Must(err)
	var problems strings.Builder
	cmd.Dir, cmd.Stderr = g.Dir, &problems
	g.Must(cmd.Start())
	return func() {
		for lines := json.NewDecoder(out); ; {
			var value T
			if lines.Decode(&value) != nil {
				break
			}
			each(value)
		}
		if err := cmd.Wait(); err != nil && ctx.Err() == nil {
			g.T.Errorf("%v: %v\n%s", cmd.Args, err, &problems)
		}
	}
}

// send asks for amounts that take one coin, several, or change that is not confirmed yet, since the
// plans of the releases choose differently between those.
func (l *Load) send(ctx context.Context, in io.WriteCloser) {
	defer func() { _ = in.Close() }()
	l.g.mu.Lock()
	first := len(l.g.record.Sent)
	l.g.mu.Unlock()
	for n := first; ctx.Err() == nil; n++ {
		select {
		case l.open <- struct{}{}:
		case <-ctx.Done():
			return
		}
		id, amount := fmt.Sprint("load-", n), int64(20_000+1000*(n%10))
		if n == first+5 {
			amount = 124e8
		} else if n%10 == 0 {
			amount = 15e6
		}
		l.g.Sent(id, amount)
		l.sent.Add(1)
		fmt.Fprintln(in, id, Payee(id), amount)
		time.Sleep(loadGap)
	}
}

func (l *Load) answered(r client.Result) {
	l.g.Said(r)
	if r.Status == client.Refused || r.Status == client.Unknown {
		l.g.T.Errorf("a sound withdrawal got %+v: %v", r, r.Error)
	}
	if r.Status == client.Confirmed && l.confirmed.Add(1) <= l.sent.Load() { // the last look repeats them
		<-l.open
	}
}

// AwaitPayments waits until withdrawals that were sent after the call have confirmed.
func (l *Load) AwaitPayments() {
	l.g.T.Helper()
	sent := l.sent.Load()
	l.g.Await("payments", func() bool { return l.confirmed.Load() >= sent+10 })
}

// Finish sends no more, and waits until the client has seen all confirmed.
func (l *Load) Finish() {
	l.finish()
	l.running.Wait()
	l.g.Must(l.g.Ctx.Err())
}

// Kill ends the client, with its withdrawals open.
func (l *Load) Kill() {
	l.kill()
	l.running.Wait()
}

// FollowEvents records the events from the start, as a release's command line shows them, until stop.
func (g *Group) FollowEvents(r *Release) (stop func()) {
	ctx, cancel := context.WithCancel(g.Ctx)
	var events []client.Event
	var following sync.WaitGroup
	cmd := exec.CommandContext(ctx, r.Program(g.T), "events", "--after", "0", "--json", "--key", g.Key(0))
	following.Go(listen(ctx, g, cmd, func(e client.Event) {
		if e.Request != nil {
			g.Said(*e.Request)
		}
		if e.Cursor == nil {
			events = append(events, e)
			return
		}
		g.mu.Lock()
		defer g.mu.Unlock()
		g.record.Events, g.record.Cursor = append(g.record.Events, describe(events)...), *e.Cursor
		events = nil
	}))
	stop = func() { cancel(); following.Wait() }
	g.T.Cleanup(stop)
	g.Await("events", func() bool {
		g.mu.Lock()
		defer g.mu.Unlock()
		return len(g.record.Events) > 0
	})
	return stop
}
