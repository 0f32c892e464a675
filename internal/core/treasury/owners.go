package treasury

// owners sorts a span's unmined templates by treasury, when that is first needed. A block can wake thousands of
// treasuries, and each would otherwise go through the whole group's.
type owners struct {
	span      Span
	templates map[uint32][]uint64
}

func (o *owners) of(a *account) []uint64 {
	if o.templates == nil && o.span.From < o.span.To {
		o.templates = map[uint32][]uint64{}
		for n, f := range a.flights.unmined(o.span) {
			o.templates[f.Treasury] = append(o.templates[f.Treasury], n)
		}
	}
	return o.templates[a.number]
}

// beginEpoch comes before an epoch's passes. No template is mined or confirmed during them.
func (p *pass) beginEpoch(fs *flights) {
	old := fs.nodes.oldBefore()
	p.old, p.recent = owners{span: Span{0, old}}, owners{span: Span{old, fs.next}}
}
