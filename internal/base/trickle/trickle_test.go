package trickle

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStepsCoverTheBytesAndEndWithTheirContext(t *testing.T) {
	data := make([]byte, 3*step+5)
	_, _ = rand.Read(data)
	ctx, cancel := context.WithCancel(With(t.Context()))
	copied := make([]byte, len(data))
	copyStep := func(offset int, piece []byte) error {
		require.LessOrEqual(t, copy(copied[offset:], piece), step)
		return nil
	}
	require.NoError(t, Each(ctx, data, copyStep))
	require.Equal(t, data, copied)
	read, err := io.ReadAll(Reader(ctx, bytes.NewReader(data)))
	require.NoError(t, err)
	require.Equal(t, data, read)

	cancel()
	require.ErrorIs(t, Each(ctx, data, copyStep), context.Canceled)
	read, err = io.ReadAll(Reader(ctx, bytes.NewReader(data)))
	require.ErrorIs(t, err, context.Canceled)
	require.Len(t, read, step)
}
