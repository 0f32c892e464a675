package succession

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
)

func checksBy(g *chartertest.Group, members ...int) (files [][]byte) {
	for _, member := range members {
		files = append(files, Statement{Original: true}.Sign(g.Committee, g.Keys[member]))
	}
	return files
}

func TestOnlyTheLastMembersChecksCount(t *testing.T) {
	first := salvaged.Replacing(0, "hal")
	last := first.Seating(charter.Transition{Era: 5, Seat: 1}, "ida", chartertest.Stranger("ida")) // who has no key of the wallet
	for name, test := range map[string]struct {
		known  *charter.Committee
		files  [][]byte
		enough bool
	}{
		"the last five":              {salvaged.Committee, checksBy(last, 0, 1, 2, 3, 4), true},
		"stayers with older files":   {salvaged.Committee, slices.Concat(checksBy(salvaged, 2, 3), checksBy(first, 0, 4), checksBy(last, 1)), true},
		"a founder who left":         {salvaged.Committee, slices.Concat(checksBy(salvaged, 0, 2, 3, 4), checksBy(last, 5)), false},
		"a later member who left":    {salvaged.Committee, slices.Concat(checksBy(last, 5), checksBy(first, 1, 2, 3, 4)), false},
		"founders, to who knows":     {last.Committee, checksBy(salvaged, 0, 1, 2, 3, 4), false},
		"one member under two files": {salvaged.Committee, slices.Concat(checksBy(salvaged, 2), checksBy(last, 2, 3, 4, 5)), false},
	} {
		ss := NewStatements(successorOf(charter.FromFolders), test.known)
		for _, file := range test.files {
			require.NoError(t, ss.Add(file), name)
		}
		require.Equal(t, test.enough, ss.Enough() == nil, "%s: %v", name, ss.Enough())
	}
}

func TestACheckMustBeOfAMemberOfItsOwnChain(t *testing.T) {
	last := salvaged.Replacing(0, "hal")
	ss := NewStatements(successorOf(charter.FromFolders), salvaged.Committee)
	require.ErrorContains(t, ss.Add(Statement{}.Sign(last.Committee, salvaged.Keys[0])), "no member has signed it")
	file := checksBy(last, 0)[0]
	require.ErrorContains(t, NewStatements(successorOf(charter.FromFolders), nil).Add(file), "the directory must list that group")
	for i := range file {
		file[i] ^= 1
		require.Error(t, ss.Add(file), "byte %d", i)
		file[i] ^= 1
	}
	require.NoError(t, ss.Add(file))
}
