// Package s3 provides an [objects.Store] from a bucket of any server that speaks S3 and honours If-None-Match.
//
// It talks only to the endpoint that it is given, with the key that it is given. It looks for neither in the
// environment, in a home folder or at a metadata service, and it uses no proxy.
package s3

import (
	"bytes"
	"context"
	"crypto/sha256"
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
	"golang.org/x/sync/errgroup"

	"quorate/internal/base/objects"
)

// Scheme begins every location.
const Scheme = "s3://"

const (
	// A write is given up after answerWithin, and the time that its bytes take at slowestRate a second.
	answerWithin, slowestRate = 10 * time.Second, 64 << 10
	// longestCall bounds the calls whose size is not known ahead.
	longestCall = 10 * time.Minute
	tries       = 3
)

// Key is a static credential.
type Key struct{ ID, Secret string }

// Server is a connection to an endpoint. Many stores may share it.
type Server struct{ core *minio.Core }

// NewServer checks an endpoint's URL, and sends nothing.
func NewServer(endpoint string, key Key) (*Server, error) {
	u, err := url.Parse(endpoint)
	if err != nil || u.Host == "" || strings.TrimSuffix(endpoint, "/") != u.Scheme+"://"+u.Host || u.Scheme != "http" && u.Scheme != "https" {
		return nil, errors.New("want https://HOST or http://HOST, with a port if need be, and nothing else")
	}
	transport, err := minio.DefaultTransport(u.Scheme == "https")
	if err != nil {
		return nil, err
	}
	transport.Proxy, transport.ResponseHeaderTimeout = nil, answerWithin
	core, err := minio.NewCore(u.Host, &minio.Options{
		Creds: credentials.NewStaticV4(key.ID, key.Secret, ""), Secure: u.Scheme == "https", Transport: transport, MaxRetries: tries,
	})
	return &Server{core}, err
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
	return &store{s.core, at.Bucket, path.Join(at.Prefix, within) + "/"}
}

type store struct {
	core           *minio.Core
	bucket, prefix string
}

func (s *store) String() string { return Scheme + path.Join(s.bucket, s.prefix) }

func (s *store) Prepare(context.Context, bool, ...string) error { return nil }

// Identify leaves out the endpoint, since one server can have many names.
func (s *store) Identify(context.Context, string) (objects.Identity, error) {
	return objects.Identity{Name: s.String()}, nil
}

func (s *store) Put(ctx context.Context, name string, data []byte) error {
	return s.put(ctx, name, data, minio.PutObjectOptions{})
}

func (s *store) put(ctx context.Context, name string, data []byte, options minio.PutObjectOptions) error {
	ctx, cancel := context.WithTimeout(ctx, answerWithin+time.Duration(len(data)/slowestRate)*time.Second)
	defer cancel()
	options.DisableContentSha256 = true // the signature then covers the given hash, and the body is not sent in signed chunks
	hash := sha256.Sum256(data)
	_, err := s.core.PutObject(ctx, s.bucket, s.prefix+name, bytes.NewReader(data), int64(len(data)), "", hex.EncodeToString(hash[:]), options)
	return explain(name, err)
}

func (s *store) Create(ctx context.Context, name, alias string, data []byte) error {
	var both errgroup.Group
	if alias != "" {
		both.Go(func() error { return s.Put(ctx, alias, data) })
	}
	both.Go(func() error { return s.create(ctx, name, data) })
	return both.Wait()
}

func (s *store) create(ctx context.Context, name string, data []byte) error {
	var options minio.PutObjectOptions
	options.SetMatchETagExcept("*")
	err := s.put(ctx, name, data, options)
	if errors.Is(err, objects.ErrExists) { // an earlier try may have lost only its answer
		if there, getErr := s.Get(ctx, name); getErr == nil && bytes.Equal(there, data) {
			return nil
		}
	}
	return err
}

func (s *store) Get(ctx context.Context, name string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, longestCall)
	defer cancel()
	body, info, _, err := s.core.GetObject(ctx, s.bucket, s.prefix+name, minio.GetObjectOptions{})
	if err != nil {
		return nil, explain(name, err)
	}
	defer func() { _ = body.Close() }()
	return objects.Read(name, body, info.Size)
}

func (s *store) List(ctx context.Context, kind string) (names []string, err error) {
	ctx, cancel := context.WithTimeout(ctx, longestCall)
	defer cancel()
	for object := range s.core.ListObjectsIter(ctx, s.bucket, minio.ListObjectsOptions{Prefix: s.prefix + kind + "/", Recursive: true}) {
		if object.Err != nil {
			return nil, explain(kind, object.Err)
		}
		if !strings.HasSuffix(object.Key, "/") { // some servers list folders
			names = append(names, strings.TrimPrefix(object.Key, s.prefix))
		}
	}
	slices.Sort(names) // some kinds of bucket list in no order
	return names, ctx.Err()
}

func (s *store) Delete(ctx context.Context, names ...string) error {
	ctx, cancel := context.WithTimeout(ctx, longestCall)
	defer cancel()
	doomed := make(chan minio.ObjectInfo, len(names))
	for _, name := range names {
		doomed <- minio.ObjectInfo{Key: s.prefix + name}
	}
	close(doomed)
	var err error
	for failed := range s.core.RemoveObjects(ctx, s.bucket, doomed, minio.RemoveObjectsOptions{}) {
		err = explain(failed.ObjectName, failed.Err)
	}
	return errors.Join(err, ctx.Err())
}

func explain(name string, err error) error {
	switch answer := minio.ToErrorResponse(err); {
	case err == nil:
		return nil
	case answer.Code == minio.NoSuchKey:
		err = objects.ErrMissing
	case answer.StatusCode == http.StatusPreconditionFailed:
		err = objects.ErrExists
	}
	return fmt.Errorf("%s: %w", name, err)
}
