package backup

import (
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/bitcoin"
	"quorate/test/rig"
)

// onSignet returns a funded group of 0.6.0 that is not on regtest, and runs with some settings.
func onSignet(t *testing.T, settings string) group {
	t.Parallel()
	g := group{rig.Found(t, rig.V060)}
	g.wipe(g.All...)
	g.KillLedger()
	g.Must(os.RemoveAll(g.LedgerData()))
	file := filepath.Join(g.Dir, "charters", "t0.toml")
	text := regexp.MustCompile(`\[opening\]\n.*\n.*\n`).ReplaceAllString(g.Read(file), "")
	g.Must(os.WriteFile(file, []byte(strings.Replace(text, "'regtest'", "'signet'", 1)), 0o600))
	g.StartLedger(rig.V060, rig.Delay)
	g.set(settings, g.All...)
	for _, member := range g.All {
		g.Do(rig.V060, "init", "--config", g.path(member, "signer.toml"))
		if settings != "" {
			g.makeFolders(member)
		}
	}
	g.Start(rig.V060, g.All...)
	g.AwaitReady(g.All...)
	g.Deposit(rig.V060, 1e8)
	g.Await("the deposit", func() bool { return strings.Contains(g.Do(rig.V060, "balance"), "100000000") })
	return g
}

// payOnSignet returns the txid.
func (g group) payOnSignet(r *rig.Release, id string) string {
	to := bitcoin.FormatAddress(bitcoin.Signet, fmt.Appendf([]byte{0, 20}, "%20s", id))
	return regexp.MustCompile(`txid \w+`).FindString(g.Do(r, "withdraw", "--id", id, "--to", to, "--amount", "50000", "--wait"))
}

// files returns all that lies beside a signer's configuration, but for its log.
func (g group) files(member int) map[string]string {
	all := map[string]string{}
	g.Must(filepath.WalkDir(g.path(member, ""), func(path string, file fs.DirEntry, err error) error {
		if all[path] = ""; err == nil && !file.IsDir() && path != g.path(member, "log") {
			all[path] = g.Read(path)
		}
		return err
	}))
	return all
}

func TestOffRegtestASignerNeedsABackupThatItWaitsFor(t *testing.T) {
	for name, c := range map[string]struct{ settings, refusal string }{
		"none":     {"", "backup: missing: .* on signet"},
		"progress": {inFolder + "\nbackup_required = false", "backup_required: .* on signet.* remove this line"},
	} {
		t.Run(name, func(t *testing.T) {
			g, refusal := onSignet(t, c.settings), regexp.MustCompile(c.refusal)
			paid := map[string]string{"first": g.payOnSignet(rig.V060, "first")}

			g.Kill(0)
			before := g.files(0)
			_, err := g.Run(present, "config", "check", g.path(0, "signer.toml"))
			require.Regexp(t, refusal, err)
			g.AwaitRefusal(present, 0, refusal)
			require.True(t, maps.Equal(before, g.files(0)), "the refusal has changed the signer's files")
			g.Start(rig.V060, 0)
			g.AwaitReady(0)

			for _, member := range g.All {
				g.switchOn(inFolder, member)
				g.AwaitReady(g.All...)
				id := fmt.Sprint("after-", member)
				paid[id] = g.payOnSignet(present, id)
			}
			g.ReplaceLedger(present)
			g.Await("health", g.healthy)
			g.wipe(g.All...)
			g.comeBack(g.All...)
			for id, txid := range paid {
				require.NotEmpty(t, txid)
				require.Equal(t, txid, g.payOnSignet(present, id))
			}

			// Neither an audit nor a salvage needs one.
			g.set(c.settings, g.All...)
			g.Do(present, "audit", "--key", g.Key(0))
			g.Kill(g.All...)
			g.Do(present, "succession", "salvage", "--screened", "no", "--config", g.path(0, "signer.toml"),
				"--requests", g.Charter().Policy.Requesters[0].Name+"="+g.Write("id,address,amount\n"), g.path(0, "handover"))
		})
	}
}
