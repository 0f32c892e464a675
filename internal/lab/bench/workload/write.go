package workload

import (
	"encoding/csv"
	"errors"
	"io"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"quorate/internal/base/outfile"
)

// Write saves the workload as files in dir, from which Open reads it back.
func (w *Workload) Write(dir string) error {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	faults := func(yield func(Fault, error) bool) {
		for _, f := range w.Faults {
			if !yield(f, nil) {
				return
			}
		}
	}
	return errors.Join(
		writeTable(dir, coinsTable, w.AllCoins),
		writeTable(dir, withdrawalsTable, w.Withdrawals),
		writeTable(dir, faultsTable, faults),
	)
}

// WithdrawalColumns returns the header of withdrawals.csv.
func WithdrawalColumns() []string { return slices.Clone(withdrawalsTable.columns) }

// AppendFields appends the row's columns to dst.
func (w Withdrawal) AppendFields(dst []string) []string {
	return append(dst, formatMillis(w.At), strconv.Itoa(w.Treasury), w.ID, w.Address, strconv.FormatInt(w.Amount, 10), w.Via.String())
}

// AppendFields appends the row's columns to dst.
func (c Coins) AppendFields(dst []string) []string {
	return append(dst, formatMillis(c.At), strconv.Itoa(c.Treasury), strconv.FormatInt(c.Amount, 10), strconv.FormatInt(c.Count, 10))
}

// AppendFields appends the row's columns to dst.
func (f Fault) AppendFields(dst []string) []string {
	return append(dst, formatMillis(f.At), string(f.Action), f.target(), f.arg())
}

func writeTable[T interface{ AppendFields([]string) []string }](dir string, t table, rows iter.Seq2[T, error]) error {
	return WriteCSV(filepath.Join(dir, t.file), t.columns, func(out *csv.Writer) error {
		var fields []string
		for row, err := range rows {
			if err != nil {
				return err
			}
			fields = row.AppendFields(fields[:0])
			if err := out.Write(fields); err != nil {
				return err
			}
		}
		return nil
	})
}

// WriteCSV makes a CSV file of the header and whatever rows writes.
func WriteCSV(path string, header []string, rows func(*csv.Writer) error) error {
	return CSVFile(header).Write(path, func(file io.Writer) error {
		out := csv.NewWriter(file)
		err := out.Write(header)
		if err == nil {
			err = rows(out)
		}
		out.Flush()
		return errors.Join(err, out.Error())
	})
}

// CSVFile is the kind of file that WriteCSV makes with this header.
func CSVFile(header []string, later ...string) outfile.Kind {
	return outfile.CSV("a benchmark's table", header, later...)
}
