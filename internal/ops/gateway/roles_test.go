package gateway

import (
	"crypto/ed25519"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"

	"quorate/client"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
)

var desk = chartertest.Key("desk")

func requester(name string, key ed25519.PrivateKey) charter.Requester {
	return charter.Requester{Name: name, Key: key.Public().(ed25519.PublicKey)}
}

// policy lists desk and some other requesters, and has some readers.
func (w *world) policy(requesters []charter.Requester, readers ...ed25519.PrivateKey) *charter.Policy {
	p := w.group.Charter().Policy
	p.Addresses, p.Requesters = 5, append([]charter.Requester{requester("desk", desk)}, requesters...)
	for _, key := range readers {
		p.Readers = append(p.Readers, charter.Reader{Name: "books", Key: key.Public().(ed25519.PublicKey)})
	}
	return &p
}

func (w *world) adopt(treasury uint32, p *charter.Policy) {
	w.group.Change(charter.Change{Action: charter.SetPolicy, Treasury: treasury, Policy: p})
}

// wantDeposits waits for as many webhooks as there are amounts, which must be those deposits'.
func (b *backEnd) wantDeposits(amounts ...int) {
	b.Helper()
	for i, amount := range amounts {
		if got := b.await(i + 1); !strings.Contains(got[i], fmt.Sprint(`"amount":`, amount, `,`)) {
			b.Fatalf("the back end took %q", got)
		}
	}
}

// health returns the report, whether or not the gateway is ready.
func (g *running) health() (h healthReport) {
	answer := g.open(http.MethodGet, "health", "")
	defer func() { _ = answer.Body.Close() }()
	g.must(json.UnmarshalRead(answer.Body, &h))
	return h
}

func (g *running) awaitLevel() {
	g.eventually("the gateway saw that all was taken", func() bool {
		h := g.health()
		return h.Ready && *h.WebhookCursor == *h.Cursor
	})
}

func TestATreasuryThatComesAndGoesUnseenLosesNoWebhook(t *testing.T) {
	w := newWorld(t)
	b, state, listed := w.backEnd(), openState(t), w.policy(w.group.Charter().Policy.Requesters)
	g := b.follow(state, client.All, 20, 0)
	w.group.DepositTo(0, 0, 1, 1001)
	g.awaitLevel()
	w.must(g.stop())
	w.group.Create(listed)
	w.group.DepositTo(2, 0, 1, 1003)
	w.adopt(2, w.policy(nil))
	w.group.DepositTo(0, 0, 1, 1002)
	g = b.follow(state, client.All, 20, 0)
	g.awaitLevel()
	if h := get[healthReport](g, "health"); fmt.Sprint(h.Unlisted) != "[2]" {
		t.Errorf("health is %+v", h)
	}
	w.adopt(2, listed)
	w.group.DepositTo(2, 0, 1, 1004)
	b.wantDeposits(1001, 1002, 1003, 1004)
}

func TestATreasuryThatListedOnlyTheNextKeyLosesNoWebhook(t *testing.T) {
	w := newWorld(t)
	b, state, next := w.backEnd(), openState(t), chartertest.Key("next")
	listed := w.policy([]charter.Requester{requester(chartertest.RequesterName, next)})
	g := b.follow(state, client.All, 20, 0)
	w.group.Create(listed)
	w.group.DepositTo(2, 0, 1, 1002)
	w.group.DepositTo(0, 0, 1, 1001)
	g.awaitLevel()
	w.must(g.stop())
	w.adopt(0, listed)
	w.key = next
	b.follow(state, client.All, 20, 0)
	w.group.DepositTo(0, 0, 1, 1003)
	b.wantDeposits(1001, 1002, 1003)
}

