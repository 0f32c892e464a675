package rig

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"regexp"
	"time"

	"quorate/client"
)

// Five is a quorum of a 5-of-7 group.
var Five = []int{0, 1, 2, 3, 4}

// MakeHistory gives a running 5-of-7 group one of each thing that its release can store: a payment, a deposit,
// a changed policy, refusals for two reasons, and a held request.
func (g *Group) MakeHistory(r *Release) {
	g.Withdraw(r, "paid", 50_000, client.Confirmed)
	g.Deposit(r, 700_000)
	g.Withdraw(r, "beyond-the-funds", 2000e8, client.Refused)
	policy := regexp.MustCompile(`(?m)^max_amount = 0`).ReplaceAllString(g.Do(r, "rules", "show", "--toml"), "max_amount = 30000000000")
	g.Vote(r, Five, "rules", "propose", g.Write(policy))
	g.Withdraw(r, "beyond-the-limit", 301e8, client.Refused)
	if r.Holds {
		g.Rob(r)
		g.Vote(r, Five, "resume")
	}
	g.NoteRules(r)
}

// Rob leaves the group paused, with a stolen key removed and that key's request waiting. It must never be paid.
func (g *Group) Rob(r *Release) {
	public, secret, err := ed25519.GenerateKey(nil)
	g.Must(err)
	der, err := x509.MarshalPKCS8PrivateKey(secret)
	g.Must(err)
	stolen, policy := g.Write(string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der}))), g.Do(r, "rules", "show", "--toml")
	g.Vote(r, Five, "rules", "propose", g.Write(fmt.Sprintf("%s\n[[requester]]\nname = 'thief'\nkey = '%x'\n", policy, public)))

	// The request waits while coins are merged, and without the ledger that can't end before the pause.
	g.KillLedger()
	g.Withdraw(r, "loot", 200e8, client.Received, "--key", stolen)
	g.record.Held = append(g.record.Held, "loot")
	g.Vote(r, Five, "pause")
	g.StartLedger(r, Delay)
	g.Vote(r, Five, "rules", "propose", g.Write(policy))
}

// Pause pauses the group, and leaves operator 0's vote to resume waiting.
func (g *Group) Pause(r *Release) {
	g.Vote(r, Five, "pause")
	g.Resume(r, 0)
	g.NoteRules(r)
}

// Resume has operators vote. Their votes last a century, so that an archive's age doesn't matter.
func (g *Group) Resume(r *Release, members ...int) {
	g.Vote(r, members, "resume", "--expires", "876000h")
}

// Crash kills a 5-of-7 group under load. Signers 6 and 5 go first, and are left far behind. The other five
// go a few rounds apart, just after last has run. The ledger stays up, and confirms what it was sent.
func (g *Group) Crash(r *Release, last func()) {
	stop, load := g.FollowEvents(r), g.StartLoad(r)
	for _, member := range []int{6, 5} {
		load.AwaitPayments()
		g.Kill(member)
	}
	load.AwaitPayments()
	last()
	for _, member := range Five {
		g.Kill(member)
		time.Sleep(10 * time.Millisecond)
	}
	load.Kill()
	stop()
}
