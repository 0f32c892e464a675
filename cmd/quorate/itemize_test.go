package main

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"quorate/client"
	"quorate/internal/identity/charter/chartertest"
)

func TestWithdrawSaysThatItLacksTheFigures(t *testing.T) {
	down := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusBadGateway) }))
	defer down.Close()
	g := chartertest.New(5, 7)
	c, err := client.New(client.Config{Charter: g.Charter, Key: g.Requester, URLs: slices.Repeat([]string{down.URL}, 7)})
	stderr, fileErr := os.Create(filepath.Join(t.TempDir(), "stderr"))
	if err := errors.Join(err, fileErr); err != nil {
		t.Fatal(err)
	}
	defer c.Close()

	os.Stderr, stderr = stderr, os.Stderr
	s := session{Client: c, clientFlags: &clientFlags{timeout: 50 * time.Millisecond}}
	s.itemize(t.Context(), []client.Result{{ID: "a", Number: 1, Status: client.Confirmed}}, func() {})
	os.Stderr, stderr = stderr, os.Stderr
	if said, err := os.ReadFile(stderr.Name()); errors.Join(err, stderr.Close()) != nil || !strings.Contains(string(said), "fees and times are missing") {
		t.Errorf("it said %q (%v)", said, err)
	}
}
