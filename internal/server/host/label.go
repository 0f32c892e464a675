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

// formerFolder returns the folder that the seat's group had under another name, if its own is empty.
func formerFolder(c *config.Config, seat config.Seat) (string, error) {
	if own, _ := os.ReadDir(c.Folder(seat)); len(own) > 0 {
		return "", nil
	}
	entries, err := os.ReadDir(c.Data)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	own := labelOf(seat, 0).charter
	for _, entry := range entries {
		folder := filepath.Join(c.Data, entry.Name())
		if l, _ := readLabel(folder); l.charter == own && l.name == entry.Name() { // others need not be folders, or ours
			return folder, nil
		}
	}
	return "", nil
}

func (g group) label() label {
	member, _ := g.keys.Place(g.seat.Charter)
	return labelOf(g.seat, g.seat.MovesOf(member))
}

// prepareFolder gives a stopped group's folder the seat's name, and sets aside what an earlier stay left in it.
func (h *host) prepareFolder(g group) error {
	folder, log := h.config.Folder(g.seat), h.log.With("treasury", g.seat.Name)
	former, err := formerFolder(h.config, g.seat)
	if former != "" {
		log.Info("the treasury has a new name, and its folder follows", "from", former)
		err = publish(former, folder)
	}
	if err != nil {
		return err
	}
	found, err := readLabel(folder)
	if _, absent := os.Stat(store.DiskDir(folder)); err != nil || errors.Is(absent, fs.ErrNotExist) || found.moves+1 >= g.label().moves {
		return err
	}
	log.Warn("the signer has run on another host since it used this folder; setting the data aside, and rebuilding from peers")
	return store.SetAside(folder)
}

// relabel notes in a running group's folder how it is being used.
func (h *host) relabel(g group) {
	if err := g.label().write(h.config.Folder(g.seat)); err != nil {
		h.log.Warn("can't write the folder's label", "treasury", g.seat.Name, "error", err)
	}
}
