package config

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"quorate/internal/base/infile"
	"quorate/internal/base/room"
	"quorate/internal/base/tomlfile"
	"quorate/internal/identity/directory"
	"quorate/internal/identity/tlsid"
)

// minToken is the shortest admin token, in characters.
const minToken = 16

// Load reads the configuration and the public files that it names. It reports
// every problem that it finds, each with its line. A data folder that is not
// empty replaces the file's.
func Load(path, data string) (*Config, error) { return loadWith(directory.Load, path, data) }

// LoadDespiteEras is [Load] with [directory.LoadDespiteEras]. A running signer has the chain in its data folder, or asks its peers.
func LoadDespiteEras(path, data string) (*Config, error) {
	return loadWith(directory.LoadDespiteEras, path, data)
}

func loadWith(loadDirectory func(string) (*directory.Directory, error), path, data string) (*Config, error) {
	var raw File
	f, err := tomlfile.Read(path, version, &raw)
	if err != nil {
		return nil, err
	}
	c := &Config{
		Data:              cmp.Or(data, f.Resolve(raw.Data)),
		PeerListen:        raw.Peer.Listen,
		VectorSigning:     raw.VectorSigning,
		file:              f,
		plainKeys:         raw.PlainKeys,
		passphraseFile:    f.Resolve(raw.PassphraseFile),
		passphraseCommand: raw.PassphraseCommand,
	}
	l := loader{f: f, c: c, loadDirectory: loadDirectory}
	l.process(raw)
	l.backup(raw)
	l.listeners(raw)
	l.groups(raw)
	l.bitcoin(raw)
	if len(l.problems) > 0 {
		return nil, errors.Join(l.problems...)
	}
	return c, nil
}

// loader fills a Config and collects the problems on the way.
type loader struct {
	f        *tomlfile.File
	c        *Config
	problems []error

	loadDirectory func(path string) (*directory.Directory, error)
}

func (l *loader) fail(key, format string, args ...any) {
	l.problems = append(l.problems, l.f.Errorf(key, format, args...))
}

func (l *loader) process(raw File) {
	if l.c.Data == "" {
		l.fail("data", "missing: want the folder for the groups' data")
	}
	if raw.PassphraseFile != "" && raw.PassphraseCommand != "" {
		l.fail("passphrase_command", "set either this or passphrase_file, and not both")
	}
	cache, memory := cmp.Or(raw.CacheMiB, defaultCacheMiB), cmp.Or(raw.MemoryMiB, defaultMemoryMiB(hostMemory()))
	const least, most = 384, 1 << 20
	if memory < least || memory > most {
		l.fail("memory_mib", "want %d to %d", least, most)
	} else if cache < 1 || cache > memory/3 {
		l.fail("cache_mib", "want 1 to %d, which is a third of memory_mib", memory/3)
	}
	if raw.MinFreeMiB < 0 || raw.MinFreeMiB > room.MaxMinFreeMiB {
		l.fail("min_free_mib", "want 1 to %d", room.MaxMinFreeMiB)
	}
	l.c.CacheBytes, l.c.MemoryBytes, l.c.MinFreeBytes = cache<<20, memory<<20, raw.MinFreeMiB<<20
	if l.c.LogLevel.UnmarshalText([]byte(cmp.Or(raw.LogLevel, "info"))) != nil {
		l.fail("log_level", "want debug, info, warn or error, not %q", raw.LogLevel)
	}
	l.c.LogJSON = raw.LogFormat == "json"
	if !slices.Contains([]string{"", "text", "json"}, raw.LogFormat) {
		l.fail("log_format", "want text or json, not %q", raw.LogFormat)
	}
}

