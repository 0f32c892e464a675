package review

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"quorate/internal/identity/charter"
	"quorate/internal/server/api/wire"
)

// Creation returns the creation of a treasury for each policy, numbered from first. If first is 0, it is the
// one that lately created these same policies, or else it takes the next numbers. So a command that is run
// again creates nothing more.
func (s Rules) Creation(first uint32, policies []*charter.Policy) (*charter.Creation, error) {
	c := charter.NewCreation(s.Treasuries, policies)
	digest := summarize(c).Digest
	for _, done := range slices.Backward(s.Created) {
		if done.Digest == digest && (first == 0 || first == done.First) {
			c.First = done.First
			return c, nil
		}
	}
	remembered := s.Treasuries // a successor knows no creation of those that it inherited
	if len(s.Created) > 0 {
		remembered = s.Created[0].First
	}
	if first == 0 && remembered > 1 {
		return nil, fmt.Errorf("the group no longer remembers whether it created these long ago; if they are new, add --first %d", s.Treasuries)
	}
	if first != 0 && first != s.Treasuries {
		return nil, fmt.Errorf("the next treasury gets the number %d, not %d", s.Treasuries, first)
	}
	return c, nil
}

func summarize(c *charter.Creation) wire.Created {
	return wire.Created{First: c.First, Count: uint32(c.Len()), Digest: fmt.Sprintf("%x", c.Digest())}
}

// DescribeCreation returns each policy of a creation, under the numbers of the treasuries that get it.
func DescribeCreation(c *charter.Creation) (lines []string) {
	users := make([][]string, len(c.Policies))
	for from, to := 0, 0; from < c.Len(); from = to {
		for to < c.Len() && c.Uses[to] == c.Uses[from] {
			to++
		}
		users[c.Uses[from]] = append(users[c.Uses[from]], Numbers(c.First+uint32(from), uint32(to-from)))
	}
	for i, p := range c.Policies {
		lines = append(lines, "treasuries "+strings.Join(users[i], ", ")+":")
		for _, line := range Describe(p) {
			lines = append(lines, "  "+line)
		}
	}
	return lines
}

// Numbers names a run of treasuries.
func Numbers(first, count uint32) string {
	if count == 1 {
		return strconv.Itoa(int(first))
	}
	return fmt.Sprintf("%d to %d", first, first+count-1)
}
