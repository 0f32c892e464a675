package config

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"unicode/utf8"

	"quorate/internal/base/infile"
	"quorate/internal/base/mounts"
	"quorate/internal/base/objects"
	"quorate/internal/base/objects/s3"
	"quorate/internal/base/tomlfile"
)

// Backup is where the process keeps its groups' backups.
type Backup struct {
	// Open returns the store at a path within that place. It is nil if there is none. For trial, see [objects.Host].
	Open     func(within string, trial bool) objects.Store
	Address  BackupAddress
	Folder   string // "" unless the place is one
	Optional bool   // backup_required = false
	Settings string // differs whenever the settings or the key do, and shows no secret
}

// BackupAddress is how a place is found again once the configuration names another. It holds no secret.
type BackupAddress struct {
	Place           string `json:"backup"`
	Endpoint        string `json:"backup_endpoint,omitempty"`
	CredentialsFile string `json:"backup_credentials_file,omitempty"`
}

// Open returns the store at a path within the place.
func (a BackupAddress) Open(within string) (objects.Store, error) {
	if a.Endpoint == "" {
		return objects.NewFolder(a.Place, within, objects.Host{Mounts: mounts.System()}), nil
	}
	at, atErr := s3.ParseLocation(a.Place)
	key, keyErr := readKey(a.CredentialsFile)
	server, err := s3.NewServer(a.Endpoint, key)
	if err := cmp.Or(atErr, keyErr, err); err != nil {
		return nil, err
	}
	return server.Store(at, within), nil
}

func (l *loader) absolute(setting, path string) string {
	path, err := filepath.Abs(l.f.Resolve(path))
	if err != nil {
		l.fail(setting, "%w", err)
	}
	return path
}

func (l *loader) backup(raw File) {
	b := &l.c.Backup
	b.Optional = raw.BackupRequired != nil && !*raw.BackupRequired
	b.Settings = fmt.Sprintln(raw.Backup, raw.BackupEndpoint, b.Optional)
	if strings.HasPrefix(raw.Backup, s3.Scheme) {
		l.bucket(raw)
		return
	}
	if raw.BackupEndpoint != "" {
		l.fail("backup_endpoint", `it goes only with backup = "s3://BUCKET"`)
	}
	if raw.BackupCredentialsFile != "" {
		l.fail("backup_credentials_file", `it goes only with backup = "s3://BUCKET"`)
	}
	switch root := l.f.Resolve(raw.Backup); {
	case raw.Backup == "":
	case strings.Contains(raw.Backup, ":/"):
		l.fail("backup", "want a folder, s3://BUCKET or s3://BUCKET/PREFIX")
	case l.c.Data != "" && within(l.c.Data, root):
		l.fail("backup", "%s is within the data folder, and would be lost with it", root)
	default:
		b.Folder, b.Address.Place = root, l.absolute("backup", raw.Backup)
		table := mounts.System()
		b.Open = func(path string, trial bool) objects.Store {
			return objects.NewFolder(root, path, objects.Host{Mounts: table, Data: l.c.Data, Trial: trial})
		}
	}
}

func within(folder, path string) bool {
	folder, folderErr := filepath.Abs(folder)
	path, pathErr := filepath.Abs(path)
	rest, err := filepath.Rel(folder, path)
	return errors.Join(folderErr, pathErr, err) == nil && filepath.IsLocal(rest)
}

func (l *loader) bucket(raw File) {
	at, err := s3.ParseLocation(raw.Backup)
	if err != nil {
		l.fail("backup", "%w", err)
	}
	key, err := readKey(l.f.Resolve(raw.BackupCredentialsFile))
	if err != nil {
		l.fail("backup_credentials_file", "%w", err)
	}
	server, err := s3.NewServer(raw.BackupEndpoint, key)
	if err != nil {
		l.fail("backup_endpoint", "%w", err)
	}
	l.c.Backup.Open = func(path string, _ bool) objects.Store { return server.Store(at, path) }
	l.c.Backup.Address = BackupAddress{raw.Backup, raw.BackupEndpoint, l.absolute("backup_credentials_file", raw.BackupCredentialsFile)}
	l.c.Backup.Settings += fmt.Sprint(sha256.Sum256(fmt.Append(nil, key)))
}

// readKey reads an access key's id and its secret, either bare and in that order, or as AWS's tools write one profile.
// No error shows the file's text.
func readKey(path string) (s3.Key, error) {
	const want = "want a file with the access key's id on one line, and its secret on the next"
	if path == "" {
		return s3.Key{}, errors.New("missing: " + want)
	}
	text, err := infile.Read(path)
	if err == nil {
		text, err = io.ReadAll(infile.Decode(bytes.NewReader(text)))
	}
	if err != nil {
		return s3.Key{}, err
	}
	var key s3.Key
	values := 0
	for line := range strings.Lines(string(text)) {
		line = strings.TrimSpace(line)
		switch name, value, _ := strings.Cut(line, "="); {
		case line == "" || line[0] == '#' || line[0] == '[':
			continue
		case strings.EqualFold(strings.TrimSpace(name), "aws_access_key_id"):
			key.ID = strings.TrimSpace(value)
		case strings.EqualFold(strings.TrimSpace(name), "aws_secret_access_key"):
			key.Secret = strings.TrimSpace(value)
		case values == 0:
			key.ID = line
		default:
			key.Secret = line
		}
		values++
	}
	if values != 2 || key.ID == "" || key.Secret == "" {
		return s3.Key{}, fmt.Errorf("%s: %s", path, want)
	}
	return key, nil
}

// KeepBackup takes over the backup's settings from a file that f is to replace. It fails if that may have some, and
// can't be read.
func (f *File) KeepBackup(path string) error {
	if text, err := os.ReadFile(path); errors.Is(err, fs.ErrNotExist) || err == nil && utf8.Valid(text) && !bytes.Contains(text, []byte("backup")) {
		return nil
	}
	var old File
	_, err := tomlfile.Read(path, version, &old)
	f.Backup, f.BackupEndpoint, f.BackupCredentialsFile, f.BackupRequired = old.Backup, old.BackupEndpoint, old.BackupCredentialsFile, old.BackupRequired
	return err
}

// RequiresBackup reports whether the file names a backup that can count as current.
func (f *File) RequiresBackup() bool {
	return f.Backup != "" && (f.BackupRequired == nil || *f.BackupRequired)
}
