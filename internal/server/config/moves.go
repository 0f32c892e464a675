package config

import (
	"errors"
	"io/fs"
	"path/filepath"

	"quorate/internal/base/tomlfile"
)

// Moves counts how often each member's signer has changed hosts, by the treasury's address and the
// member's place. It tells a data folder that an earlier stay left behind from one that is in use.
// Its file is beside the directory's, which earlier releases could not read with more keys.
type Moves map[string][]int

type movesFile struct {
	Version int   `toml:"version"`
	Moves   Moves `toml:"moves"`
}

func movesPath(directoryFile string) string {
	return filepath.Join(filepath.Dir(directoryFile), "moves.toml")
}

// LoadMoves reads the moves that go with a directory. Without their file there have been none.
func LoadMoves(directoryFile string) (Moves, error) {
	f := movesFile{Moves: Moves{}}
	if _, err := tomlfile.Read(movesPath(directoryFile), version, &f); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return f.Moves, nil
}

// Save writes the moves that go with a directory.
func (m Moves) Save(directoryFile string) error {
	return tomlfile.Write(movesPath(directoryFile), movesFile{version, m})
}

// Add counts one move of a member.
func (m Moves) Add(address string, member int) {
	for len(m[address]) <= member {
		m[address] = append(m[address], 0)
	}
	m[address][member]++
}

// Moves returns how often each member's signer has changed hosts.
func (s Seat) Moves() []int {
	moves := make([]int, s.Charter.Size())
	copy(moves, s.moves)
	return moves
}
