package receipt

import (
	"math/bits"

	"quorate/internal/crypto/shalanes"
)

// Tree is a Merkle tree, as its levels from the leaves up. A last node with no sibling moves up
// unchanged. The nil tree has no leaves.
type Tree [][]Hash

// NewTree builds the tree over leaves, which it keeps.
func NewTree(leaves []Hash) Tree {
	if len(leaves) == 0 {
		return nil
	}
	height := bits.Len(uint(len(leaves) - 1))
	t, room := append(make(Tree, 0, 1+height), leaves), make([]Hash, len(leaves)-1+height)
	for below := leaves; len(below) > 1; below = t[len(t)-1] {
		width := (len(below) + 1) / 2
		level := room[:width:width]
		level[width-1] = below[len(below)-1]
		shalanes.Sum(level[:len(below)/2], func(b []byte, i int) []byte { return appendNode(b, &below[2*i], &below[2*i+1]) })
		t, room = append(t, level), room[width:]
	}
	return t
}

// Len returns the number of leaves.
func (t Tree) Len() int {
	if t == nil {
		return 0
	}
	return len(t[0])
}

// Root returns the top node, which is zero if there are no leaves.
func (t Tree) Root() Hash {
	if t == nil {
		return Hash{}
	}
	return t[len(t)-1][0]
}

// place is a node's position in a tree.
type place struct{ level, index int }

// siblings lists the nodes that lead from the leaves at indexes, which ascend, to the root of a tree of that
// many leaves: level by level, those that don't follow from the ones before.
func siblings(leaves int, indexes []int, node func(place) Hash) (list []Hash) {
	known := append([]int(nil), indexes...)
	for level, width := 0, leaves; width > 1; level, width = level+1, (width+1)/2 {
		above := known[:0]
		for i := 0; i < len(known); i++ {
			index := known[i]
			switch sibling := index ^ 1; {
			case sibling >= width:
			case i+1 < len(known) && known[i+1] == sibling:
				i++
			default:
				list = append(list, node(place{level, sibling}))
			}
			above = append(above, index/2)
		}
		known = above
	}
	return list
}

// rebuild undoes siblings. It tells learn, unless that is nil, of every node on the way that has a sibling. It returns the
// root, or false if the number of siblings is wrong.
func rebuild(leaves int, indexes []int, shown, siblings []Hash, learn func(place, Hash)) (root Hash, ok bool) {
	known := append([]int(nil), indexes...)
	nodes, pairs := append([]Hash(nil), shown...), make([]Hash, 0, 2*len(shown))
	for level, width := 0, leaves; width > 1; level, width = level+1, (width+1)/2 {
		above, last, lone := known[:0], nodes[len(nodes)-1], known[len(known)-1]^1 >= width
		pairs = pairs[:0]
		for i := 0; i < len(known); i++ {
			index := known[i]
			switch sibling := index ^ 1; {
			case sibling >= width:
			case i+1 < len(known) && known[i+1] == sibling:
				pairs = append(pairs, nodes[i], nodes[i+1])
				i++
			case len(siblings) == 0:
				return root, false
			case sibling < index:
				pairs, siblings = append(pairs, siblings[0], nodes[i]), siblings[1:]
			default:
				pairs, siblings = append(pairs, nodes[i], siblings[0]), siblings[1:]
			}
			above = append(above, index/2)
		}
		for i := 0; learn != nil && i < len(pairs); i++ {
			learn(place{level, 2*above[i/2] + i%2}, pairs[i])
		}
		known, nodes = above, nodes[:len(pairs)/2]
		shalanes.Sum(nodes, func(b []byte, i int) []byte { return appendNode(b, &pairs[2*i], &pairs[2*i+1]) })
		if lone {
			nodes = append(nodes, last)
		}
	}
	return nodes[0], len(siblings) == 0
}
