package infile

import (
	"encoding/csv"
	"errors"
	"strings"
	"testing"
)

func TestAnEndlessFileIsRefused(t *testing.T) {
	if _, err := Read("/dev/zero"); err == nil || !strings.Contains(err.Error(), "larger than 16 MiB") {
		t.Error(err)
	}
}

func TestEndlessEmptyLinesAreNotTheEndOfTheFile(t *testing.T) {
	if _, err := NewCSV(strings.NewReader(strings.Repeat("\n", 2*MaxRow) + "last\n")).Read(); !errors.Is(err, ErrLongRow) {
		t.Error(err)
	}
}

func TestALongRowIsRefusedWithoutBeingRead(t *testing.T) {
	longest := strings.Repeat("x", MaxRow-1) + "\n"
	for name, long := range map[string]string{
		"one byte over": "x" + longest,
		"separators":    strings.Repeat(",", 2*MaxRow),
		"an open quote": `"` + strings.Repeat("x\n", MaxRow),
		"a stray quote": `x"` + strings.Repeat("x", 2*MaxRow),
	} {
		in := strings.NewReader(longest + longest + long + "\nlast\n")
		r := NewCSV(in)
		for range 2 {
			if cells, err := r.Read(); err != nil || cells[0]+"\n" != longest {
				t.Fatalf("%s: the longest row was not read: %v", name, err)
			}
		}
		_, err := r.Read()
		if bad, ok := errors.AsType[*csv.ParseError](err); !ok || !errors.Is(err, ErrLongRow) || bad.StartLine != 3 || in.Size()-int64(in.Len()) > 3*MaxRow {
			t.Errorf("%s: %v, with %d bytes left", name, err, in.Len())
		}
		if _, err := r.Read(); !errors.Is(err, ErrLongRow) {
			t.Errorf("%s: it read on from the middle of the row: %v", name, err)
		}
	}
}
