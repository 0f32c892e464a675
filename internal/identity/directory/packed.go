package directory

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/google/renameio/v2"

	"quorate/internal/base/durable"
	"quorate/internal/identity/charter"
)

// PackedFile lies beside a directory, and names treasuries that are not their group's first. A fleet may have a
// million, so it is read only to find such a name. Signers and ledger nodes never read it.
const PackedFile = "packed.csv"

var packedColumns = []string{"group", "number", "name"}

// Packed is a row of [PackedFile].
type Packed struct {
	Name, Group string
	Number      uint32
}

// ReadPacked yields the rows of a folder's [PackedFile], if it has one. An error ends them.
func ReadPacked(folder string) iter.Seq2[Packed, error] {
	path := filepath.Join(folder, PackedFile)
	return func(yield func(Packed, error) bool) {
		if err := readPacked(path, func(p Packed) bool { return yield(p, nil) }); err != nil && !errors.Is(err, fs.ErrNotExist) {
			yield(Packed{}, fmt.Errorf("%s: %w", path, err))
		}
	}
}

func readPacked(path string, each func(Packed) bool) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	if err := checkLastLine(file); err != nil {
		return err
	}
	rows := csv.NewReader(file)
	rows.ReuseRecord = true
	if header, _ := rows.Read(); !slices.Equal(header, packedColumns) {
		return errors.New("it is not as 'fleet place' wrote it")
	}
	for {
		cells, err := rows.Read()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		number, err := strconv.ParseUint(cells[1], 10, 32)
		if err != nil || number >= charter.MaxTreasuries {
			return fmt.Errorf("%q is no treasury's number", cells[1])
		}
		if !each(Packed{cells[2], cells[0], uint32(number)}) {
			return nil
		}
	}
}

// checkLastLine refuses a file that ends within a row. What is left of that row's name may be another's.
func checkLastLine(file *os.File) error {
	info, err := file.Stat()
	if err != nil || info.Size() == 0 {
		return err
	}
	var last [1]byte
	if _, err = file.ReadAt(last[:], info.Size()-1); err == nil && last[0] != '\n' {
		return errors.New("it is cut short; copy it again")
	}
	return err
}

// SavePacked replaces a folder's [PackedFile].
func SavePacked(folder string, list []Packed) error {
	path := filepath.Join(folder, PackedFile)
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(folder), renameio.WithPermissions(0o644))
	if err != nil {
		return err
	}
	defer func() { _ = file.Cleanup() }()
	rows := [][]string{packedColumns}
	for _, p := range list {
		rows = append(rows, []string{p.Group, strconv.Itoa(int(p.Number)), p.Name})
	}
	if err := csv.NewWriter(file).WriteAll(rows); err != nil {
		return err
	}
	if err := file.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return durable.SyncName(path)
}

// findPacked returns notFound if the name is not in the file.
func (d *Directory) findPacked(name string, notFound error) (*Treasury, uint32, error) {
	if d.folder == "" {
		return nil, 0, notFound
	}
	for p, err := range ReadPacked(d.folder) {
		if err != nil {
			return nil, 0, err
		} else if p.Name == name {
			t, err := d.Find(p.Group)
			return t, p.Number, err
		}
	}
	return nil, 0, notFound
}
