package sim

import (
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"quorate/internal/base/store"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/catchup"
	"quorate/internal/core/order"
	"quorate/internal/core/replica"
	"quorate/internal/core/request"
	"quorate/internal/lab/knownbug"
)

func TestUpgradedSeeds(t *testing.T) {
	t.Parallel()
	reached := map[string]int{}
	for seed := uint64(firstUpgraded); seed < firstUpgraded+40; seed++ {
		r := Run(seed, nil)
		if r.Err != nil {
			t.Errorf("seed %d: %v", seed, r.Err)
		}
		for path, n := range r.Reached {
			reached[path] += n
		}
	}
	for _, path := range []string{"from plan 1", "from plan 4", "laggard", "latecomer", "power lost on a draft", "power lost while the era began"} {
		if reached["cut: "+path] == 0 {
			t.Errorf("no seed reaches %q", path)
		}
	}
}

// oldGroup returns the nth 5-of-7 group with that plan and no volume limit, after some rounds of its old release.
func oldGroup(nth, plan, rounds int) *world {
	for seed := uint64(firstUpgraded + 1000*nth); ; seed++ {
		w := &world{rng: rand.New(rand.NewPCG(seed, 0)), Result: Result{Seed: seed, Reached: map[string]int{}}}
		if w.build(); w.size == 7 && w.group.Charter.PlanVersion == plan && w.group.Charter.Policy.VolumeLimit == 0 {
			w.playOld(rounds)
			return w
		}
	}
}

func (w *world) playOld(rounds int) {
	for range rounds {
		w.upgrade.past.playRound(len(w.upgrade.past.signers))
	}
}

func (w *world) upgradeSigners(members ...int) {
	for _, member := range members {
		w.nodes[member].keptDown = false
		w.nodes[member].start()
	}
}

func (w *world) wantAllPaidAfterTheCut(t *testing.T) {
	t.Helper()
	if w.makeRequests(1); !w.payEverything() {
		w.fail("requests are still open\n%s", w.describe())
	}
	if w.Err != nil {
		t.Fatal(w.Err)
	}
}

// Only five take part, so none can be done without.
func TestTheCutOutlastsAPowerLossAtEveryWrite(t *testing.T) {
	t.Parallel()
	for _, plan := range []int{1, 4} {
		stages := map[string]bool{}
		for write, struck := 0, true; struck; write++ {
			w, left := oldGroup(0, plan, 12), write
			struck = false
			w.upgrade.onWrite = func(c *cutter, _ string) {
				if c.member != 0 || struck {
					return
				}
				if left--; left < 0 {
					struck, stages[c.stage] = true, true
					for _, n := range w.nodes[1 : 1+write%2*4] { // every other time, all lose it at once
						n.losePower()
						n.restartSoon()
					}
					panic(powerCut{})
				}
			}
			w.upgradeSigners(0, 1, 2, 3, 4)
			w.wantAllPaidAfterTheCut(t)
		}
		if len(stages) != 3 {
			t.Errorf("under plan %d the power was lost only %v", plan, stages)
		}
	}
}

func TestTheCutEndsWithTwoLiarsAFarLaggardAndAnEmptyDisk(t *testing.T) {
	t.Parallel()
	for nth := range 8 {
		w := oldGroup(nth, 1+nth%4, 10)
		old := w.upgrade.past
		old.signers = old.signers[:5]
		w.nodes[6].wipe()
		w.playOld(100 + int(w.group.Charter.Depth))
		old.playRound(3)
		old.stop()
		for _, n := range w.nodes[:2] {
			l := n.corrupt([]lie{twinBlocks, falseStanding, falseAttestations, falseChunks, forgeries, hoards, selective}, w.drawStonewall())
			l.odds, l.favoured = 1+nth/4, w.someNodes(4)
		}
		w.upgradeSigners(0, 1, 2, 3, 4, 5, 6)
		w.wantAllPaidAfterTheCut(t)
	}
}

