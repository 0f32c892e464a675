package fleet

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/identity/directory"
	"quorate/internal/identity/keys"
	"quorate/internal/server/api/wire"
	"quorate/internal/server/config"
	"quorate/internal/server/host"
	"quorate/internal/server/signer"
)

// rotations is a fleet of one group, whose member i has the host hi. Its folder holds every key.
type rotations struct {
	*testing.T
	dir   string
	group *chartertest.Group
}

func newRotations(t *testing.T) *rotations {
	r, p := &rotations{T: t, dir: t.TempDir(), group: &chartertest.Group{}}, &Plan{Test: true}
	must(t, p.Update(machines(7, 1, 1), treasuries(0), DefaultBusy))
	must(t, p.Write(r.dir, nil))
	c, err := charter.Load(CharterFile(r.dir, "t0"))
	must(t, err)
	r.group.Charter, r.group.Committee = c, c.Founding()
	for seat := range c.Size() {
		k, err := keys.Load(p.Treasuries[0].KeyFile(r.dir, seat), keys.Plain())
		must(t, err)
		r.group.Keys = append(r.group.Keys, k)
	}
	return r
}

func (r *rotations) open() *Plan {
	p, err := Open(r.dir)
	must(r.T, err)
	return p
}

// rotate makes a seat's new key, and has the group seat that. The folder doesn't get the chain. It returns the key's file.
func (r *rotations) rotate(seat int) string {
	name := r.group.Committee.Card(seat).Name
	changed, err := r.open().Replace(r.dir, Replacement{Leaver: name, Newcomer: name, Abandon: true})
	must(r.T, err)
	file := filepath.Join(HostFolder(r.dir, changed[0].Joining.Host), changed[0].Joining.Keys)
	k, err := keys.Load(file, keys.Plain())
	must(r.T, err)
	r.group = r.group.Seating(charter.Transition{Era: r.group.Committee.Era() + 1, Seat: seat}, name, k)
	return file
}

// elsewhere does something in another copy of the folder, whose plan learns nothing of it.
func (r *rotations) elsewhere(do func()) {
	before := r.open()
	do()
	must(r.T, before.Save(r.dir))
}

func (r *rotations) saveChain() {
	must(r.T, r.group.Committee.SaveChain(directory.ErasFile(CharterFile(r.dir, "t0"))))
}

func TestAnyCopyWithTheChainNamesThePresentKeys(t *testing.T) {
	r, want := newRotations(t), map[string]string{}
	want["h0"] = KeyFile(r.dir, "h0", "t0")
	r.elsewhere(func() { want["h6"] = r.rotate(6) })
	r.rotate(5) // this copy's plan waits for an identity that has come and gone
	r.elsewhere(func() { want["h5"] = r.rotate(5) })
	r.saveChain()
	must(t, r.open().Write(r.dir, nil))
	for name, file := range want {
		c, err := config.Load(ConfigFile(r.dir, name), "")
		must(t, err)
		require.Equal(t, file, c.Seats[0].KeyFile)
		require.Empty(t, c.Seats[0].NextKeyFile)
	}
}

func TestAHostKeepsItsSeatWhenACopyWithoutTheChainIsPlaced(t *testing.T) {
	r := newRotations(t)
	data := filepath.Join(DataFolder(r.dir, "h6"), "t0")
	must(t, os.MkdirAll(data, 0o700))
	for range 2 {
		r.elsewhere(func() { r.rotate(6) })
		must(t, r.open().Write(r.dir, nil))
		must(t, r.group.Committee.SaveChain(filepath.Join(data, signer.ErasFile)))

		c, err := host.Load(ConfigFile(r.dir, "h6"), "")
		must(t, err)
		ring, err := c.UnlockAll(c.Seats[0], c.Lock())
		must(t, err)
		seat, seated := keys.Latest(r.group.Committee, ring...).Place(r.group.Committee)
		require.True(t, seated)
		require.Equal(t, 6, seat)
		r.rotate(6) // so the second configuration has next_keys, and those are retired too
	}
}

func TestADamagedChainStopsAPlacementAndNoHost(t *testing.T) {
	r := newRotations(t)
	must(t, os.WriteFile(directory.ErasFile(CharterFile(r.dir, "t0")), nil, 0o600))
	require.ErrorContains(t, r.open().Write(r.dir, nil), "members save")
	_, err := config.Load(ConfigFile(r.dir, "h0"), "") // as a founding or a salvage does
	require.ErrorContains(t, err, "members save")
	c, err := host.Load(ConfigFile(r.dir, "h0"), "")
	must(t, err)
	require.Contains(t, c.Seats[0].Warnings()[0], "t0.eras: it is no chain of eras")
}

func TestARefreshFindsTheKeyOfARotationThatHasTakenEffect(t *testing.T) {
	r := newRotations(t)
	file := r.rotate(6)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(wire.Eras{Era: 1, Chain: r.group.Committee.Chain()})
	}))
	defer server.Close()
	listed, err := directory.Load(filepath.Join(r.dir, directory.FileName))
	must(t, err)
	for name := range listed.Treasuries[0].Listed {
		listed.Treasuries[0].Listed[name] = directory.Signer{API: server.URL}
	}
	listed.Treasuries[0].Signers = slices.Repeat([]directory.Signer{{API: server.URL}}, 7)

	group := r.open().Treasury("t0")
	require.NotEqual(t, file, group.KeyFile(r.dir, 6))
	must(t, group.Refresh(t.Context(), listed))
	require.Equal(t, file, group.KeyFile(r.dir, 6))
	require.Equal(t, file, r.open().Treasury("t0").KeyFile(r.dir, 6))
}
