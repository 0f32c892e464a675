package peer

import "testing"

func TestRejoiningKeepsTheLinksOfThoseWhoStayAndCutsTheLeaversOff(t *testing.T) {
	t.Parallel()
	before := treasury(0)
	x, y := newHost(t), newHost(t)
	a, b := x.join(t, before, 0, y.Addr()), y.join(t, before, 1, "")
	talk(t, a, b, "before")
	onlyLink := func() (l *link) {
		x.inspect(func() int {
			for _, links := range x.links {
				l = links[0]
			}
			return 0
		})
		return l
	}
	kept := onlyLink()

	rejoined := &member{index: 0, inbox: make(chan delivery, 16)}
	var err error
	rejoined.Group, err = a.Rejoin(before.Replacing(2, "newcomer").Committee, before.Keys[0].Identity, make([]string, 3), rejoined)
	check(t, err)
	talk(t, rejoined, b, "after") // neither knows an address, so only the old link can carry it
	if onlyLink() != kept {
		t.Error("the link between two members that stay was replaced")
	}

	_, err = rejoined.Rejoin(before.Replacing(1, "newcomer").Committee, before.Keys[0].Identity, make([]string, 3), rejoined)
	check(t, err)
	eventually(t, "the leaver's link is closed", func() bool { return x.linkCount() == 0 && y.linkCount() == 0 })
}