func TestFourUpgradedSignersKeepTheirOldFolders(t *testing.T) {
	w := oldGroup(0, 4, 10)
	w.upgradeSigners(1, 2, 3, 4)
	w.play(5 * time.Second)
	for _, n := range w.nodes[1:5] {
		r := n.cutter.signer.Report(0b11110)
		if n.draft == nil || !strings.Contains(r.Detail, "upgrade or start: signer0, signer5, signer6; the old release can still be started") {
			t.Errorf("%v: %+v", n, r)
		}
	}
	w.upgradeSigners(5)
	w.wantAllPaidAfterTheCut(t)
}

// The last old blocks can plan a payment after the signers have left their drafts. Here they have none to begin with.
func TestNoEraBeginsOverAnUntaggedPaymentWithoutTheOperatorsWord(t *testing.T) {
	w := oldGroup(0, 3, 10)
	w.upgrade.past.odds, w.upgrade.unvouched = 1, true
	w.playOld(5)
	for _, n := range w.nodes[:5] {
		must(n.disk.Facts.Put(store.Changes{factOld: nil}))
	}
	for range 2 { // a restart forgets nothing
		w.upgradeSigners(0, 1, 2, 3, 4)
		w.play(5 * time.Second)
		if w.upgrade.era != nil {
			t.Fatal("the era has begun")
		}
		for _, n := range w.nodes[:5] {
			if r := n.cutter.signer.Report(0b11111); n.cutter.signer.Plan() != nil || !r.Halted || !strings.Contains(r.Detail, "never-restored") {
				t.Errorf("%v: %+v", n, r)
			}
			n.losePower()
		}
	}
	w.upgrade.unvouched = false
	w.upgradeSigners(0, 1, 2, 3, 4)
	w.wantAllPaidAfterTheCut(t)
}

// Four old signers can begin a round, but not end it. On slow links each upgraded one could go on from theirs and its own.
func TestCallsThatTooFewOldSignersTookAreNotJudgedByTheOldRules(t *testing.T) {
	t.Parallel()
	wantLastCallsPassedOver(t, func(_, to int) bool { return to < 3 }, 0, 1, 2, 3, 4)
}

// The four make a quorum with either of the other two, so neither block of the cut need commit.
func TestSuchCallsAreNotJudgedByTheOldRulesIfSixStartTogether(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, `group \d+: \S+ is (received|committed|submitted|confirmed|refused): <nil>`)
	wantLastCallsPassedOver(t, func(from, to int) bool { return to < 3 || from%2 != to%2 }, 0, 1, 3, 4, 5, 6)
}

func wantLastCallsPassedOver(t *testing.T, slow func(from, to int) bool, upgraded ...int) {
	for nth := range 12 {
		w := oldGroup(nth, 1+nth%4, 10)
		for from := range w.size {
			for to := range w.size {
				w.net.links[from][to].delay = 400 * time.Millisecond
			}
		}
		slowUntil := w.now + 15*time.Second
		w.net.script = func(_ *node, to int, m replica.Message) replica.Message {
			if b, ok := m.(*order.Block); ok && b.Round > 10 && b.Author < 3 && slow(b.Author, to) && w.now < slowUntil {
				return nil
			}
			return m
		}
		old, before := w.upgrade.past, len(w.clients.requests)
		old.signers, old.odds = old.signers[3:], 1
		w.playOld(1)
		for _, s := range old.signers {
			s.take(slices.Concat(old.rounds[10:]...)...)
		}
		w.upgradeSigners(upgraded...)
		if !w.playUntil(2*settleLimit, func() bool { return w.rules().Policy != nil }) {
			t.Fatalf("no era begins: %v\n%s", w.Err, w.describe())
		}
		begun := w.nodesWhere(func(n *node) bool { return n.process != nil && n.process.replica.Treasury() != nil })[0]
		for _, r := range w.clients.requests[before : before+4] {
			if record, err := begun.process.replica.Treasury().Lookup(r.requester, r.id); record.Status != request.Unknown || err != nil {
				t.Fatalf("group %d: %s is %v: %v", nth, r.id, record.Status, err)
			}
		}
	}
}

