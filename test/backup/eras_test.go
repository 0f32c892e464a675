package backup

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/client"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/handover"
)

// endEra has five operators vote, and waits until some signers are ready in the era with a number.
func (g group) endEra(number int, members ...int) {
	g.T.Helper()
	g.Vote(present, g.All[:5], "members", "propose", "--same")
	g.Await("the next era", func() bool {
		out, _ := g.Run(present, "members", "show", "--key", g.Key(0))
		return strings.Count(out, fmt.Sprintf("era %d, ready", number)) == len(members)
	})
}

// The backups are of three eras, and the group needs those of the two earlier ones for its quorum.
func TestAWipedGroupComesBackFromBackupsOfSeveralEras(t *testing.T) {
	g := found(t, inFolder)
	g.MakeHistory(present)
	load := g.StartLoad(present)
	g.Kill(6)
	g.endEra(1, g.All[:6]...)
	load.AwaitPayments()
	g.Kill(5)
	g.endEra(2, g.All[:5]...)
	load.AwaitPayments()
	g.wipe(g.All...)
	load.Kill()
	g.comeBack(2, 3, 4, 5, 6)
	g.restore(0, 1)
	g.AwaitReady(g.All...)
	g.endEra(3, g.All...)
	g.Finish()
	g.WantNothingSetAside(g.All...)
}

func TestAnEraEndsThoughThreeBackupsHaveLapsed(t *testing.T) {
	g := found(t, inFolder)
	g.Await("health", g.healthy)
	g.unplug(0, 1, 2)
	g.Withdraw(present, "before", 50_000, client.Confirmed)
	g.awaitHealth("it goes on without a backup", 3)
	g.endEra(1, g.All...)
	g.Withdraw(present, "after", 50_000, client.Confirmed)
}

// A salvage reads the folders, which have no block from before the era.
func TestAFolderKeepsItsRecordsForASalvageAcrossEras(t *testing.T) {
	g := found(t, inFolder)
	g.Withdraw(present, "before", 50_000, client.Confirmed)
	g.endEra(1, g.All...)
	g.Withdraw(present, "after", 60_000, client.Confirmed)
	g.endEra(2, g.All...)
	g.Kill(g.All...)
	g.Do(present, "succession", "salvage", "--screened", "no", "--config", g.path(0, "signer.toml"),
		"--requests", g.Charter().Policy.Requesters[0].Name+"="+g.Write("id,address,amount\n"), g.path(0, "handover"))
	in, err := handover.NewReader(strings.NewReader(g.Read(g.path(0, "handover"))))
	require.NoError(t, err)
	handed := map[string]request.Status{}
	_, err = in.Each(func(r *request.Record) error {
		handed[r.ID] = r.Status
		return nil
	})
	require.NoError(t, err)
	require.Equal(t, map[string]request.Status{"before": request.Confirmed, "after": request.Confirmed}, handed)
}
