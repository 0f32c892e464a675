package receipt

// Tree is a Merkle tree, as its levels from the leaves up. A last node with no sibling moves up
// unchanged. The nil tree has no leaves.
type Tree [][]Hash

// NewTree builds the tree over leaves, which it keeps.
func NewTree(leaves []Hash) Tree {
	if len(leaves) == 0 {
		return nil
	}
	t := Tree{leaves}
	for below := leaves; len(below) > 1; below = t[len(t)-1] {
		level := make([]Hash, (len(below)+1)/2)
		for i := range level {
			level[i] = below[2*i]
			if 2*i+1 < len(below) {
				level[i] = Node(below[2*i], below[2*i+1])
			}
		}
		t = append(t, level)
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

// climb walks from the leaves at indexes, which ascend, to the root of a tree of that many leaves.
// It calls lacks for each node on the way that doesn't follow from those leaves, in the order in which a
// receipt lists them, and then join for the parent of each node that does.
func climb(leaves int, indexes []int, lacks func(place), join func(parent place, lone bool)) {
	known := append([]int(nil), indexes...)
	for level, width := 0, leaves; width > 1; level, width = level+1, (width+1)/2 {
		above := known[:0]
		for i := 0; i < len(known); i++ {
			index := known[i]
			sibling := index ^ 1
			switch {
			case sibling >= width:
			case i+1 < len(known) && known[i+1] == sibling:
				i++
			default:
				lacks(place{level, sibling})
			}
			join(place{level + 1, index / 2}, sibling >= width)
			above = append(above, index/2)
		}
		known = above
	}
}

// siblings lists the nodes that lead from the leaves at indexes to the root.
func siblings(leaves int, indexes []int, node func(place) Hash) (list []Hash) {
	climb(leaves, indexes, func(p place) { list = append(list, node(p)) }, func(place, bool) {})
	return list
}

// rebuild undoes siblings. It returns all the nodes that it learnt and the root, or false if the
// number of siblings is wrong.
func rebuild(leaves int, indexes []int, shown, siblings []Hash) (nodes map[place]Hash, root Hash, ok bool) {
	nodes, root = make(map[place]Hash, 2*len(indexes)+2*len(siblings)), shown[0]
	for i, index := range indexes {
		nodes[place{0, index}] = shown[i]
	}
	used := 0
	climb(leaves, indexes, func(p place) {
		if used < len(siblings) {
			nodes[p] = siblings[used]
		}
		used++
	}, func(p place, lone bool) {
		root = nodes[place{p.level - 1, 2 * p.index}]
		if !lone {
			root = Node(root, nodes[place{p.level - 1, 2*p.index + 1}])
		}
		nodes[p] = root
	})
	return nodes, root, used == len(siblings)
}
