package s3_test

import (
	"errors"
	"net/http"
	"sync/atomic"
	"testing"

	"quorate/internal/base/objects"
	"quorate/internal/base/objects/objectstest"
	"quorate/internal/base/objects/s3"
	"quorate/internal/base/objects/s3/s3test"
)

func open(t *testing.T, endpoint, location string, key s3.Key) objects.Store {
	server, serverErr := s3.NewServer(endpoint, "", s3.Fixed(key))
	at, err := s3.ParseLocation(location)
	if err := errors.Join(serverErr, err); err != nil {
		t.Fatal(err)
	}
	return server.Store(at, "group/1")
}

func TestS3IsAStore(t *testing.T) {
	endpoint, location := s3test.Place(t)
	objectstest.Check(t, open(t, endpoint, location, s3test.Key), 1100) // one call lists or deletes 1,000
}

func TestS3RefusalsAreNotTakenForMissingObjects(t *testing.T) {
	endpoint, location := s3test.Place(t)
	for name, s := range map[string]objects.Store{
		"a wrong secret": open(t, endpoint, location, s3.Key{ID: s3test.Key.ID, Secret: "wrong"}),
		"a wrong bucket": open(t, endpoint, "s3://no-such-bucket", s3test.Key),
	} {
		if _, err := s.Get(t.Context(), "a/1"); err == nil || errors.Is(err, objects.ErrMissing) {
			t.Errorf("%s gives %v", name, err)
		}
	}
}

func TestBadPlacesAreRefused(t *testing.T) {
	for _, endpoint := range []string{"", "127.0.0.1:1", "ftp://127.0.0.1", "http://", "http://127.0.0.1/bucket", "http://id:secret@127.0.0.1"} {
		if _, err := s3.NewServer(endpoint, "", s3.Fixed(s3test.Key)); err == nil {
			t.Errorf("the endpoint %q was taken", endpoint)
		}
	}
	for _, location := range []string{"s3://", "s3:///prefix", "s3://a", "s3://id:secret@bucket"} {
		if _, err := s3.ParseLocation(location); err == nil {
			t.Errorf("the location %q was taken", location)
		}
	}
}

func TestADeleteHasNoSecondTry(t *testing.T) {
	var tries atomic.Int32
	fake := s3test.NewFake(t, func(w http.ResponseWriter, r *http.Request) bool {
		if !r.URL.Query().Has("delete") {
			return false
		}
		tries.Add(1)
		return s3test.Refuse(w, http.StatusGatewayTimeout, "GatewayTimeout")
	})
	if err := open(t, fake.URL, "s3://bucket", s3test.Key).Delete(t.Context(), "a/1"); err == nil || tries.Load() != 1 {
		t.Errorf("%d tries give %v", tries.Load(), err)
	}
}
