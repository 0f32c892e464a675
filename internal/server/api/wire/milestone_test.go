package wire

import (
	"net/http"
	"testing"

	"quorate/internal/core/receipt"
	"quorate/internal/identity/charter/chartertest"
)

func TestALongMilestonePassesCommonProxies(t *testing.T) {
	g := chartertest.New(11, 15)
	v := g.Committee.NewVerifier()
	for _, links := range []int{0, 50, 300, 550} {
		m := &receipt.Milestone{Seal: receipt.Seal{Height: 9}, Root: receipt.RulesLeaf}
		head := m.Head(m.Root)
		for range links {
			m.Links, head = append(m.Links, receipt.Hash{}), head.Next(receipt.Hash{})
		}
		for member := range v.WeakQuorum {
			m.Statements = append(m.Statements, *v.Sign(member, g.Keys[member].Identity, receipt.Heads{receipt.Outcomes: head}))
		}
		call, answer := http.Header{}, http.Header{}
		if ShowMilestone(call, m); ReadMilestone(call, v) == nil {
			t.Errorf("with %d links, a call lacks it", links)
		}
		for name, values := range call {
			if len(name)+len(values[0]) > 8000 {
				t.Errorf("with %d links, %s is too long", links, name)
			}
		}
		if AnswerMilestone(answer, call, m); len(answer.Get(HeaderMilestone)) > 3500 || links == 0 && ReadMilestone(answer, v) == nil {
			t.Errorf("with %d links, an answer has %d bytes of it", links, len(answer.Get(HeaderMilestone)))
		}
		call.Set(HeaderLongMilestone, "true")
		if AnswerMilestone(answer, call, m); ReadMilestone(answer, v) == nil {
			t.Errorf("with %d links, a long answer lacks it", links)
		}
	}
}