func TestASignerKeepsEpochsThatARestoredQuorumLeftOutOfItsEra(t *testing.T) {
	w := oldGroup(0, 4, 10)
	var backups []*memstore.Disk
	for _, n := range w.nodes[:5] {
		backups = append(backups, n.disk.Clone())
	}
	w.upgrade.past.odds = 1 << 30 // with a payment, the ledger would halt the restored ones first
	w.playOld(40)
	for i, disk := range backups {
		w.nodes[i].replaceDisk(disk)
	}
	w.check.restored = true
	w.upgradeSigners(0, 1, 2, 3, 4)
	w.playUntil(settleLimit, func() bool { return w.rules().Policy != nil })
	w.stopLedger()
	w.upgradeSigners(5)
	w.play(5 * time.Second)
	n := w.nodes[5]
	if w.Err != nil || n.cutter == nil || n.draft == nil || n.disk.Facts.Get(store.Era) != nil {
		t.Fatalf("the newer folder was given up: %v\n%s", w.Err, w.describe())
	}
	if r := n.cutter.signer.Report(order.Everyone(w.size)); !r.Halted || !strings.Contains(r.Detail, "restored from backups") {
		t.Errorf("%+v", r)
	}
}

// twoAtTheFront upgrades five signers, of which two are far behind and one has an empty disk.
func twoAtTheFront(plan int) *world {
	w := oldGroup(0, plan, 10)
	w.upgrade.past.signers = w.upgrade.past.signers[2:]
	w.playOld(200 + int(w.group.Charter.Depth))
	w.nodes[2].wipe()
	w.upgradeSigners(0, 1, 2, 3, 4)
	return w
}

func TestTwoSignersAtTheFrontBringThreeThroughTheCut(t *testing.T) {
	t.Parallel()
	twoAtTheFront(2).wantAllPaidAfterTheCut(t)
}

// Release 0.1.0 signed nothing about its state, and two signers' word on it could be two liars'.
func TestTwoSignersAtTheFrontBringThreeThroughTheCutFromPlan1(t *testing.T) {
	t.Parallel()
	w := twoAtTheFront(1)
	w.play(5 * time.Second)
	name := regexp.MustCompile(`state-\S+`).FindString(w.nodes[4].cutter.signer.Report(order.Everyone(w.size)).Detail)
	vouch := func(word string, members ...int) {
		for _, member := range members {
			w.nodes[member].liftHalt = word
			w.nodes[member].kill()
			w.upgradeSigners(member)
		}
	}
	vouch(name, 0, 1, 2, 3)
	vouch(name+"0", 4)
	if w.play(10 * time.Second); name == "" || w.nodes[0].draft == nil {
		t.Fatalf("four operators' word on %q was enough:\n%s", name, w.describe())
	}
	vouch(name, 4)
	w.wantAllPaidAfterTheCut(t)
}

func TestSignersOfPlan1ThatWaitForAThirdCanStillGoBack(t *testing.T) {
	t.Parallel()
	w := twoAtTheFront(1)
	w.play(5 * time.Second)
	for _, member := range []int{0, 1, 3, 4} {
		if w.nodes[member].draft == nil {
			t.Errorf("signer %d has given up its old folder", member)
		}
	}
	w.upgradeSigners(5)
	w.wantAllPaidAfterTheCut(t)
}

// The five hear of the era from the other two, and could copy its first state and be each other's witnesses.
func TestBackupsFromBeforeTheCutDoNotBeginItsEraAgain(t *testing.T) {
	t.Parallel()
	for nth := range 12 {
		w := oldGroup(nth, 4, 10)
		var backups []*memstore.Disk
		for _, n := range w.nodes[:5] {
			backups = append(backups, n.disk.Clone())
		}
		w.upgradeSigners(0, 1, 2, 3, 4, 5, 6)
		w.wantAllPaidAfterTheCut(t)
		reached := w.nodes[6].epoch()
		w.net.script = func(_ *node, _ int, m replica.Message) replica.Message {
			query, _ := m.(catchup.Query)
			if _, block := m.(*order.Block); block || query.ID != 0 && query.Subject == catchup.Epochs { // these are slow to come
				return nil
			}
			return m
		}
		for i, disk := range backups {
			w.nodes[i].replaceDisk(disk)
		}
		w.upgradeSigners(0, 1, 2, 3, 4)
		if w.play(5 * time.Second); w.Reached["order: twin made by a replaced disk"] > 0 || w.Err != nil {
			t.Fatalf("group %d signs the rounds up to %d again (%v):\n%s", nth, reached, w.Err, w.describe())
		}
	}
}
