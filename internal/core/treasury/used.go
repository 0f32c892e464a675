package treasury

// LastUsed returns the last epoch that woke a treasury, or after which it was read. It loads nothing, and
// reports false for one that is not in memory.
func (t *Treasury) LastUsed(n uint32) (epoch uint64, loaded bool) {
	if a := t.accounts.cached[n]; a != nil {
		return a.used, true
	}
	return 0, false
}
