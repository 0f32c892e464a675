package host

// A group's folder has the treasury's name, which the shared directory can change. So each folder
// has a label with its charter and the name that it was last used under, and follows a new name.
// A copy that an operator has put beside it doesn't bear the name on its label, and is left alone.
//
// The label also has how often the signer had moved by then. A folder that is one move behind was
// brought along. One that is further behind was left on this host, and is an old disk.

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"quorate/internal/base/outfile"
	"quorate/internal/base/store"
	"quorate/internal/server/config"
)

const labelName, labelFormat = "GROUP", "charter %s\nname %s\nmoves %d\n"

var labelFile = outfile.Kind{Name: "a folder's label", Is: func(io.Reader) bool { return true }}

type label struct {
	charter, name string
	moves         int
}

func labelOf(seat config.Seat, moves int) label {
	return label{fmt.Sprintf("%x", seat.Charter.Fingerprint()), seat.Name, moves}
}

// readLabel returns the zero label for a folder that has none, as one of release 0.3.0.
func readLabel(folder string) (l label, err error) {
	text, err := os.ReadFile(filepath.Join(folder, labelName))
	if err == nil {
		_, _ = fmt.Sscanf(string(text), labelFormat, &l.charter, &l.name, &l.moves) // what is damaged stays zero
	} else if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return l, err
}

func (l label) write(folder string) error {
	old, err := readLabel(folder)
	// An old copy of the count must not make the folder look left behind later.
	if l.moves = max(l.moves, old.moves); err != nil || l == old {
		return err
	}
	return labelFile.WriteBytes(filepath.Join(folder, labelName), fmt.Appendf(nil, labelFormat, l.charter, l.name, l.moves))
}

// inTransit is where a group's folder is between two names. No treasury's name starts with a dot.
func inTransit(c *config.Config, seat config.Seat) string {
	return filepath.Join(c.Data, ".renaming-"+labelOf(seat, 0).charter)
}

// formerFolder returns the folder that the seat's group had under another name, if the one of its present
// name is empty or another group's.
func formerFolder(c *config.Config, seat config.Seat) (string, error) {
	own := labelOf(seat, 0).charter
	present, err := readLabel(c.Folder(seat))
	if files, _ := os.ReadDir(c.Folder(seat)); err != nil || present.charter == own || present.charter == "" && len(files) > 0 {
		return "", err
	}
	entries, err := os.ReadDir(c.Data)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	for _, entry := range entries {
		folder := filepath.Join(c.Data, entry.Name())
		if l, _ := readLabel(folder); l.charter == own && (l.name == entry.Name() || folder == inTransit(c, seat)) { // others need not be folders, or ours
			return folder, nil
		}
	}
	return "", nil
}

func (g group) label() label {
	member, _ := g.keys.Place(g.seat.Charter)
	return labelOf(g.seat, g.seat.MovesOf(member))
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
			g.err = h.dropLeftover(g)
		}
		groups[i].err = g.err
	}
}

func (h *host) arrive(seat config.Seat) error {
	from, to := inTransit(h.config, seat), h.config.Folder(seat)
	if err := labelOf(seat, 0).write(from); err != nil {
		return err
	}
	if err := publish(from, to); err != nil {
		return fmt.Errorf("the group's data is in %s, and can't take its new name: %w", from, err)
	}
	return nil
}

// dropLeftover sets aside what an earlier stay left in a group's folder.
func (h *host) dropLeftover(g group) error {
	folder := h.config.Folder(g.seat)
	found, err := readLabel(folder)
	foreign := found.charter != "" && found.charter != g.label().charter // the signer refuses it
	if _, absent := os.Stat(store.DiskDir(folder)); err != nil || errors.Is(absent, fs.ErrNotExist) || foreign || found.moves+1 >= g.label().moves {
		return err
	}
	h.log.Warn("the signer has run on another host since it used this folder; setting the data aside, and rebuilding from peers", "treasury", g.seat.Name)
	return store.SetAside(folder)
}

// relabel notes in a running group's folder how it is being used.
func (h *host) relabel(g group) {
	if err := g.label().write(h.config.Folder(g.seat)); err != nil {
		h.log.Warn("can't write the folder's label", "treasury", g.seat.Name, "error", err)
	}
}
