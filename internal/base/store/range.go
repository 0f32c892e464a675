package store

// Range is the keys in [From, To).
type Range struct{ From, To string }

// Holds reports whether a key is in the range.
func (r Range) Holds(key string) bool { return r.From <= key && key < r.To }
