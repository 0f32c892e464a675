package payouts

import (
	"bytes"
	"regexp"
	"strings"
	"testing"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/sheet"
	"quorate/internal/core/request"
)

func TestTextCell(t *testing.T) {
	for _, id := range []string{"order-17", "1001", "550e8400-e29b-41d4-a716-446655440000", "a=b", "a;b"} {
		if got := sheet.Text(id); got != id {
			t.Errorf("%q needs no mark, and became %q", id, got)
		}
	}
	for _, id := range []string{"007", "123456789012", "1e5", "1-2", "MARCH1", "true", "12:30", "5%", "=1+1", "+a", "-a", "@a", "'a", " a", "a "} {
		if got := sheet.Text(id); got != "'"+id {
			t.Errorf("%q needs a mark, and became %q", id, got)
		}
	}
}

// cellsUnder splits a line as a spreadsheet does: a quote counts only at the start of a cell.
func cellsUnder(separators, line string) []string {
	return regexp.MustCompile(`(?:"(?:[^"]|"")*")?[^`+separators+`]*`).FindAllString(line, -1)
}

func FuzzAnExportedIDStaysTextAndReadsBack(f *testing.F) {
	for _, id := range []string{
		"a", "007", `="x"`, `"`, "'", " ", "a,b;c", "1/2/2024", "err:502",
		"a;=1+1", "a,=1+1", "a;;+1", `a;"=1+1";`, "a; @x", "a;b;-1", "a|=1", ";",
	} {
		f.Add(id)
	}
	runs := regexp.MustCompile(`^"? *[-+=@]`)
	f.Fuzz(func(t *testing.T, id string) {
		if request.CheckID(id) != nil {
			return
		}
		var file bytes.Buffer
		out := sheet.New(&file, []string{"row", "id", "address", "amount"})
		out.Row("2", sheet.Text(id), addressA, "1000")
		if err := out.Flush(); err != nil {
			t.Fatal(err)
		}
		line := strings.Split(file.String(), "\n")[1]
		for _, separators := range []string{",", ";", "\t", ",;\t|"} {
			cells := cellsUnder(separators, line)
			for _, cell := range cells {
				if runs.MatchString(cell) || strings.Contains(separators, ",") && len(cells) != 4 {
					t.Errorf("split at %q, the id %q gives %q", separators, id, cells)
				}
			}
		}
		if rows, err := Read(&file, bitcoin.Regtest); err != nil || rows[0].ID != id {
			t.Errorf("%q came back as %v, %v", id, rows, err)
		}
	})
}
