// Package s3 provides an [objects.Store] from a bucket of any server that speaks S3 and honours If-None-Match.
//
// It talks only to the endpoint that it is given, and uses no proxy. It looks for a key in the environment or at a
// metadata service only if its caller chooses [Role].
package s3

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"

	"quorate/internal/base/objects"
)

// Scheme begins every location.
const Scheme = "s3://"

const (
	tries = 3
	// probeName is the object with which a store is tested.
	probeName = "probes/if-none-match"
)

var probeData = []byte{0}

// ErrOverwrites means that a server can't be a store: two writers could each take one name for their own.
var ErrOverwrites = errors.New("the server ignores If-None-Match, so it can't keep one writer from overwriting another; " +
	"use a store that honours it, and see that no proxy answers in its place")

var errBusy = errors.New("the server asks for another try later")

// Server is a connection to an endpoint. Many stores may share it.
type Server struct {
	core      *minio.Core
	once      *minio.Core // it repeats no call
	transport *http.Transport
}

// NewServer checks an endpoint's URL, and sends nothing. Without a region, that comes from the URL or the server.
func NewServer(endpoint, region string, from Credentials) (*Server, error) {
	u, err := url.Parse(endpoint)
	if err != nil || u.Host == "" || strings.TrimSuffix(endpoint, "/") != u.Scheme+"://"+u.Host || u.Scheme != "http" && u.Scheme != "https" {
		return nil, errors.New("want https://HOST or http://HOST, with a port if need be, and nothing else")
	}
	transport, err := minio.DefaultTransport(u.Scheme == "https")
	if err != nil {
		return nil, err
	}
	transport.Proxy, transport.ResponseHeaderTimeout = nil, 0 // see [patiently]
	key := credentials.New(from.provider)
	connect := func(tries int) (*minio.Core, error) {
		core, err := minio.NewCore(u.Host, &minio.Options{
			Creds: key, Region: region, Secure: u.Scheme == "https", Transport: vetted{watched{transport}}, MaxRetries: tries,
		})
		if err == nil { // the library would replace any host of AWS's by the dual-stack one, which a firewall may not expect
			core.SetS3EnableDualstack(strings.Contains(u.Host, ".dualstack."))
		}
		return core, err
	}
	core, err := connect(tries)
	if err != nil {
		return nil, err
	}
	once, err := connect(1)
	if err != nil {
		return nil, err
	}
	return &Server{core, once, transport}, nil
}

// Location is a place in a bucket.
type Location struct{ Bucket, Prefix string }

// ParseLocation reads s3://BUCKET or s3://BUCKET/PREFIX.
func ParseLocation(text string) (Location, error) {
	bucket, prefix, _ := strings.Cut(strings.TrimPrefix(text, Scheme), "/")
	if err := s3utils.CheckValidBucketNameStrict(bucket); err != nil {
		return Location{}, fmt.Errorf("want s3://BUCKET or s3://BUCKET/PREFIX: %w", err)
	}
	return Location{bucket, path.Clean("/" + prefix)[1:]}, nil
}

// Store returns the store at a path within a location. The bucket must exist by the time that it is used.
func (s *Server) Store(at Location, within string) objects.Store {
	return &store{Server: s, bucket: at.Bucket, prefix: path.Join(at.Prefix, within) + "/"}
}

type store struct {
	*Server
	bucket, prefix string
}

func (s *store) String() string { return Scheme + path.Join(s.bucket, s.prefix) }

// Prepare makes sure that the server keeps an object, refuses to create it again, and gives it back. It does so each
// time, since what lies before the server may have changed.
func (s *store) Prepare(ctx context.Context, _ bool, _ ...string) error {
	for range 2 {
		if err := s.probe(ctx); errors.Is(err, objects.ErrExists) {
			return s.checkDownloads(ctx)
		} else if err != nil {
			return err
		}
	}
	return ErrOverwrites
}

// checkDownloads fails unless the probe's object comes back. Whatever answers in its place would make every other
// object seem damaged or lost.
func (s *store) checkDownloads(ctx context.Context) error {
	data, err := s.Get(ctx, probeName)
	if errors.Is(err, objects.ErrMissing) || err == nil && !bytes.Equal(data, probeData) {
		return fmt.Errorf("%s doesn't come back as it was written; check any proxy before the store, or else delete that object", probeName)
	}
	return err
}

// probe tries to create the probe's object. Some servers take only one write a second for a name.
func (s *store) probe(ctx context.Context) error {
	err := s.put(ctx, probeName, probeData, ifAbsent())
	if !errors.Is(err, errBusy) {
		return err
	}
	select {
	case <-time.After(time.Second):
		return s.put(ctx, probeName, probeData, ifAbsent())
	case <-ctx.Done():
		return ctx.Err()
	}
}

