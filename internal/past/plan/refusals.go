package plan

// Refusals returns how many requests are recorded as refused.
func (t *Treasury) Refusals() uint64 { return t.totals.Refused }
