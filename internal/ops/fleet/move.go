package fleet

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"quorate/internal/base/durable"
	"quorate/internal/base/outfile"
	"quorate/internal/identity/directory"
	"quorate/internal/server/config"
	"quorate/internal/server/host"
)

// Move puts the signers of host from on host to, which must have the same
// operator: those of one treasury, or of all when treasury is empty. It writes
// the folder again and returns the treasuries that moved. No charter changes,
// and so no address. Key files and their marks move too, where the folder has them. After an
// error the plan is unusable.
func (p *Plan) Move(dir, treasury, from, to string) ([]string, error) {
	if err := p.checkMove(from, to); err != nil {
		return nil, err
	}
	var moved []string
	oldKeys, newKeys := map[string]string{}, map[string]string{} // by treasury
	for _, t := range p.Treasuries {
		if !slices.Contains(t.Signers, from) || (treasury != "" && t.Name != treasury) {
			continue
		}
		seat := slices.Index(t.Signers, from)
		if t.Joining != nil && t.Joining.Seat == seat {
			return nil, fmt.Errorf("that seat of %s is changing hands; if it has by now, run 'quorate members save' first", t.Name)
		}
		oldKeys[t.Name], newKeys[t.Name] = t.keyFileOn(dir, from, seat), t.keyFileOn(dir, to, seat)
		if exists(oldKeys[t.Name]) && exists(newKeys[t.Name]) {
			return nil, fmt.Errorf("%s exists and may be another key, so %w", newKeys[t.Name], outfile.ErrInTheWay)
		}
		moved, t.Signers[seat] = append(moved, t.Name), to
	}
	if len(moved) == 0 {
		return nil, fmt.Errorf("host %s has no such signer to move", from)
	}
	if err := checkBackups(ConfigFile(dir, from), ConfigFile(dir, to)); err != nil {
		return nil, err
	}
	s, err := p.survey(dir)
	if err != nil {
		return nil, err
	}
	directoryFile := filepath.Join(dir, directory.FileName)
	moves, err := config.LoadMoves(directoryFile)
	if err != nil {
		return nil, err
	}
	for i, t := range p.Treasuries {
		if c := s.charters[i]; c != nil && slices.Contains(moved, t.Name) {
			moves.Add(c.Address(), slices.Index(t.Signers, to))
		}
	}
	if err := p.prepare(dir, s); err != nil {
		return nil, err
	}
	for i, t := range p.Treasuries { // before the keys, so that none is ever without its marks
		if c := s.charters[i]; c != nil && slices.Contains(moved, t.Name) {
			seat := config.Seat{Treasury: &directory.Treasury{Charter: c}, KeyFile: oldKeys[t.Name]}
			if err := host.CopyMarks(DataFolder(dir, from), seat, newKeys[t.Name]); err != nil {
				return nil, err
			}
		}
	}
	for _, name := range moved {
		if err := moveKeys(oldKeys[name], newKeys[name]); err != nil {
			return nil, err
		}
	}
	if err := p.layOut(dir, s, nil); err != nil {
		return nil, err
	}
	if err := moves.Save(directoryFile); err != nil {
		return nil, err
	}
	return moved, p.Save(dir) // last, so that a move that fails can be repeated
}

func (p *Plan) checkMove(from, to string) error {
	for _, name := range []string{from, to} {
		if h := p.Host(name); h == nil || h.Role != Signer {
			return fmt.Errorf("the fleet has no signer host %q; list it and place again first", name)
		}
	}
	if from == to {
		return fmt.Errorf("the signers are on %s already", to)
	}
	if a, b := p.Host(from).Operator, p.Host(to).Operator; a != b {
		return fmt.Errorf("%s belongs to %s and %s to %s; a signer's keys never leave their operator", from, a, to, b)
	}
	return nil
}

// checkBackups refuses a move that would switch a backup off. A signer that starts empty can't know that it had one.
// The settings are not copied: they name the old host's mounts and files, and would bind the new host's other groups.
func checkBackups(fromFile, toFile string) error {
	var from, to config.File
	if err := errors.Join(from.KeepBackup(fromFile), to.KeepBackup(toFile)); err != nil {
		return err
	}
	if from.Backup != "" && to.Backup == "" || from.RequiresBackup() && !to.RequiresBackup() {
		return fmt.Errorf("the move would switch a backup off; first give %s backup settings like those of %s, and restart that host if it runs", toFile, fromFile)
	}
	return nil
}

// moveKeys moves a key file to another folder, if it exists, and the files of wallet keys beside it.
func moveKeys(from, to string) error {
	for _, file := range append(config.WalletFiles(from), from) {
		moved := filepath.Join(filepath.Dir(to), filepath.Base(file))
		err := os.Rename(file, moved)
		if err == nil {
			err = durable.SyncName(moved)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