func ifAbsent() (options minio.PutObjectOptions) {
	options.SetMatchETagExcept("*")
	return options
}

// Identify leaves out the endpoint, since one server can have many names.
func (s *store) Identify(context.Context, string) (objects.Identity, error) {
	return objects.Identity{Name: s.String()}, nil
}

func (s *store) Put(ctx context.Context, name string, data []byte) error {
	return s.put(ctx, name, data, minio.PutObjectOptions{})
}

// put sends the MD5 too, since a bucket with Object Lock takes no write without a checksum.
func (s *store) put(ctx context.Context, name string, data []byte, options minio.PutObjectOptions) error {
	options.DisableContentSha256 = true // the signature then covers the given hash, and the body is not sent in signed chunks
	hash, sum := sha256.Sum256(data), md5.Sum(data)
	_, err := patiently(ctx, s.Server, call{sent: len(data)}, func(ctx context.Context) (minio.UploadInfo, error) {
		info, err := s.core.PutObject(ctx, s.bucket, s.prefix+name, bytes.NewReader(data), int64(len(data)),
			base64.StdEncoding.EncodeToString(sum[:]), hex.EncodeToString(hash[:]), options)
		return info, explain(err)
	})
	if errors.Is(err, objects.ErrTooLarge) {
		return fmt.Errorf("%s has %d bytes: %w", name, len(data), err)
	}
	return about(name, err)
}

func (s *store) Create(ctx context.Context, name string, data []byte) error {
	err := s.put(ctx, name, data, ifAbsent())
	if errors.Is(err, objects.ErrExists) { // an earlier try may have lost only its answer
		if there, getErr := s.Get(ctx, name); getErr == nil && bytes.Equal(there, data) {
			return nil
		}
	}
	return err
}

func (s *store) Get(ctx context.Context, name string) ([]byte, error) {
	data, err := patiently(ctx, s.Server, call{}, func(ctx context.Context) ([]byte, error) {
		body, info, _, err := s.core.GetObject(ctx, s.bucket, s.prefix+name, minio.GetObjectOptions{})
		if err != nil {
			return nil, explain(err)
		}
		defer func() { _ = body.Close() }()
		return objects.Read("it", body, info.Size)
	})
	return data, about(name, err)
}

func (s *store) List(ctx context.Context, kind string) ([]string, error) {
	names, err := patiently(ctx, s.Server, call{}, func(ctx context.Context) (names []string, _ error) {
		for object := range s.core.ListObjectsIter(ctx, s.bucket, minio.ListObjectsOptions{Prefix: s.prefix + kind + "/", Recursive: true}) {
			if object.Err != nil {
				return nil, explain(object.Err)
			}
			if !strings.HasSuffix(object.Key, "/") { // some servers list folders
				names = append(names, strings.TrimPrefix(object.Key, s.prefix))
			}
		}
		return names, ctx.Err()
	})
	slices.Sort(names) // some kinds of bucket list in no order
	return names, about(kind, err)
}

// Size implements [objects.Sizer].
func (s *store) Size(ctx context.Context, name string) (int64, error) {
	size, err := patiently(ctx, s.Server, call{}, func(ctx context.Context) (int64, error) {
		for object := range s.core.ListObjectsIter(ctx, s.bucket, minio.ListObjectsOptions{Prefix: s.prefix + name, Recursive: true}) {
			if object.Err != nil || object.Key == s.prefix+name {
				return object.Size, explain(object.Err)
			}
		}
		return 0, cmp.Or(ctx.Err(), objects.ErrMissing)
	})
	return size, about(name, err)
}

// Delete has no second try, which could land after one of the objects was written again.
func (s *store) Delete(ctx context.Context, names ...string) error {
	doomed := make(chan minio.ObjectInfo, len(names))
	for _, name := range names {
		doomed <- minio.ObjectInfo{Key: s.prefix + name}
	}
	close(doomed)
	_, err := patiently(ctx, s.Server, call{once: true}, func(ctx context.Context) (none struct{}, err error) {
		for failed := range s.once.RemoveObjects(ctx, s.bucket, doomed, minio.RemoveObjectsOptions{}) {
			err = about(failed.ObjectName, explain(failed.Err))
		}
		return none, errors.Join(err, ctx.Err())
	})
	return err
}

func explain(err error) error {
	switch answer := minio.ToErrorResponse(err); {
	case answer.Code == minio.NoSuchKey:
		return objects.ErrMissing
	case answer.StatusCode == http.StatusPreconditionFailed:
		return objects.ErrExists
	case answer.StatusCode == http.StatusRequestEntityTooLarge || answer.Code == minio.EntityTooLarge:
		return objects.ErrTooLarge
	case answer.StatusCode == http.StatusTooManyRequests || answer.Code == "SlowDown":
		return fmt.Errorf("%w: %w", errBusy, err)
	}
	return err
}

func about(name string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", name, err)
}
