package treasury

// KindNames returns those of all kinds of template.
func KindNames() []string { return kindNames[:] }

// KindName returns that of a template in flight.
func (t *Treasury) KindName(n uint64) string { return kindNames[t.group().flights.get(n).kind] }
