package charter_test

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
)

func public(label string) ed25519.PublicKey {
	return chartertest.Key(label).Public().(ed25519.PublicKey)
}

// laterFields gives a value to those that the first release lacks.
func laterFields(c *charter.Charter) {
	c.Policy.MinAmount, c.Policy.ShareUpTo, c.Policy.ShareWait = 1000, 100, 1500*time.Millisecond
}

// everyField gives each of the first release's optional fields a value.
func everyField(c *charter.Charter) {
	c.Policy.MaxAmount, c.Policy.VolumeLimit, c.Policy.VolumeWindow = 5000, 90000, 24*time.Hour
	c.Policy.MinFeeRate, c.Policy.MaxFeeRate = 2, 80
	c.Policy.Allow = []string{chartertest.New(2, 2).Charter.Address()}
	c.Policy.Deny = []string{chartertest.New(2, 3).Charter.Address()}
	c.Opening = charter.Opening{Position: 9, Digest: [32]byte{1}}
}

func TestQuorumOfCommonGroups(t *testing.T) {
	for _, want := range [][5]int{{5, 7, 5, 2, 2}, {3, 4, 3, 1, 1}, {3, 5, 4, 2, 1}, {2, 3, 3, 1, 0}, {1, 2, 2, 0, 0}} {
		c := chartertest.New(want[0], want[1]).Charter
		if got := [5]int{c.Threshold, c.Size(), c.Quorum(), c.Liars(), c.Absentees()}; got != want {
			t.Errorf("m, n, quorum, liars, absentees = %v, want %v", got, want)
		}
	}
}

func TestQuorumOfEveryGroup(t *testing.T) {
	for n := charter.MinSize; n <= charter.MaxSize; n++ {
		for m := 1; m <= n; m++ {
			q := m
			for 2*q-n < 2 {
				q++
			}
			c := chartertest.New(m, n).Charter
			if c.Quorum() != q || q > n {
				t.Errorf("%d-of-%d: quorum %d, want %d", m, n, c.Quorum(), q)
			}
			if shared := 2*q - n; c.Liars() < 0 || c.Liars() >= shared || c.Liars() >= m || c.WeakQuorum() > q {
				t.Errorf("%d-of-%d: %d liars could fill the overlap of two quorums or sign alone", m, n, c.Liars())
			}
		}
	}
}

func TestFingerprintCoversEveryField(t *testing.T) {
	edits := []func(*charter.Charter){
		func(*charter.Charter) {},
		func(c *charter.Charter) { c.Threshold++ },
		func(c *charter.Charter) { c.Depth = 255 },
		func(c *charter.Charter) { c.Members[0], c.Members[1] = c.Members[1], c.Members[0] },
		func(c *charter.Charter) { c.Members[6].Name = "other" },
		func(c *charter.Charter) { c.Members[6].Identity = public("other") },
		func(c *charter.Charter) { c.Members[6].Wallet = bitcoin.PrivateKey{1}.Public() },
		func(c *charter.Charter) { c.Opening.Position++ },
		func(c *charter.Charter) { c.Opening.Digest[31]++ },
		func(c *charter.Charter) { c.Policy.Requesters[0].Name = "other" },
		func(c *charter.Charter) { c.Policy.Requesters[0].Key = public("other") },
		func(c *charter.Charter) { c.Policy.MaxAmount++ },
		laterFields,
		func(c *charter.Charter) { c.Policy.VolumeLimit++ },
		func(c *charter.Charter) { c.Policy.VolumeWindow += time.Second },
		func(c *charter.Charter) { c.Policy.MinFeeRate++ },
		func(c *charter.Charter) { c.Policy.MaxFeeRate++ },
		func(c *charter.Charter) { c.Policy.Allow, c.Policy.Deny = c.Policy.Deny, c.Policy.Allow },
		func(c *charter.Charter) { c.Policy.Allow, c.Policy.Deny = nil, nil },
		func(c *charter.Charter) { c.Policy.Allow, c.Policy.Deny, c.Network = nil, nil, bitcoin.Signet },
	}
	seen := map[[32]byte]int{}
	for i, edit := range edits {
		fingerprint := chartertest.New(5, 7, everyField, edit).Charter.Fingerprint()
		if j, ok := seen[fingerprint]; ok {
			t.Errorf("edits %d and %d have one fingerprint", j, i)
		}
		seen[fingerprint] = i
	}
}

// Signers of two releases must compute one fingerprint, or a rolling upgrade splits the group.
func TestFingerprintIsStable(t *testing.T) {
	const want = "e19b7fdb4ab661f21b82ebe0b61fe446d859ce59f406107f0174f9921ae6c758"
	if got := fmt.Sprintf("%x", chartertest.New(5, 7, everyField).Charter.Fingerprint()); got != want {
		t.Errorf("fingerprint %s, want %s", got, want)
	}
}

