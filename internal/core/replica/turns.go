package replica

import "quorate/internal/core/access"

// Caller is in whose turn a call's work is done. The zero Caller is the signer itself.
type Caller struct {
	Key  access.Key
	Name string // tells apart the key's roles, such as its requesters in several treasuries
}

// Turns is a queue that serves one key after another, and each key's names likewise. So a key gains
// nothing on the others by opening more calls, or by being listed in more treasuries.
type Turns[T any] struct {
	keys rota[access.Key, rota[string, []T]]
}

// Add queues an item behind its caller's others.
func (q *Turns[T]) Add(c Caller, item T) {
	items := q.keys.of(c.Key).of(c.Name)
	*items = append(*items, item)
}

// Empty reports whether nothing is queued.
func (q *Turns[T]) Empty() bool { return len(q.keys.order) == 0 }

// Next takes out the item whose turn it is. That is zero if the queue is empty.
func (q *Turns[T]) Next() (item T) {
	if q.Empty() {
		return item
	}
	names := q.keys.first()
	items := names.first()
	item = (*items)[0]
	clear((*items)[:1])
	*items = (*items)[1:]
	names.pass(len(*items) > 0)
	q.keys.pass(len(names.order) > 0)
	return item
}

// rota holds a value for each of those who take turns.
type rota[K comparable, V any] struct {
	values map[K]*V
	order  []K
}

// of returns k's value. A newcomer goes last.
func (r *rota[K, V]) of(k K) *V {
	if r.values == nil {
		r.values = map[K]*V{}
	}
	if r.values[k] == nil {
		r.values[k], r.order = new(V), append(r.order, k)
	}
	return r.values[k]
}

func (r *rota[K, V]) first() *V { return r.values[r.order[0]] }

// pass ends the turn of the first, which goes last or leaves.
func (r *rota[K, V]) pass(stays bool) {
	k := r.order[0]
	if r.order = r.order[1:]; stays {
		r.order = append(r.order, k)
	} else {
		delete(r.values, k)
	}
}
