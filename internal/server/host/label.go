package host

// A group's folder has the treasury's name, which the shared directory can change. So each folder
// has a label with its charter and the name that it was last used under, and follows a new name.
// A copy that an operator has put beside it doesn't bear the name on its label, and is left alone.

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"quorate/internal/base/outfile"
	"quorate/internal/server/config"
)

const labelName = "GROUP"

var labelFile = outfile.Kind{Name: "a folder's label", Is: func(io.Reader) bool { return true }}

func labelText(seat config.Seat, name string) string {
	return fmt.Sprintf("charter %x\nname %s\n", seat.Charter.Fingerprint(), name)
}

func bearsLabel(folder string, seat config.Seat, name string) bool {
	text, _ := os.ReadFile(filepath.Join(folder, labelName)) // a folder of an earlier release has none
	return string(text) == labelText(seat, name)
}

func label(folder string, seat config.Seat) error {
	if bearsLabel(folder, seat, seat.Name) {
		return nil
	}
	return labelFile.WriteBytes(filepath.Join(folder, labelName), []byte(labelText(seat, seat.Name)))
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
	for _, entry := range entries {
		if folder := filepath.Join(c.Data, entry.Name()); bearsLabel(folder, seat, entry.Name()) {
			return folder, nil
		}
	}
	return "", nil
}

// followName gives a stopped group's folder the seat's name.
func (h *host) followName(seat config.Seat) error {
	former, err := formerFolder(h.config, seat)
	if former == "" {
		return err
	}
	h.log.Info("the treasury has a new name, and its folder follows", "treasury", seat.Name, "from", former)
	return publish(former, h.config.Folder(seat))
}
