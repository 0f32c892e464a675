package signer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/store"
)

func TestASyncsWaitForTheProcessorIsNotTheDisks(t *testing.T) {
	folder, err := store.Open(t.TempDir(), store.Options{})
	require.NoError(t, err)
	defer func() { require.NoError(t, folder.Close()) }()
	d := &disk{folder: folder}

	took, err := d.timeSync(func() error { time.Sleep(time.Millisecond); return nil })
	require.NoError(t, err)
	require.Equal(t, time.Nanosecond, took)

	require.NoError(t, folder.Blocks.Append(1, []byte("block")))
	took, err = d.timeSync(folder.Blocks.Sync)
	require.NoError(t, err)
	require.Greater(t, took, time.Nanosecond)
}
