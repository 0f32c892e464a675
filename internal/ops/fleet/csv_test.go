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

func TestNoWayOfSavingAListHidesACrowdedSite(t *testing.T) {
	const clean = "name,role,operator,site,cores\nl,ledger,,west,4\na,signer,a,east,4\nb,signer,b,east,4\nc,signer,c,east,4\n" +
		"d,signer,d,west,4\ne,signer,e,west,4\nf,signer,f,north,4\ng,signer,g,north,4\n"
	with := func(old, text string) string { return strings.ReplaceAll(clean, old, text) }
	for _, text := range []string{
		with("c,east", "c,East"), with("signer", "Signer"), "Hosts in 2027,,,,\n,,,,\n" + clean, "Hosts\n" + clean, "Hosts, March 2027\n" + clean,
		with("\n", ",\n"), "sep=;\n" + with(",", ";"), with(",4\n", ",4.0\n"),
	} {
		hosts, err := ReadHosts(writeFile(t, t.TempDir(), "hosts.csv", text))
		must(t, err)
		p := &Plan{Test: true}
		must(t, p.Update(hosts, []Treasury{{Name: "hot", Threshold: 5, Size: 7}}, DefaultBusy))
		if !strings.Contains(p.Summary(), "losing one site") || hosts[1].Cores != 4 {
			t.Errorf("%q: %s", text, p.Summary())
		}
	}
}

func TestAnOperatorInTwoCasesGetsOneSeat(t *testing.T) {
	hosts, err := ReadHosts(writeFile(t, t.TempDir(), "hosts.csv", "name,role,operator\nl,ledger,\na1,signer,a\na2,signer,A\nb1,signer,b\n"))
	if err == nil {
		err = (&Plan{Test: true}).Update(hosts, []Treasury{{Name: "hot", Threshold: 2, Size: 3}}, DefaultBusy)
	}
	if err == nil {
		t.Error("two operators filled three seats")
	}
}
