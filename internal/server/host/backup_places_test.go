package host

import (
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"quorate/internal/base/objects"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/identity/directory"
	"quorate/internal/server/config"
)

func TestTheAdviceForABackupUnderAnOldNameLeavesNoMark(t *testing.T) {
	seat := config.Seat{Treasury: &directory.Treasury{Charter: chartertest.New(2, 3).Charter}, KeyFile: filepath.Join(t.TempDir(), "key")}
	first := config.BackupAddress{Place: t.TempDir()}
	p := backupPlaces{data: t.TempDir(), folder: t.TempDir(), seat: seat, present: first}
	down := func(objects.Store) error { return errors.New("down") }
	if err := p.leave(down); err != nil {
		t.Fatal(err)
	}
	p.present = config.BackupAddress{Place: t.TempDir()}
	advice := p.leave(down)
	if _, set, _ := left(first).read(p.data, seat); !set || advice == nil {
		t.Fatalf("marked: %v; advice: %v", set, advice)
	}
	for _, path := range regexp.MustCompile(`/\S+(BACKUP|LEFT)-[-0-9a-f]+`).FindAllString(advice.Error(), -1) {
		if err := os.Remove(path); err != nil {
			t.Fatal(err)
		}
	}
	advice = p.leave(down)
	if _, set, err := left(first).read(p.data, seat); set || err != nil || advice != nil {
		t.Errorf("marked: %v (%v); advice: %v", set, err, advice)
	}
}
