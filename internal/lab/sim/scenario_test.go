package sim

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/catchup"
	"quorate/internal/core/order"
	"quorate/internal/core/replica"
	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
)

// TestScenarios plays the files in testdata on a calm group, under the same checks as a seed. A file begins
// with "group", and each "play" then lists commands and the trace that they give. -rewrite updates those.
func TestScenarios(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		t.Parallel()
		var s *scenario
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			if d.Cmd == "group" {
				s = newScenario(t, d)
			}
			for line := range strings.Lines(d.Input) {
				words := strings.Fields(line)
				s.command(words[0], words[1:])
			}
			s.notePhases()
			s.checkVolume()
			if s.Err != nil {
				d.Fatalf(t, "%v", s.Err)
			}
			return s.takeTrace()
		})
	})
}

// scenario is a calm group with a patient client. Its trace has each event once, and no
// times or round numbers, so that only a change of behaviour changes it.
type scenario struct {
	*calm
	lines   []string
	told    map[string]bool
	closing map[*process]bool // at the last look
	repairs []func()
}

func newScenario(t *testing.T, d *datadriven.TestData) *scenario {
	coins, history, limit := 100, replica.DefaultLimits().HistoryBytes, int64(0)
	d.MaybeScanArgs(t, "coins", &coins)
	d.MaybeScanArgs(t, "history-bytes", &history)
	d.MaybeScanArgs(t, "volume-a-minute", &limit)
	c := newCalm(t, 1, coins, func(c *charter.Charter) {
		c.Policy.VolumeLimit, c.Policy.VolumeWindow = bitcoin.Amount(limit), time.Minute
	})
	c.shrink, c.limits.HistoryBytes, c.limits.EpochBytes = shrunk, history, c.limits.EpochBytes>>shrunk
	c.limits.ChunkSize = c.scaled(c.limits.ChunkSize)
	for _, n := range c.nodes {
		n.kill()
		n.disk.MaxRecord = c.newDisk().MaxRecord
		n.start()
	}
	c.play(time.Second)
	s := &scenario{calm: c, told: map[string]bool{}, closing: map[*process]bool{}}
	c.setScript(s.overhear)
	return s
}

func (s *scenario) command(verb string, args []string) {
	each := map[string]func(*node){
		"stop":        (*node).kill,
		"start":       (*node).start,
		"lose-power":  (*node).losePower,
		"wipe":        (*node).wipe,
		"back-up":     func(n *node) { n.backup = n.disk.Clone() },
		"old-disk":    (*node).restoreBackup,
		"copied-disk": func(n *node) { n.replaceDisk(n.backup.Copy()) },
		"vouch":       (*node).vouch,
		"clock-ahead": func(n *node) { n.setClock(365 * 24 * time.Hour) },
		"clock-right": func(n *node) { n.setClock(0) },
		"spring":      func(n *node) { n.liar.spring(order.Everyone(s.size)) },
	}
	switch verb {
	case "send": // ID AMOUNT SIGNER
		v := s.newRequest()
		v.id, v.amount = args[0], bitcoin.Amount(s.number(args[1]))
		s.submit([]*version{v}, slices.Values([]int{s.number(args[2])}))
	case "run": // DURATION
		s.run(s.duration(args[0]))
	case "load": // DURATION; its requests are left out of the trace
		s.payFor(s.duration(args[0]))
	case "cut-off": // SIGNER...
		s.repairs = append(s.repairs, s.cut(func(from, to int) bool {
			return slices.Contains(args, strconv.Itoa(from)) != slices.Contains(args, strconv.Itoa(to))
		}))
	case "mend":
		for _, repair := range s.repairs {
			repair()
		}
		s.repairs = nil
	case "liar": // SIGNER: LIE; LIE...
		s.addLiar(s.number(strings.TrimSuffix(args[0], ":")), strings.Split(strings.Join(args[1:], " "), "; "))
	case "operators": // pause|resume
		s.changeRules(map[string]charter.Action{"pause": charter.Pause, "resume": charter.Resume}[args[0]])
	case "end-era":
		s.voteToEndEra()
	case "replace": // SIGNER rotation|willing|key is lost
		s.vote(s.replacement(s.number(args[0]), departure(strings.Join(args[1:], " "))))
	case "new-wallet": // SIGNER...
		var members []int
		for _, arg := range args {
			members = append(members, s.number(arg))
		}
		s.vote(s.newWallet(new(charter.Replacement), members...))
	case "repeal":
		s.vote(s.repeal())
	case "ledger":
		s.commandLedger(args)
	default:
		if each[verb] == nil {
			s.t.Fatalf("there is no command %q", verb)
		}
		for _, signer := range args {
			each[verb](s.nodes[s.number(signer)])
		}
	}
}

// vote has the first five operators approve a change, through the first honest signer that runs. It traces any objection.
func (s *scenario) vote(change charter.Change) {
	through := s.honestPlans()[0]
	why := through.replica.Treasury().Objection(change)
	s.note(why != nil, "the vote is refused: %v", why)
	s.approveThrough(through.node, change)
}

func (s *scenario) commandLedger(args []string) {
	switch args[0] {
	case "down":
		s.repairs = append(s.repairs, s.stopLedger())
	case "confirms": // AMOUNT
		amount := time.Duration(s.number(args[1]))
		s.ledger.deposit(s.mint(1, amount, amount))
		s.ledger.mine()
	case "restored":
		s.check.restored = true
		s.ledger.rewind(1)
	default:
		s.t.Fatalf("the ledger has no command %q", args[0])
	}
}

