package fleet

import (
	"reflect"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

func TestAListReadsAlikeHoweverASpreadsheetSavedIt(t *testing.T) {
	const clean = "name,operator\na,x\nb,y\n"
	want, err := ReadHosts(writeFile(t, t.TempDir(), "hosts.csv", clean))
	must(t, err)
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(clean, ",", "\t"))
	must(t, err)
	for _, text := range []string{utf16, "name|operator\ra|x\rb|y", ";\r\nName;Operator\r\na;x\r\n \r\n;;\r\nb;y\r\n;\r\n"} {
		if got, err := ReadHosts(writeFile(t, t.TempDir(), "hosts.csv", text)); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%q: %v, %v", text, got, err)
		}
	}
}
