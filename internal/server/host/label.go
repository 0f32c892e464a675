package host

// A group's folder has the treasury's name, which the shared directory can change. So each folder
// has a label with its charter and the name that it was last used under, and follows a new name.
// A copy that an operator has put beside it doesn't bear the name on its label, and is left alone.
//
// The label also has how often each member's signer had moved by then. A folder that is one move of its
// own behind was brought along. One that is further behind is an old disk, if the signer has run in between.
// The counts rise only on a new host or an empty disk, since the old host may run on after a move.

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"strings"

	"quorate/internal/base/store"
	"quorate/internal/base/tomlfile"
	"quorate/internal/server/config"
)

const labelName = "GROUP"

type label struct {
	Version int    `toml:"version"`
	Charter string `toml:"charter"`
	Name    string `toml:"name"`
	Host    string `toml:"host"`
	Moves   []int  `toml:"moves"` // by member, since founding has no keys to tell which one this is
}

func labelOf(c *config.Config, seat config.Seat) label {
	machine, _ := os.Hostname() // without one, the listener still tells some hosts apart
	return label{1, fingerprint(seat), seat.Name, machine + " " + c.PeerListen, seat.Moves()}
}

func fingerprint(seat config.Seat) string { return fmt.Sprintf("%x", seat.Charter.Fingerprint()) }

// readLabel returns the zero label for a folder of release 0.3.0, which has none, and for a damaged
// one. That counts no moves, which errs toward taking the folder for an old one.
func readLabel(folder string) (l label) {
	if _, err := tomlfile.Read(filepath.Join(folder, labelName), 1, &l); err != nil {
		return label{}
	}
	return l
}

func (l label) movesOf(member int) int {
	if member < len(l.Moves) {
		return l.Moves[member]
	}
	return 0
}