func TestFilesRoundTrip(t *testing.T) {
	c := chartertest.New(5, 7, everyField, laterFields).Charter
	path := filepath.Join(t.TempDir(), "file.toml")
	must(t, c.Save(path))
	loaded, err := charter.Load(path)
	must(t, err)
	if loaded.Fingerprint() != c.Fingerprint() || loaded.Address() != c.Address() {
		t.Error("the charter changed on its way through a file")
	}

	text, err := c.Policy.TOML()
	must(t, err)
	must(t, os.WriteFile(path, text, 0o600))
	policy, err := charter.LoadPolicy(path, c.Network, &c.Policy)
	must(t, err)
	if !reflect.DeepEqual(*policy, c.Policy) {
		t.Errorf("policy %+v, want %+v", *policy, c.Policy)
	}

	for _, card := range []charter.Card{{Member: &c.Members[3]}, {Requester: &c.Policy.Requesters[0]}} {
		path := filepath.Join(t.TempDir(), "card.toml")
		must(t, card.Save(path))
		got, err := charter.LoadCard(path)
		must(t, err)
		if !reflect.DeepEqual(got, card) {
			t.Errorf("card %+v, want %+v", got, card)
		}
	}
}

func TestPolicyRoundTrips(t *testing.T) {
	for _, c := range []*charter.Charter{chartertest.New(5, 7, everyField).Charter, chartertest.New(5, 7, everyField, laterFields).Charter} {
		r := codec.NewReader(c.Policy.Append(nil))
		got := charter.ReadPolicy(r)
		if r.Close() != nil || !reflect.DeepEqual(*got, c.Policy) {
			t.Errorf("%+v became %+v: %v", c.Policy, got, r.Err())
		}
		// The first release refuses a file with a key that it doesn't know.
		text, err := c.Policy.TOML()
		if bytes.Contains(text, []byte("min_amount")) != (c.Policy.MinAmount != 0) || err != nil {
			t.Errorf("%s: %v", text, err)
		}
	}
}

func TestCheckNames(t *testing.T) {
	policy := func(name, label string) *charter.Policy {
		return &charter.Policy{Requesters: []charter.Requester{{Name: name, Key: public(label)}}}
	}
	for _, c := range []struct {
		proposed, inForce *charter.Policy
		ok                bool
	}{
		{policy("first", "a"), policy("first", "b"), true},
		{policy("second", "b"), policy("first", "a"), true},
		{policy("second", "a"), policy("second", "a"), true},
		{policy("second", "a"), policy("first", "b"), false},
		{policy("second", "b"), policy("first", "b"), false},
	} {
		err := c.proposed.CheckNames(c.inForce, policy("first", "a"))
		if (err == nil) != c.ok {
			t.Errorf("%+v after %+v: %v", c.proposed.Requesters, c.inForce.Requesters, err)
		}
	}
}

func TestLoadNamesTheLine(t *testing.T) {
	c := chartertest.New(5, 7, everyField).Charter
	path := filepath.Join(t.TempDir(), "charter.toml")
	must(t, c.Save(path))
	data, err := os.ReadFile(path)
	must(t, err)
	identity := func(i int) string { return fmt.Sprintf("%x", []byte(c.Members[i].Identity)) }
	for _, test := range []struct {
		old, new, want string
		above          int // lines between the reported one and the edit
	}{
		{"version = 1", "version = 2", "version", 0},
		{"threshold = 5", "threshold = 8", "from 1 to the 7 members", 0},
		{"threshold = 5", "threshold = five", "", 0},
		{"'regtest'", "'moon'", "network", 0},
		{"depth = 256", "depth = 1", "depth", 0},
		{"max_amount =", "maximum =", "maximum", 0},
		{"max_amount = 5000", "max_amount = -1", "max_amount", 0},
		{"max_amount = 5000", "max_amount = 0.5", "", 0},
		{"'24h0m0s'", "'a day'", "duration", 0},
		{"'24h0m0s'", "'0s'", "a volume_limit needs one", 0},
		{"min_fee_rate = 2", "min_fee_rate = 81", "min_fee_rate", 0},
		{"'signer3'", "'signer 3'", "name", 0},
		{"'signer3'", "'signer2'", "two members are named", 1},
		{identity(3), identity(3)[2:], "64 hex digits", 0},
		{identity(3), identity(2), "share a key", 2},
		{identity(3), "01" + strings.Repeat("0", 62), "not a usable Ed25519", 2},
		{c.Policy.Deny[0], c.Policy.Deny[0] + "q", "deny", 1},
	} {
		before, _, found := strings.Cut(string(data), test.old)
		if !found {
			t.Fatalf("the file has no %q", test.old)
		}
		must(t, os.WriteFile(path, []byte(strings.Replace(string(data), test.old, test.new, 1)), 0o600))
		place := fmt.Sprintf("charter.toml:%d:", strings.Count(before, "\n")+1-test.above)
		if _, err := charter.Load(path); err == nil || !strings.Contains(err.Error(), place) || !strings.Contains(err.Error(), test.want) {
			t.Errorf("%s: got %v, want %s and %q", test.new, err, place, test.want)
		}
	}
}

