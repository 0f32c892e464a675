package treasury

import "quorate/internal/core/treasury/paged"

// lines has a treasury's line for each reason. Most treasuries only ever use one, so a line takes memory only once a
// request has entered it.
type lines struct {
	store    *paged.Store
	treasury uint32
	opened   [reasons]*paged.Box[line]
	unopened line // stands for all the others, and stays empty
}

// line returns a line to read or to change. A request may be added only to one from [lines.open].
func (ls *lines) line(why reason) *line {
	if box := ls.opened[why]; box != nil {
		return box.Get()
	}
	return &ls.unopened
}

func (ls *lines) open(why reason) *line {
	if ls.opened[why] == nil {
		ls.put(line{Queue: ls.newQueue(why), store: ls.store, why: why})
	}
	return ls.line(why)
}

func (ls *lines) newQueue(why reason) paged.Queue[uint64] {
	return paged.NewInlineQueue(ls.store, ownKey(spaceBacklog, uint16(why), ls.treasury), &numberFormat)
}

// detach makes a copy's figures its own, so that a read may change them.
func (ls *lines) detach() {
	for _, box := range ls.opened {
		if box != nil {
			ls.put(*box.Peek())
		}
	}
}

func (ls *lines) put(l line) {
	ls.opened[l.why] = paged.NewBox[line](ls.store)
	*ls.line(l.why) = l
}
