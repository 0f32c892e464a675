package checkpoint

import (
	"errors"
	"slices"
)

const (
	// maxMissing bounds a list of missing segments, at about 8 GiB of them.
	maxMissing = 1 << 15
	// maxUnlisted bounds the bytes of the branches that are fetched at a time.
	maxUnlisted = 2 << 20
)

// Missing lists the first segments that the disk lacks now, or has only damaged, and omits the settled ones. If there are none, the copy is
// whole unless some branches are [Copy.Unlisted].
func (c *Copy) Missing() (missing []Segment, err error) {
	if missing, asks := c.askSettled(); asks {
		return missing, nil
	}
	damaged, err := Damaged(c.disk)
	harmed := map[string]bool{}
	for id := range damaged {
		harmed[prefixOf(id)] = true
	}
	if c.staged && err == nil { // the disk's state may have moved on
		c.own, err = openManifest(c.disk)
	}
	c.unlisted = nil
	var unlistedSize uint64
	for _, b := range c.target.branches {
		if err != nil || len(missing) >= maxMissing || unlistedSize >= maxUnlisted {
			break
		}
		switch held := c.own.holds(b); {
		case held && !harmed[b.prefix] && !c.doubts(b.span()):
			continue
		case held && b.resting:
			b.segments, err = readEntries(c.disk, prefixManifest, b)
			b.resting = false
		case b.resting:
			c.unlisted, unlistedSize = append(c.unlisted, b), unlistedSize+b.size
			continue
		}
		if err == nil {
			missing, err = c.appendMissing(missing, b, damaged)
		}
	}
	if len(missing) > 0 {
		c.unlisted = nil
	}
	return missing, err
}

// holds reports whether m has the very same branch.
func (m *Manifest) holds(b *branch) bool {
	own := m.branchAt(b.prefix)
	return own != nil && own.hash == b.hash && own.size == b.size
}

func (c *Copy) appendMissing(missing []Segment, b *branch, damaged map[string]Harm) ([]Segment, error) {
	owned, ownErr := readEntries(c.disk, prefixManifest, b)
	stagedEntries, err := readEntries(c.disk, prefixStagedEntry, b)
	own, staged, before := branch{segments: owned}, branch{segments: stagedEntries}, len(missing)
	if err := errors.Join(ownErr, err); err != nil {
		return nil, err
	}
	var omit []Segment
	for _, s := range b.segments {
		isStaged := staged.get(s.ID) == s
		lacks := !isStaged && (own.get(s.ID) != s || damaged[s.ID] != Unharmed)
		if !lacks {
			if lacks, err = c.hollow(s.ID, isStaged); err != nil {
				return nil, err
			}
		}
		if lacks && c.settled.Covers(s.ID) {
			omit = append(omit, s)
		} else if lacks {
			missing = append(missing, s)
		}
	}
	if !c.staged && len(missing) == before && slices.Equal(owned, b.segments) { // it is done, and needs no memory
		b.segments, b.resting = nil, true
		*c.own.branchFor(owned[0].ID) = *b
	}
	return missing, c.Omit(omit)
}

// Unlisted returns the branches whose entries the copy needs before [Copy.Missing] can go on.
func (c *Copy) Unlisted() []Branch {
	branches := make([]Branch, len(c.unlisted))
	for i, b := range c.unlisted {
		branches[i] = Branch{b.prefix, b.size}
	}
	return branches
}

// List takes the entries of the first unlisted branch, or returns [ErrMismatch].
func (c *Copy) List(data []byte) error {
	err := c.unlisted[0].fill(data)
	if err == nil {
		c.unlisted = c.unlisted[1:]
	}
	return err
}

// surplus returns the ids of the disk's segments that the target lacks. Nothing may be missing.
func (c *Copy) surplus() (ids []string, err error) {
	own, err := openManifest(c.disk)
	for i := 0; i < len(own.branches) && err == nil; i++ {
		b := own.branches[i]
		if c.target.holds(b) {
			continue
		}
		if wanted := c.target.branchAt(b.prefix); wanted != nil && wanted.resting {
			panic("checkpoint: a copy is installed before it is whole")
		}
		var segments []Segment
		segments, err = readEntries(c.disk, prefixManifest, b)
		for _, s := range segments {
			if c.target.get(s.ID).Size == 0 {
				ids = append(ids, s.ID)
			}
		}
	}
	return ids, err
}
