package config

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/infile"
	"quorate/internal/base/mounts"
	"quorate/internal/base/objects"
	"quorate/internal/base/objects/s3"
	"quorate/internal/base/tomlfile"
)

// Backup is where the process keeps its groups' backups.
type Backup struct {
	// Open returns the store at a path within that place. It is nil if there is none.
	Open     func(within string) objects.Store
	Folder   string // "" unless the place is one
	KeyFile  string // "" unless the place is a bucket whose key is in a file
	Optional bool   // backup_required = false
	Settings string // differs whenever the settings do
}

func (l *loader) backup(raw File) {
	b := &l.c.Backup
	b.Optional = raw.BackupRequired != nil && !*raw.BackupRequired
	b.Settings = fmt.Sprintln(raw.Backup, raw.BackupEndpoint, raw.BackupRegion, raw.BackupCredentialsFile, raw.BackupUseRole, b.Optional)
	if strings.HasPrefix(raw.Backup, s3.Scheme) {
		l.bucket(raw)
		return
	}
	for _, setting := range []struct {
		name string
		set  bool
	}{
		{"backup_endpoint", raw.BackupEndpoint != ""}, {"backup_region", raw.BackupRegion != ""},
		{"backup_credentials_file", raw.BackupCredentialsFile != ""}, {"backup_use_role", raw.BackupUseRole},
	} {
		if setting.set {
			l.fail(setting.name, `it goes only with backup = "s3://BUCKET"`)
		}
	}
	switch root := l.f.Resolve(raw.Backup); {
	case raw.Backup == "":
	case strings.Contains(raw.Backup, ":/"):
		l.fail("backup", "want a folder, s3://BUCKET or s3://BUCKET/PREFIX")
	case l.c.Data != "" && within(l.c.Data, root):
		l.fail("backup", "%s is within the data folder, and would be lost with it", root)
	default:
		b.Folder = root
		table := mounts.System()
		b.Open = func(path string) objects.Store {
			return objects.NewFolder(root, path, table)
		}
	}
}

// CheckBackup fails if a signer may not run with these settings. Off regtest it needs a backup that it waits for, since
// nothing else shows that its disk was rolled back. Other commands need none.
func (c *Config) CheckBackup() error {
	for _, seat := range c.Seats {
		switch network := seat.Charter.Network; {
		case network == bitcoin.Regtest:
		case c.Backup.Open == nil:
			return c.file.Errorf("backup", "missing: treasury %s is on %s, where a signer needs a backup to notice that its disk was rolled back. "+
				"Name a folder on another disk and run 'quorate backup init', or name a bucket: see docs/backup.md", seat.Name, network)
		case c.Backup.Optional:
			return c.file.Errorf("backup_required", "treasury %s is on %s, where a signer must wait for its backup: "+
				"one that it may skip shows no rollback of its disk. So remove this line", seat.Name, network)
		}
	}
	return nil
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
	if !regionName.MatchString(raw.BackupRegion) {
		l.fail("backup_region", "want a region's name, such as eu-central-1 or auto")
	}
	if raw.BackupUseRole && raw.BackupCredentialsFile != "" {
		l.fail("backup_use_role", "set either this or backup_credentials_file, and not both")
	}
	from, err := l.credentials(raw)
	if err != nil {
		l.fail("backup_credentials_file", "%w", err)
	}
	server, err := s3.NewServer(raw.BackupEndpoint, raw.BackupRegion, from)
	if err != nil {
		l.fail("backup_endpoint", "%w", err)
	}
	l.c.Backup.Open = func(path string) objects.Store { return server.Store(at, path) }
}

func (l *loader) credentials(raw File) (s3.Credentials, error) {
	if raw.BackupUseRole {
		return s3.Role(raw.BackupRegion), nil
	}
	file := l.f.Resolve(raw.BackupCredentialsFile)
	l.c.Backup.KeyFile = file
	read := func() (s3.Key, error) { return readKey(file) }
	key, err := read()
	return s3.Reread(key, read), err
}

var regionName = regexp.MustCompile(`^[\w.-]*$`)

// readKey reads an access key's id, its secret and any session token, either bare and in that order, or as AWS's tools
// write one profile.
// No error shows the file's text.
func readKey(path string) (s3.Key, error) {
	const want = "want a file with the access key's id on one line, its secret on the next, and any session token on a third"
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
	named := map[string]*string{"aws_access_key_id": &key.ID, "aws_secret_access_key": &key.Secret, "aws_session_token": &key.Token}
	bare := []*string{&key.ID, &key.Secret, &key.Token}
	for line := range strings.Lines(string(text)) {
		line = strings.TrimSpace(line)
		if line == "" || line[0] == '#' || line[0] == '[' {
			continue
		}
		name, value, _ := strings.Cut(line, "=")
		field := named[strings.ToLower(strings.TrimSpace(name))]
		if field != nil {
			bare = bare[:2] // another setting of the profile's must not pass for a token
		} else if next := slices.IndexFunc(bare, func(f *string) bool { return *f == "" }); next >= 0 {
			field, value = bare[next], line
		}
		if field == nil || *field != "" {
			return s3.Key{}, fmt.Errorf("%s: %s", path, want)
		}
		*field = strings.TrimSpace(value)
	}
	if key.ID == "" || key.Secret == "" {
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
	f.BackupRegion, f.BackupUseRole = old.BackupRegion, old.BackupUseRole
	return err
}

// RequiresBackup reports whether the file names a backup that can count as current.
func (f *File) RequiresBackup() bool {
	return f.Backup != "" && (f.BackupRequired == nil || *f.BackupRequired)
}
