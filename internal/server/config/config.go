// Package config reads, checks and writes the configuration of a signer
// process: its listeners, its data folder and the groups that it serves.
//
// Nothing here is shared with other signers; what they must agree on is in the
// charter. Start at Load.
package config

import (
	"cmp"
	"crypto/tls"
	"log/slog"
	"path/filepath"

	"quorate/internal/base/tomlfile"
	"quorate/internal/chain/btc/rpc"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/directory"
	"quorate/internal/identity/keys"
)

const (
	version = 1

	// MaxGroups bounds the groups of one process.
	MaxGroups = 1000

	defaultCacheMiB = 128
)

// File is the configuration as it is written. Relative paths start at the
// file's own folder.
type File struct {
	Version        int    `toml:"version"`
	Directory      string `toml:"directory"`
	Data           string `toml:"data"`
	PassphraseFile string `toml:"passphrase_file,omitempty"`
	// PassphraseCommand is a shell command that prints what PassphraseFile would hold. It runs in the file's folder.
	PassphraseCommand string `toml:"passphrase_command,omitempty"`
	PlainKeys         bool   `toml:"plain_keys,omitempty"`
	CacheMiB          int64  `toml:"cache_mib,omitempty"`
	MemoryMiB         int64  `toml:"memory_mib,omitempty"`
	MinFreeMiB        int64  `toml:"min_free_mib,omitempty"`
	LogLevel          string `toml:"log_level,omitempty"`
	LogFormat         string `toml:"log_format,omitempty"`

	Backup                string `toml:"backup,omitempty"`
	BackupEndpoint        string `toml:"backup_endpoint,omitempty"`
	BackupCredentialsFile string `toml:"backup_credentials_file,omitempty"`
	BackupRegion          string `toml:"backup_region,omitempty"`
	// BackupUseRole takes the bucket's key from the host's role at AWS, so that no file holds one. It is off by default,
	// because the signer then asks a metadata service. See journal/real-buckets.md.
	BackupUseRole bool `toml:"backup_use_role,omitempty"`
	// BackupRequired is true unless it is set. False keeps the group paying while most backups are out of reach, but
	// the backups can then never bring it back by themselves. Set it only if an outage costs more than a salvage. See
	// journal/backup-never-behind.md.
	BackupRequired *bool `toml:"backup_required,omitempty"`

	// VectorSigning makes a signature cost about a sixth as much with AVX-512 IFMA, and two fifths with AVX2. It
	// is off by default because nobody outside the project has audited its arithmetic. Turn it on when
	// signing limits the group, at fewer operators than can spend. See journal/vector-signing.md.
	VectorSigning bool         `toml:"vector_signing,omitempty"`
	Peer          Peer         `toml:"peer"`
	API           API          `toml:"api"`
	Admin         Admin        `toml:"admin,omitempty"`
	Bitcoin       rpc.Endpoint `toml:"bitcoin,omitempty"`
	Groups        []Group      `toml:"group,omitempty"`
}

// Peer is the listener for other signers. Its links always use mutual TLS.
type Peer struct {
	Listen string `toml:"listen"`
	// Via maps a peer's endpoint in the directory to the address that this
	// host dials instead, such as a tunnel or a private network.
	Via map[string]string `toml:"via,omitempty"`
}

// API is the listener for clients.
type API struct {
	Listen string `toml:"listen"`
	// TLS asks for TLS on loopback. Beyond loopback it is always on.
	TLS         bool   `toml:"tls,omitempty"`
	Certificate string `toml:"certificate,omitempty"`
	Key         string `toml:"key,omitempty"`
}

// Admin is the optional listener for health, metrics and the status page.
type Admin struct {
	Listen      string `toml:"listen,omitempty"`
	TokenFile   string `toml:"token_file,omitempty"`
	Certificate string `toml:"certificate,omitempty"`
	Key         string `toml:"key,omitempty"`
}

// Group names one treasury of the directory, and this signer's keys for it.
type Group struct {
	Treasury string `toml:"treasury"`
	// Keys is the path of the signer's key file, or a list of paths: that one, and then files of further wallet keys.
	Keys any `toml:"keys"`
	// NextKeys has the identity to which the operator is rotating. The signer changes to it when the vote takes effect.
	NextKeys string `toml:"next_keys,omitempty"`
}

// Save writes the file.
func (f File) Save(path string) error {
	f.Version = version
	return tomlfile.Write(path, f)
}

// Edit rewrites a file, without its comments.
func Edit(path string, change func(*File)) error {
	var f File
	if _, err := tomlfile.Read(path, version, &f); err != nil {
		return err
	}
	change(&f)
	return f.Save(path)
}

// Config is a checked configuration, with defaults filled in, paths resolved
// and public files read. Keys stay locked until Unlock.
type Config struct {
	Data         string
	Backup       Backup
	CacheBytes   int64
	MinFreeBytes int64 // 0 for the default, which follows the size of the data
	MemoryBytes  int64
	LogLevel     slog.Level
	LogJSON      bool
	PeerListen   string
	API, Admin   Listener
	AdminToken   string
	Seats        []Seat
	Directory    *directory.Directory

	VectorSigning bool

	file              *tomlfile.File
	plainKeys         bool
	passphraseFile    string
	passphraseCommand string
	lock              *keys.Lock
}

// Listener is where and how an HTTP server listens.
type Listener struct {
	Address     string // empty: don't listen
	TLS         bool
	Certificate *tls.Certificate // the operator's own; nil means the identity key
}

// Seat is this process's place in one group.
type Seat struct {
	*directory.Treasury
	KeyFile     string
	WalletFiles []string     // listed after it
	NextKeyFile string       // empty unless the identity is being rotated
	Bitcoin     rpc.Endpoint // the operator's own node, if the charter is for Bitcoin
	Handover    string       // the predecessor's handover file; only founding needs it, and no setting names it
	Disowned    [32]byte     // likewise: a stranger's charter, whose unsigned note at the simulated ledger the founding replaces

	moves []int             // by member
	via   map[string]string // see [Peer.Via]
	table string            // where the file has the group, for errors
}

// Endpoints returns what to dial for each member of a committee.
func (s Seat) Endpoints(c *charter.Committee) []string {
	endpoints := s.Under(c).Peers()
	for member, endpoint := range endpoints {
		endpoints[member] = cmp.Or(s.via[endpoint], endpoint)
	}
	return endpoints
}

// Folder returns the data folder of one group.
func (c *Config) Folder(s Seat) string { return filepath.Join(c.Data, s.Name) }
