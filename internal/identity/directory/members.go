package directory

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"quorate/internal/identity/charter"
)

// ErasFile returns where a charter's chain of eras lies: beside it, under the same name with .eras.
func ErasFile(charterFile string) string {
	return strings.TrimSuffix(charterFile, filepath.Ext(charterFile)) + ".eras"
}

// LoadCommittee returns the last members in a group's chain of eras, or the founders if there is no such file.
func LoadCommittee(c *charter.Charter, erasFile string) (*charter.Committee, error) {
	committee, err := c.Founding().FollowFile(erasFile)
	if errors.Is(err, fs.ErrNotExist) {
		return c.Founding(), nil
	} else if err != nil {
		return nil, fmt.Errorf("%w; 'quorate members save' replaces the file", err)
	}
	return committee, nil
}

// Committee returns who holds the group's seats, as far as its files tell.
func (t *Treasury) Committee() *charter.Committee {
	if t.committee == nil {
		return t.Charter.Founding()
	}
	return t.committee
}

// Under returns the same group with other members in its seats.
func (t *Treasury) Under(c *charter.Committee) *Treasury {
	moved := *t
	moved.committee, moved.Signers = c, t.SignersOf(c)
	return &moved
}

// SignersOf returns where a committee's members listen, by seat. One that the directory doesn't list is where its card says.
func (t *Treasury) SignersOf(c *charter.Committee) []Signer {
	signers := make([]Signer, c.Charter.Size())
	for seat, m := range c.Members() {
		signers[seat] = t.locateAfter(c.Previous(), m)
	}
	return signers
}

// Locate returns where one member listens, or would. An operator whose new card has no addresses stays where it was.
func (t *Treasury) Locate(m charter.Member) Signer { return t.locateAfter(t.Committee(), m) }

// locateAfter takes the members before the card's, or nil.
func (t *Treasury) locateAfter(before *charter.Committee, m charter.Member) (s Signer) {
	if listed, ok := t.Listed[m.Name]; ok {
		return listed
	}
	if before != nil && m.Hints == (charter.Hints{}) {
		for _, earlier := range before.Members() {
			if earlier.Name == m.Name {
				return t.locateAfter(before.Previous(), earlier)
			}
		}
	}
	if CheckAddress(m.Peer) == nil {
		s.Peer = m.Peer
	}
	if CheckURL(m.API) == nil {
		s.API = strings.TrimSuffix(m.API, "/")
	}
	return s
}

// URLs returns every base URL at which the group's chain of eras may be had: those of a committee, and all that are listed.
func (t *Treasury) URLs(c *charter.Committee) (urls []string) {
	for _, s := range slices.AppendSeq(t.SignersOf(c), maps.Values(t.Listed)) {
		if s.API != "" {
			urls = append(urls, s.API)
		}
	}
	slices.Sort(urls)
	return slices.Compact(urls)
}

// Warnings names the members that have no address, and the listed names that have never been a member's. Both are usual
// around a change of members. Otherwise a name is misspelt.
func (t *Treasury) Warnings() (warnings []string) {
	if t.ErasErr != nil {
		warnings = append(warnings, t.ErasErr.Error())
	}
	unknown := maps.Clone(t.Listed)
	for c := t.Committee(); c != nil; c = c.Previous() {
		for _, m := range c.Members() {
			delete(unknown, m.Name)
		}
	}
	for seat, s := range t.Signers {
		if s.Peer == "" || s.API == "" {
			warnings = append(warnings, fmt.Sprintf("the directory has no address for %s, a member of %s", t.Committee().Card(seat).Name, t.Name))
		}
	}
	for _, name := range slices.Sorted(maps.Keys(unknown)) {
		warnings = append(warnings, fmt.Sprintf("the directory lists %s, who is not known as a member of %s", name, t.Name))
	}
	return warnings
}