func TestACursorOf050GoesBackToItsFirstEventForAnUnseenTreasury(t *testing.T) {
	w := newWorld(t)
	b, state := w.backEnd(), openState(t)
	stored := fmt.Sprintf(`{"fingerprint":"%x","treasury":"all","cursor":21,"followed":[1]}`, w.group.Charter().Fingerprint())
	w.must(replace(state.Path(CursorFile), []byte(stored)))
	w.group.DepositTo(0, 0, 1, 1001)
	b.follow(state, client.All, 20, 0)
	w.group.DepositTo(0, 0, 1, 1002)
	b.wantDeposits(1001, 1002)
}

func TestAnOperatorsKeyThatIsARequestersTooLosesNoWebhook(t *testing.T) {
	w := newWorld(t)
	w.key = w.group.Secrets.Keys[0].Identity
	b, listed := w.backEnd(), w.policy([]charter.Requester{requester("operator", w.key)})
	w.adopt(0, listed)
	w.adopt(1, listed)
	g := b.follow(openState(t), client.All, 20, 0)
	w.group.DepositTo(1, 0, 1, 1001)
	g.awaitLevel()
	w.adopt(1, w.policy(nil))
	w.group.DepositTo(1, 0, 1, 1003)
	w.group.DepositTo(0, 0, 1, 1002)
	g.awaitLevel()
	w.adopt(1, listed)
	w.group.DepositTo(1, 0, 1, 1004)
	b.wantDeposits(1001, 1002, 1003, 1004)
}

func (w *world) refuseForDesk() {
	own := w.key
	w.key = desk
	_, err := w.client(0).Cancel(w.Context(), "order-1")
	w.must(err)
	w.key = own
}

func TestARequesterThatStaysOnAsAReaderGetsNoOthersWebhooks(t *testing.T) {
	for _, treasury := range []uint32{0, client.All} {
		t.Run(fmt.Sprint(treasury), func(t *testing.T) {
			w := newWorld(t)
			w.adopt(0, w.policy(nil, w.key))
			w.refuseForDesk()
			w.group.DepositTo(0, 0, 1, 1001)
			b := w.backEnd()
			g := b.follow(openState(t), treasury, 20, 0)
			b.wantDeposits(1001)
			own, all := get[client.Page](g, "treasuries/0/withdrawals"), get[client.Page](g, "treasuries/0/withdrawals?requester=*")
			if len(own.Results) != 0 || len(all.Results) != 1 {
				t.Errorf("it lists %+v, and of everyone %+v", own, all)
			}
		})
	}
}

func TestWebhooksWaitUntilANewKeyHasTheOldOnesName(t *testing.T) {
	for _, treasury := range []uint32{0, client.All} {
		t.Run(fmt.Sprint(treasury), func(t *testing.T) {
			w := newWorld(t)
			b, state := w.backEnd(), openState(t)
			g := b.follow(state, treasury, 20, 0)
			w.group.DepositTo(0, 0, 1, 1001)
			g.awaitLevel()
			w.must(g.stop())
			w.key = chartertest.Key("fresh")
			w.adopt(0, w.policy(nil, w.key))
			w.refuseForDesk()
			w.group.DepositTo(0, 0, 1, 1002)
			g = b.follow(state, treasury, 20, 0)
			w.eventually("health said that they wait", func() bool {
				h := g.health()
				return !h.Ready || slices.Contains(h.Unlisted, 0) || len(b.await(1)) > 1
			})
			w.adopt(0, w.policy([]charter.Requester{requester(chartertest.RequesterName, w.key)}))
			b.wantDeposits(1001, 1002)
		})
	}
}

func TestAnOperatorsKeyThatOneTreasuryListsAsAReaderHearsOfAll(t *testing.T) {
	w := newWorld(t)
	w.key = w.group.Secrets.Keys[0].Identity
	b := w.backEnd()
	w.adopt(1, w.policy(nil, w.key))
	b.follow(openState(t), client.All, 20, 0)
	w.group.DepositTo(0, 0, 1, 1001)
	w.group.DepositTo(1, 0, 1, 1002)
	b.wantDeposits(1001, 1002)
}
