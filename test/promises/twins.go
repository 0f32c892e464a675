package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"slices"
	"time"
)

// With --liars the last two members each run twice, from the unchanged program. One process of each is
// on the first side, and its twin on the second. An honest signer reaches only those on its own side,
// so each liar signs two blocks for a round and shows them to different signers.
const (
	liars  = 2
	honest = signers - liars
)

var (
	firstFaces  = []int{honest, honest + 1}
	secondFaces = []int{nodes, nodes + 1}
	allFaces    = slices.Concat(firstFaces, secondFaces)
)

// memberOf returns the member whose keys a node holds.
func memberOf(node int) int {
	if node >= nodes {
		return node - nodes + honest
	}
	return node
}

// liarEpisodes take the place of the others, in this order, and get the honest signers. The liars use up
// the fault model, so no honest disk is old or empty, and payments may stop while an honest signer is away.
var liarEpisodes = []episode{
	func(f *faults, s []int) { f.deal(s[:2]); f.hold() },
	func(f *faults, s []int) { f.twoQuorums(s, func() {}) },
	func(f *faults, s []int) { // the sides change faster than anybody catches up
		for range 8 {
			f.deal(f.random.Perm(honest)[:2+f.random.IntN(2)])
			sleep(f.ctx, f.faultLength/6)
		}
	},
	func(f *faults, s []int) { f.outage(); f.kill(s[:3]); f.noQuorum(); f.start(s[:3]); f.resume() },
	func(f *faults, s []int) { f.twoQuorums(s, func() { f.kill(s[2:3]); f.start(s[2:3]) }) },
	func(f *faults, s []int) { // both processes of each liar call everybody
		f.rec.note(kindFault, "no sides")
		f.cluster.net.setSides(nil)
		f.hold()
	},
	func(f *faults, s []int) { // the liars forget what they signed
		f.deal(s[:3])
		f.backUp(allFaces)
		f.hold()
		f.restore(allFaces)
		f.start(allFaces)
	},
	func(f *faults, s []int) { // and are the witnesses of an honest signer that missed it
		f.deal(s[:2])
		f.backUp(allFaces)
		f.outage()
		f.kill(s[:2])
		f.hold()
		f.kill(s)
		f.restore(allFaces)
		f.start(slices.Concat(s[:3], allFaces))
		f.hold()
		f.start(s)
		f.resume()
	},
}

// deal puts some honest signers on the second side, and the rest on the first.
func (f *faults) deal(second []int) {
	f.rec.note(kindFault, fmt.Sprint("the twins reach ", second))
	f.cluster.net.setSides(slices.Concat(second, secondFaces))
}

// twoQuorums has three honest signers work with the liars while two are split off. Then one of the three
// crosses over, and is the only signer of the second quorum that knows of the first.
func (f *faults) twoQuorums(s []int, crossing func()) {
	f.outage()
	f.deal(s[:2])
	f.split(s[:2], s[2:])
	f.hold()
	f.split(s[2:3], s[3:])
	crossing()
	f.deal(s[:3])
	f.cluster.net.mend(s[:3])
	f.hold()
}

// feedTwins sends the two sides rival contents for one id, so that their blocks differ in what they pay.
func (s *session) feedTwins(ctx context.Context, c *cluster) {
	g := *s.api.group
	g.signers = make([]endpoint, allNodes)
	for _, node := range allFaces {
		g.signers[node].address = "http://" + loopback(c.port(node)+1)
	}
	faces := newAPI(&g)
	for turn := 0; s.rec.now() < s.duration && sleep(ctx, 50*time.Millisecond); turn++ {
		n := s.book.reserve()
		for node, it := range map[int]item{firstFaces[turn%liars]: {n, otherAddress}, secondFaces[turn/liars%liars]: {n, otherAmount}} {
			s.tasks.Go(func() {
				e := entry{Kind: kindHearsay, Signer: node, Items: []item{it}, Call: s.rec.now()}
				s.rec.add(e) // a liar may hold the call until after the ledger is read, and the judge must know the item by then
				body := s.tag.body(e.Items)
				_, ans, _ := faces.call(ctx, node, "withdrawals?receipts=true", body, faces.sign(g.requester, "withdrawals", body))
				e.Return, e.Results, e.Receipts = s.rec.now(), ans.Results, ans.Receipts
				s.rec.add(e)
			})
		}
		s.book.expect([]item{{N: n}})
	}
}

var twinsMetric = regexp.MustCompile(`(?m)^quorate_peer_twins\{.*peer="operator(\d)".*\} 1$`)

// noteTwins records whom each honest signer has caught signing twice.
func (f *faults) noteTwins() {
	for signer := range honest {
		req, _ := http.NewRequestWithContext(f.ctx, http.MethodGet, "http://"+f.cluster.admin(signer)+"/metrics", nil) // the URL is well formed
		metrics, err := readBody(http.DefaultClient.Do(req))
		f.must(err)
		for _, found := range twinsMetric.FindAllStringSubmatch(metrics, -1) {
			f.rec.add(entry{Kind: kindTwins, Signer: signer, Return: f.rec.now(), Member: int(found[1][0] - '0')})
		}
	}
}

func readBody(resp *http.Response, err error) (string, error) {
	if err != nil {
		return "", err
	}
	data, err := io.ReadAll(resp.Body)
	return string(data), errors.Join(err, resp.Body.Close())
}

// foundTwins gives each twin a copy of its member's new data folder.
func (c *cluster) foundTwins() (err error) {
	for _, twin := range secondFaces {
		c.net.addTwin(twin, loopback(c.port(twin)))
		err = errors.Join(err, c.configure(twin), os.CopyFS(c.data(twin), os.DirFS(c.data(memberOf(twin)))))
	}
	return err
}