// addLiar's stonewall denies having history, offers its state, and goes quiet when asked for that.
func (s *scenario) addLiar(signer int, names []string) {
	var repertoire []lie
	for _, name := range names {
		if !slices.Contains(lies, lie(name)) {
			s.t.Fatalf("there is no lie %q", name)
		}
		repertoire = append(repertoire, lie(name))
	}
	l := s.nodes[signer].corrupt(repertoire, stonewall{attitudes: [...]attitude{denies, helps, helps, helps, quits}})
	l.favoured = order.Everyone(s.size / 2)
}

func (s *scenario) number(text string) int {
	n, err := strconv.Atoi(text)
	if err != nil {
		s.t.Fatal(err)
	}
	return n
}

func (s *scenario) duration(text string) time.Duration {
	d, err := time.ParseDuration(text)
	if err != nil {
		s.t.Fatal(err)
	}
	return d
}

// run lets time pass. Once a second the client sends again what has had no answer.
func (s *scenario) run(d time.Duration) {
	for since := time.Millisecond; since <= d && s.Err == nil; since += time.Millisecond {
		s.play(time.Millisecond)
		s.noteEvents()
		if since%time.Second == 0 && since < d {
			s.chase()
		}
	}
}

// note traces an event the first time that it has happened.
func (s *scenario) note(happened bool, format string, args ...any) {
	if !happened {
		return
	}
	if line := fmt.Sprintf(format, args...); !s.told[line] {
		s.told[line], s.lines = true, append(s.lines, line)
	}
}

func isLoad(id string) bool { return strings.HasSuffix(id, ".") }

func (s *scenario) takeTrace() (trace string) {
	trace, s.lines = strings.Join(s.lines, "\n"), nil
	return trace
}

func (s *scenario) overhear(from *node, to int, m replica.Message) replica.Message {
	switch m := m.(type) {
	case *order.Block:
		for _, batch := range payload(m).Batches {
			id := batch.Items[0].ID
			s.note(batch.Key != padderKey && !isLoad(id), "%s is in a block", id)
		}
	case catchup.Query:
		s.note(m.Subject == catchup.Segments && s.nodes[to].liar != nil, "%v asks liar %d for the state that it offered", from, to)
	}
	return m
}

func (s *scenario) noteEvents() {
	s.note(s.Reached["order: epoch bounded"] > 0, "an epoch leaves blocks out")
	for _, code := range []request.Code{request.CodePaused, request.CodeUndecided} {
		s.note(s.Reached["status: left open, "+string(code)] > 0, "the client is told to send again: %s", code)
	}
	for i, n := range s.nodes {
		if n.process != nil && n.liar == nil {
			r := s.report(i)
			s.note(r.Snapshots > 0, "%v has copied a peer's state", n)
			s.note(r.Snapshots == 0 && r.Replayed > 0, "%v has replayed a peer's history", n)
			closing := n.process.replica.Status() != nil && n.process.replica.Status().Closing.Voted
			s.note(closing, "era %d is closing", r.Era)
			s.note(s.closing[n.process] && r.Ready && !closing, "era %d goes on after all", r.Era)
			s.closing[n.process] = closing
			s.note(r.Era > 0, "era %d has begun", r.Era)
			t, changed := n.process.replica.Committee().Began()
			s.note(t.NewWallet, "wallet %d begins with era %d", n.process.replica.Committee().Wallet().Number(), t.Era)
			s.note(n.process.replica.Status() != nil && n.process.replica.Status().Overview.Stalled > 0, "too few can sign for wallet 0")
			if changed && t.Seat != charter.NoSeat {
				s.note(true, "%s has seat %d from era %d on, with the wallet key: %v", t.Member.Name, t.Seat, t.Era, n.process.replica.Committee().Holds(t.Seat, 0))
			}
			s.note(r.Twins != 0, "a signer holds twins")
		}
	}
	for _, r := range s.clients.requests {
		if isLoad(r.id) {
			continue
		}
		s.note(r.status == request.Refused, "%s is refused: %s", r.id, r.refusal)
		s.note(r.status != request.Unknown && r.status != request.Refused, "%s is acknowledged", r.id)
		s.note(r.signed, "%s is signed", r.id)
		s.note(r.paid, "%s is in the ledger's mempool", r.id)
		s.note(r.status == request.Confirmed, "%s is confirmed", r.id)
	}
}

// notePhases traces where the signers stand.
func (s *scenario) notePhases() {
	signers := map[string][]int{}
	for i, n := range s.nodes {
		phase := "down"
		if n.liar != nil {
			phase = "lying"
		} else if n.process != nil {
			phase = s.report(i).Phase
		}
		if len(s.eras) > 0 && n.liar == nil {
			phase += fmt.Sprint(" in era ", s.eraOf(n.disk).number())
		}
		signers[phase] = append(signers[phase], i)
	}
	var parts []string
	for _, phase := range slices.Sorted(maps.Keys(signers)) {
		parts = append(parts, fmt.Sprint(phase, " ", signers[phase]))
	}
	s.lines = append(s.lines, strings.Join(parts, ", "))
}