func (l label) write(folder string) error {
	old, path := readLabel(folder), filepath.Join(folder, labelName)
	if reflect.DeepEqual(l, old) {
		return nil
	}
	if old.Version == 0 {
		if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return tomlfile.Write(path, l)
}

// inTransit is where a group's folder is between two names. No treasury's name starts with a dot.
func inTransit(c *config.Config, seat config.Seat) string {
	return filepath.Join(c.Data, ".renaming-"+fingerprint(seat))
}

// formerFolder returns the folder that the seat's group had under another name, if the one of its present
// name is empty or another group's. It fails if both may be the group's, since one is then an old copy.
func formerFolder(c *config.Config, seat config.Seat) (string, error) {
	own := fingerprint(seat)
	present := readLabel(c.Folder(seat))
	if present.Charter == own && present.Name == seat.Name {
		return "", nil
	}
	files, _ := os.ReadDir(c.Folder(seat))
	taken := present.Charter == own || present.Charter == "" && len(files) > 0
	entries, err := os.ReadDir(c.Data)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	for _, entry := range entries {
		folder := filepath.Join(c.Data, entry.Name())
		if l := readLabel(folder); l.Charter != own || l.Name != entry.Name() && folder != inTransit(c, seat) {
			continue
		}
		if taken {
			return "", fmt.Errorf("treasury %s last ran on %s, and %s has data too. Keep its latest folder, and move the other out of %s",
				seat.Name, folder, c.Folder(seat), c.Data)
		}
		return folder, nil
	}
	if taken {
		return "", nil
	}
	return "", checkNoOrphan(c, seat, entries)
}

// checkNoOrphan fails if a folder of release 0.3.0 may be the seat's under an old name: it has no label, and no
// treasury has its name. It may as well be an old copy, so only its operator can say.
func checkNoOrphan(c *config.Config, seat config.Seat, entries []fs.DirEntry) error {
	for _, entry := range entries {
		folder := filepath.Join(c.Data, entry.Name())
		if _, err := c.Directory.Find(entry.Name()); err == nil || strings.HasPrefix(entry.Name(), ".") || readLabel(folder).Charter != "" {
			continue
		}
		if hasDisk(folder) {
			return fmt.Errorf("treasury %s has no data, and %s has that of a treasury that the directory doesn't name. If it is this one's latest, "+
				"rename it to %s. If not, move it out of %s", seat.Name, folder, c.Folder(seat), c.Data)
		}
	}
	return nil
}

// checkAllAccepted fails if one of the others, which have been started, has not accepted the unlabelled folder of
// its name. That may be the seat's, whose old name has gone to the other.
func checkAllAccepted(c *config.Config, seat config.Seat, others []config.Seat) error {
	for _, other := range others {
		if folder := c.Folder(other); hasDisk(folder) && readLabel(folder).Charter == "" {
			return fmt.Errorf("treasury %s has no data, and treasury %s could not start on %s. If that is this one's latest, under its old name, "+
				"rename it to %s. If not, mend the other or move its folder out of %s", seat.Name, other.Name, folder, c.Folder(seat), c.Data)
		}
	}
	return nil
}

func hasDisk(folder string) bool {
	_, err := os.Stat(store.DiskDir(folder))
	return err == nil
}

// prepareFolders readies the folders of stopped groups, and notes each failure in its group. All leave their
// old names before any takes a new one, since that may be another's old one.
func (h *host) prepareFolders(groups []group) {
	leaving := make([]bool, len(groups))
	for i, g := range groups {
		var former string
		if former, groups[i].err = formerFolder(h.config, g.seat); former != "" {
			h.log.Info("the treasury has a new name, and its folder follows", "treasury", g.seat.Name, "from", former)
			if leaving[i] = true; former != inTransit(h.config, g.seat) {
				groups[i].err = publish(former, inTransit(h.config, g.seat))
			}
		}
	}
	for i, g := range groups {
		if g.err == nil && leaving[i] {
			g.err = h.arrive(g.seat)
		}
		if g.err == nil {
			g.label, g.err = h.dropLeftover(g)
		}
		groups[i] = g
	}
}

func (h *host) arrive(seat config.Seat) error {
	from, to := inTransit(h.config, seat), h.config.Folder(seat)
	l := readLabel(from)
	l.Name = seat.Name
	if err := l.write(from); err != nil {
		return err
	}
	if err := publish(from, to); err != nil {
		return fmt.Errorf("the group's data is in %s, and can't take its new name: %w", from, err)
	}
	return nil
}

// dropLeftover sets aside what an earlier stay left in a group's folder. It returns the folder's next label.
//
// No host can tell such a folder from one whose signer was moved twice without running. Setting aside a
// sound one does no harm while enough peers can't be in that doubt. Otherwise its operator must say.
func (h *host) dropLeftover(g group) (label, error) {
	folder, now := h.config.Folder(g.seat), labelOf(h.config, g.seat)
	member, _ := g.keys.Place(g.seat.Charter)
	found := readLabel(folder)
	foreign := found.Charter != "" && found.Charter != now.Charter // the signer refuses it
	if _, err := os.Stat(store.DiskDir(folder)); errors.Is(err, fs.ErrNotExist) || foreign {
		return now, nil
	}
	if had := found.movesOf(member); had+1 >= now.Moves[member] {
		if found.Host == now.Host || had > now.Moves[member] { // or this copy of the counts is old
			now.Moves[member] = had
		}
		return now, nil
	}
	sure := 0
	for _, moves := range now.Moves {
		if moves < 2 {
			sure++
		}
	}
	if sure < g.seat.Charter.Quorum()-1 {
		return now, fmt.Errorf("the signer has been moved %d times since it used %s. If it ran on another host meanwhile, move that folder away. If not, set moves = %s in its file %s",
			now.Moves[member]-found.movesOf(member), folder, strings.ReplaceAll(fmt.Sprint(now.Moves), " ", ", "), labelName)
	}
	h.log.Warn("the signer has been moved twice since it used this folder; setting the data aside, and rebuilding from peers", "treasury", g.seat.Name)
	return now, store.SetAside(folder)
}
