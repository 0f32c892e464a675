package largest

import (
	"crypto/ed25519"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/rules"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/server/api/wire"
)

// notInReads are the fields of a result that only a client, or the answer to a submission, has.
var notInReads = []string{"Undated", "Retry", "Refusal", "Confirmations", "Receipt"}

// results has every other field between them. Each leaves out what its status gives no meaning to.
func results() []wire.Result {
	result := func(status request.Status, without ...string) wire.Result {
		r := full[wire.Result](slices.Concat(notInReads, without, []string{"Error"})...)
		r.Status = status
		return r
	}
	rejected := result(request.Refused, "TxID", "Vout", "Fee", "Adopted", "ConfirmedAt", "Waiting")
	rejected.Error = wire.NewError(request.Rejected(nil))
	return []wire.Result{rejected, result(request.Confirmed, "Rejections", "Waiting"), result(request.Submitted, "Rejections", "ConfirmedAt")}
}

// events has one of each kind, and one for each of the results.
func events() (all []wire.NumberedEvent) {
	for _, r := range results() {
		all = append(all, wire.NumberedEvent{Event: wire.Event{Request: &r}})
	}
	for _, kind := range reflect.VisibleFields(reflect.TypeFor[wire.Event]()) {
		if !slices.Contains([]string{"Request", "Cursor", "Error"}, kind.Name) {
			var e wire.NumberedEvent
			fill(reflect.ValueOf(&e.Event).Elem().FieldByIndex(kind.Index), "", nil)
			all = append(all, e)
		}
	}
	for i := range all {
		all[i].Sequence = uint64(i + 1)
	}
	return all
}

// page is full of rejected requests, whose reasons repeat a text. The other results come last.
func page(text string) wire.Page {
	kinds := results()
	kinds[0].Rejections = onTheWire(rejections(text))
	p := wire.Page{Results: append(slices.Repeat(kinds[:1], wire.MaxPage-len(kinds)), kinds...), Next: wire.MaxPage}
	for i := range p.Results {
		p.Results[i].Number = uint64(i + 1)
	}
	return p
}

// busiestRules has every operator wait with as many changes as it may.
func busiestRules(change wire.PendingChange) wire.Rules {
	return wire.Rules{PendingDecisions: slices.Repeat([]wire.PendingChange{change}, charter.MaxSize*rules.MaxPending)}
}

// longestCancel names ids that repeat a character.
func longestCancel(character string) wire.PendingChange {
	ids := slices.Repeat([]string{strings.Repeat(character, request.MaxID)}, charter.MaxSelected)
	return wire.PendingChange{Action: "cancel", Cancels: &wire.Selection{Requester: longName(0), IDs: ids}}
}

func publicKey(label string) ed25519.PublicKey {
	return chartertest.Key(label).Public().(ed25519.PublicKey)
}

func addresses(from, count int) (all []string) {
	for i := range count {
		all = append(all, address(from+i))
	}
	return all
}

// fullest sets every field that excludes no other.
func fullest(c *charter.Charter) {
	const most = bitcoin.MaxAmount
	c.Depth, c.PlanVersion = 1<<16, charter.MaxPlanVersion
	c.Predecessor = charter.Predecessor{
		Address: address(0), Requests: 1<<63 - 1, Digest: [32]byte{1}, Salvage: charter.InDoubt, Earlier: address(1) + " " + address(2), Unproven: 1<<63 - 1,
	}
	c.Policy = charter.Policy{
		MaxAmount: most, MinAmount: most, VolumeLimit: most, VolumeWindow: charter.MaxVolumeWindow,
		Allow: addresses(0, 1), Deny: addresses(1, 1), MinFeeRate: charter.FeeRateCeiling, MaxFeeRate: charter.FeeRateCeiling,
		MaxFee: charter.MaxFeeCeiling, ShareUpTo: charter.MaxShare,
		Level:    charter.Level{MaxCoins: 40_000_000, MergeFeeRate: charter.FeeRateCeiling},
		Controls: charter.Controls{ReviewAbove: most, Approvals: charter.MaxApprovers, Exempt: addresses(2, 1), RetryIfShort: true},
	}
	p := &c.Policy
	p.SetChildBudget(most)
	for i := range c.Members {
		c.Members[i].Name = longName(i)
	}
	for i := range charter.MaxRequesters {
		limits := charter.Limits{MaxAmount: most, VolumeLimit: most, Allow: addresses(3+i, 1)}
		p.Requesters = append(p.Requesters, charter.Requester{Name: longName(i), Key: publicKey("requester" + longName(i)), Limits: limits})
	}
	for i := range charter.MaxReaders {
		p.Readers = append(p.Readers, charter.Reader{Name: longName(1000 + i), Key: publicKey("reader" + longName(i))})
	}
	for i := range charter.MaxApprovers {
		p.Approvers = append(p.Approvers, charter.Approver{Name: longName(2000 + i), Key: publicKey("approver" + longName(i))})
	}
}

// charters has every field between them. Some settings exclude others, so it takes two.
func charters() []*charter.Charter {
	simulated := chartertest.New(charter.MaxSize, charter.MaxSize, fullest, func(c *charter.Charter) {
		c.Opening = charter.Opening{Position: 1<<63 - 1, Digest: [32]byte{1}}
		c.Policy.Deny = addresses(1000, charter.MaxListed-charter.MaxRequesters-2)
		c.Policy.ShareWait, c.Policy.Delay = charter.MaxShareWait-time.Millisecond, charter.MaxReviewWait
	})
	onBitcoin := chartertest.New(charter.MaxSizeWithAddresses, charter.MaxSizeWithAddresses, fullest, func(c *charter.Charter) {
		c.Chain = charter.Chain{StartHeight: 1 << 30, StartHash: [32]byte{1}, Confirmations: 1000, ClusterCount: 1000, ClusterVSize: 1_000_000}
		c.Predecessor.Treasuries, c.Policy.Addresses, c.Policy.ScreenDeposits = charter.MaxTreasuries, charter.MaxAddresses, true
		c.Policy.ShareBacklog, c.Policy.Expiry = charter.MaxShareBacklog, charter.MaxReviewWait
	})
	return []*charter.Charter{simulated.Charter, onBitcoin.Charter}
}

func TestTheCasesHaveEveryField(t *testing.T) {
	require.Equal(t, []string{"Members.Hints"}, unsetIn(charters()), "set each new field in charters; only a newcomer has hints")
	missing := slices.DeleteFunc(unsetIn(results()), func(name string) bool { return strings.HasPrefix(name, "Error.") })
	require.ElementsMatch(t, notInReads, missing)
}