func (l *loader) listeners(raw File) {
	taken := map[string]string{}
	address := func(key, listen string) {
		if strings.HasPrefix(listen, ":") {
			listen = "0.0.0.0" + listen
		}
		if err := directory.CheckAddress(listen); err != nil {
			l.fail(key, "%w", err)
		} else if other, ok := taken[listen]; ok {
			l.fail(key, "%s is also %s", listen, other)
		}
		taken[listen] = key
	}
	address("peer.listen", raw.Peer.Listen)
	address("api.listen", raw.API.Listen)
	l.c.API = l.listener("api", raw.API.Listen, raw.API.Certificate, raw.API.Key)
	l.c.API.TLS = l.c.API.TLS || raw.API.TLS
	if raw.Admin != (Admin{}) {
		address("admin.listen", raw.Admin.Listen)
		l.c.Admin = l.listener("admin", raw.Admin.Listen, raw.Admin.Certificate, raw.Admin.Key)
		l.adminToken(raw.Admin)
	}
}

func (l *loader) listener(table, address, certificate, key string) Listener {
	out := Listener{Address: address, TLS: certificate != "" || !tlsid.IsLoopback(address)}
	switch {
	case (certificate == "") != (key == ""):
		l.fail(table, "certificate and key go together")
	case certificate != "":
		pair, err := tls.LoadX509KeyPair(l.f.Resolve(certificate), l.f.Resolve(key))
		if err != nil {
			l.fail(table+".certificate", "%w", err)
		}
		out.Certificate = &pair
	}
	return out
}

func (l *loader) adminToken(a Admin) {
	if a.TokenFile == "" {
		if a.Listen != "" && !tlsid.IsLoopback(a.Listen) {
			l.fail("admin.listen", "an address beyond loopback needs token_file")
		}
		return
	}
	var text string
	data, err := infile.Read(l.f.Resolve(a.TokenFile))
	if err == nil {
		text, err = infile.Text(data)
	}
	if l.c.AdminToken = strings.TrimSpace(text); err != nil {
		l.fail("admin.token_file", "%w", err)
	} else if len(l.c.AdminToken) < minToken {
		l.fail("admin.token_file", "the token must have at least %d characters", minToken)
	}
}

func (l *loader) groups(raw File) {
	for _, endpoint := range slices.Sorted(maps.Keys(raw.Peer.Via)) {
		if err := errors.Join(directory.CheckAddress(endpoint), directory.CheckAddress(raw.Peer.Via[endpoint])); err != nil {
			l.fail("peer.via."+endpoint, "%w", err)
		}
	}
	if len(raw.Groups) > MaxGroups {
		l.fail(fmt.Sprintf("group[%d]", MaxGroups), "one process serves at most %d groups", MaxGroups)
		return
	}
	if raw.Directory == "" {
		l.fail("directory", "missing: want the path of the directory file")
		return
	}
	d, err := l.loadDirectory(l.f.Resolve(raw.Directory))
	if err != nil {
		l.fail("directory", "%w", err)
		return
	}
	l.c.Directory = d
	moves, err := LoadMoves(l.f.Resolve(raw.Directory))
	if err != nil {
		l.fail("directory", "%w", err)
	}
	seen := map[*directory.Treasury]bool{}
	for i, g := range raw.Groups {
		at := fmt.Sprintf("group[%d].", i)
		t, err := d.Find(g.Treasury)
		files := l.paths(g.Keys)
		switch {
		case err != nil:
			l.fail(at+"treasury", "%w", err)
		case seen[t]:
			l.fail(at+"treasury", "%q is listed twice; a process is one signer of a group", t.Name)
		case g.Keys == nil || g.Keys == "":
			l.fail(at+"keys", "missing: want the path of this signer's key file")
		case len(files) == 0:
			l.fail(at+"keys", "want the path of this signer's key file, or a list of that and any files of further wallet keys")
		default:
			seen[t] = true
			l.c.Seats = append(l.c.Seats, Seat{
				Treasury: t, KeyFile: files[0], WalletFiles: files[1:], NextKeyFile: l.f.Resolve(g.NextKeys),
				moves: moves[t.Charter.Address()], via: raw.Peer.Via, table: at,
			})
		}
	}
}

// paths resolves a setting that is one path or a list of them. It returns nil for anything else.
func (l *loader) paths(setting any) (paths []string) {
	list, isList := setting.([]any)
	if !isList {
		list = []any{setting}
	}
	for _, item := range list {
		path, _ := item.(string)
		if path == "" {
			return nil
		}
		paths = append(paths, l.f.Resolve(path))
	}
	return paths
}