func TestApprovalBindsAllThatItSays(t *testing.T) {
	g := chartertest.New(5, 7, everyField)
	change := charter.Change{Action: charter.SetPolicy, Version: 3, Policy: &g.Charter.Policy}
	signed, err := g.Committee.Approve(g.Keys[2].Identity, change, time.Unix(2e9, 123456789))
	must(t, err)
	decode := func() *charter.Approval {
		r := codec.NewReader(signed.Append(nil))
		a := charter.ReadApproval(r)
		must(t, r.Close())
		return a
	}
	must(t, g.Committee.VerifyApproval(decode()))
	for name, edit := range map[string]func(*charter.Approval){
		"member":    func(a *charter.Approval) { a.Member = 3 },
		"no member": func(a *charter.Approval) { a.Member = 7 },
		"version":   func(a *charter.Approval) { a.Change.Version++ },
		"action":    func(a *charter.Approval) { a.Change.Action, a.Change.Policy = charter.Resume, nil },
		"policy":    func(a *charter.Approval) { a.Change.Policy.MaxAmount++ },
		"no policy": func(a *charter.Approval) { a.Change.Policy = nil },
		"expiry":    func(a *charter.Approval) { a.Expires = a.Expires.Add(time.Millisecond) },
	} {
		a := decode()
		if edit(a); g.Committee.VerifyApproval(a) == nil {
			t.Errorf("an approval with another %s passed", name)
		}
	}
	if chartertest.New(5, 7).Committee.VerifyApproval(signed) == nil {
		t.Error("an approval passed in another group of the same operators")
	}
	if _, err := g.Committee.Approve(g.Requester, change, signed.Expires); err == nil {
		t.Error("a stranger approved")
	}
}

func TestLargestApprovalFits(t *testing.T) {
	p := &charter.Policy{MaxAmount: -1, MinAmount: -1, VolumeLimit: -1, VolumeWindow: -1, MinFeeRate: -1, MaxFeeRate: -1}
	for range charter.MaxRequesters {
		p.Requesters = append(p.Requesters, charter.Requester{Name: strings.Repeat("n", charter.MaxName), Key: public("")})
	}
	for range charter.MaxListed {
		p.Deny = append(p.Deny, strings.Repeat("a", 90))
	}
	a := charter.Approval{Change: charter.Change{Action: charter.SetPolicy, Policy: p}}
	if size := len(a.Append(nil)); size > charter.MaxApprovalSize {
		t.Errorf("%d bytes", size)
	}
}

func FuzzReadApproval(f *testing.F) {
	g := chartertest.New(5, 7, everyField, laterFields)
	for _, change := range []charter.Change{{Action: charter.Pause}, {Action: charter.SetPolicy, Policy: &g.Charter.Policy}} {
		a, err := g.Committee.Approve(g.Keys[0].Identity, change, time.Unix(2e9, 0))
		must(f, err)
		f.Add(a.Append(nil))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		r := codec.NewReader(data)
		a := charter.ReadApproval(r)
		if r.Close() != nil {
			return
		}
		_ = g.Committee.VerifyApproval(a) // must not panic
		encoded := a.Append(nil)
		if again := charter.ReadApproval(codec.NewReader(encoded)).Append(nil); !bytes.Equal(again, encoded) {
			t.Errorf("%x became %x", encoded, again)
		}
	})
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Release 0.1.0 must still read the charter of a group that begins under its rules.
func TestThePlanVersionIsNamedOnlyAboveOne(t *testing.T) {
	seen := map[[32]byte]bool{}
	for version := 1; version <= 3; version++ {
		c := chartertest.New(5, 7, func(c *charter.Charter) { c.PlanVersion = version }).Charter
		path := filepath.Join(t.TempDir(), "charter.toml")
		must(t, c.Save(path))
		loaded, err := charter.Load(path)
		must(t, err)
		text, err := os.ReadFile(path)
		must(t, err)
		if loaded.PlanVersion != version || seen[loaded.Fingerprint()] || bytes.Contains(text, []byte("plan_version")) != (version > 1) {
			t.Errorf("version %d became %d, in:\n%s", version, loaded.PlanVersion, text)
		}
		seen[loaded.Fingerprint()] = true
	}
}
