package bitcoin

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/btcsuite/btcd/address/v2"
	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/btcsuite/btcd/txscript/v2"
)

var btcdParams = map[Network]*chaincfg.Params{
	Mainnet: &chaincfg.MainNetParams, Testnet: &chaincfg.TestNet3Params,
	Signet: &chaincfg.SigNetParams, Regtest: &chaincfg.RegressionNetParams,
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func randomBytes(rng *rand.Rand, n int) []byte {
	b := make([]byte, n)
	for i := range b {
		b[i] = byte(rng.Uint32())
	}
	return b
}

// randomScript returns a script of one of the five types in use.
func randomScript(rng *rand.Rand) []byte {
	forms := []struct {
		head string
		size int
		tail string
	}{{"\x76\xa9\x14", 20, "\x88\xac"}, {"\xa9\x14", 20, "\x87"}, {"\x00\x14", 20, ""}, {"\x00\x20", 32, ""}, {"\x51\x20", 32, ""}}
	f := forms[rng.IntN(len(forms))]
	return []byte(f.head + string(randomBytes(rng, f.size)) + f.tail)
}

func TestAddressesMatchBtcd(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for range 500 {
		script := randomScript(rng)
		for network, params := range btcdParams {
			text := FormatAddress(network, script)
			decoded, err := address.DecodeAddress(text, params)
			must(t, err)
			theirs, err := txscript.PayToAddrScript(decoded)
			must(t, err)
			ours, err := ParseAddress(network, text)
			must(t, err)
			if !bytes.Equal(theirs, script) || !bytes.Equal(ours, script) || !IsStandard(script) {
				t.Fatalf("%s: btcd reads %x and we read %x, want %x", text, theirs, ours, script)
			}
			typo := []byte(text)
			typo[rng.IntN(len(typo))] = bech32Alphabet[rng.IntN(32)]
			if _, err := ParseAddress(network, string(typo)); err == nil && string(typo) != text {
				t.Fatalf("accepted %s, a mistyped %s", typo, text)
			}
		}
	}
}

func TestAddressErrorsNameTheCause(t *testing.T) {
	script := append([]byte{0, 20}, bytes.Repeat([]byte{7}, 20)...)
	good := FormatAddress(Regtest, script)
	if got, err := ParseAddress(Regtest, strings.ToUpper(good)); err != nil || !bytes.Equal(got, script) {
		t.Errorf("upper case: %x, %v", got, err)
	}
	legacy := FormatAddress(Mainnet, []byte("\xa9\x14"+strings.Repeat("x", 20)+"\x87"))
	for text, want := range map[string]string{
		"":                              "empty",
		strings.Repeat("q", 91):         "longer",
		FormatAddress(Mainnet, script):  "another network",
		FormatAddress(Testnet, script):  "another network",
		legacy:                          "another network",
		legacy[:10] + "1" + legacy[11:]: "mistyped",
		"BCRT" + good[4:]:               "mixes",
		good[:len(good)-1]:              "mistyped",
		good + " ":                      "character 45",
		"bcrt1":                         "cut short",
		"héllo wörld":                   "not a Bitcoin address",
	} {
		if _, err := ParseAddress(Regtest, text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", text, err, want)
		}
	}
}

func readVectors(t *testing.T, name string) (rows [][]json.RawMessage) {
	dir := os.Getenv("QUORATE_DATA")
	if dir == "" {
		t.Skip("set QUORATE_DATA to a folder with Bitcoin Core's " + name)
	}
	data, err := os.ReadFile(filepath.Join(dir, name))
	must(t, err)
	if must(t, json.Unmarshal(data, &rows)); len(rows) == 0 {
		t.Fatalf("%s has no vectors", name)
	}
	return rows
}

func TestBitcoinCoreValidAddresses(t *testing.T) {
	chains := map[string]Network{"main": Mainnet, "test": Testnet, "testnet4": Testnet, "signet": Signet, "regtest": Regtest}
	for _, row := range readVectors(t, "key_io_valid.json") {
		var text, want string
		var about struct {
			Chain                  string
			IsPrivkey, TryCaseFlip bool
		}
		must(t, json.Unmarshal(row[0], &text))
		must(t, json.Unmarshal(row[1], &want))
		must(t, json.Unmarshal(row[2], &about))
		network := chains[about.Chain]
		script, err := ParseAddress(network, text)
		if about.IsPrivkey {
			if err == nil {
				t.Errorf("accepted the private key %s", text)
			}
			continue
		}
		if err != nil || hex.EncodeToString(script) != want || FormatAddress(network, script) != text || !IsStandard(script) {
			t.Errorf("%s: got %x, %v, want %s", text, script, err, want)
		}
		if _, err := ParseAddress(network, strings.ToUpper(text)); (err == nil) != about.TryCaseFlip {
			t.Errorf("%s in upper case: %v", text, err)
		}
	}
}

func TestBitcoinCoreInvalidAddresses(t *testing.T) {
	for _, row := range readVectors(t, "key_io_invalid.json") {
		var text string
		must(t, json.Unmarshal(row[0], &text))
		for network := range btcdParams {
			if script, err := ParseAddress(network, text); err == nil {
				t.Errorf("%s: accepted on %s as %x", text, network, script)
			}
		}
	}
}

func TestDust(t *testing.T) {
	for address, want := range map[string]Amount{
		"\x76\xa9\x14" + strings.Repeat("x", 20) + "\x88\xac": 546,
		"\xa9\x14" + strings.Repeat("x", 20) + "\x87":         540,
		"\x00\x14" + strings.Repeat("x", 20):                  294,
		"\x00\x20" + strings.Repeat("x", 32):                  330,
	} {
		if got := Dust([]byte(address)); got != want {
			t.Errorf("%x: got %d, want %d", address, got, want)
		}
	}
}

func FuzzParseAddress(f *testing.F) {
	rng := rand.New(rand.NewPCG(2, 2))
	for range 10 {
		f.Add(FormatAddress(Regtest, randomScript(rng)))
	}
	f.Fuzz(func(t *testing.T, text string) {
		if script, err := ParseAddress(Regtest, text); err == nil && !strings.EqualFold(FormatAddress(Regtest, script), text) {
			t.Fatalf("%q reads as %x, whose address is %s", text, script, FormatAddress(Regtest, script))
		}
	})
}

func BenchmarkParseAddress(b *testing.B) {
	for name, script := range map[string]string{"bech32": "\x00\x14" + strings.Repeat("x", 20), "base58": "\xa9\x14" + strings.Repeat("x", 20) + "\x87"} {
		text := FormatAddress(Regtest, []byte(script))
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_, _ = ParseAddress(Regtest, text)
			}
		})
	}
}
