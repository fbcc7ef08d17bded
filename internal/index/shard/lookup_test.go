package shard

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/index/scan"
	"github.com/spur-search/spur/internal/wire"
)

func TestReadingATextWaitsForItsTurn(t *testing.T) {
	w := newWorld(t, 1)
	for _, text := range []string{strings.Repeat("many lines\n", 100_000), strings.Repeat("one line, ", 100_000) + "\n"} {
		w.push(1, map[string]string{"f": text})
		id, err := blob.Hash([]byte(text))
		require.NoError(t, err)
		req := &wire.LookupRequest{Epoch: w.epoch(), Text: true, Wants: []*wire.Want{{Blob: id[:]}}}

		stopped := errors.New("the turn never came")
		_, err = w.shards[0].Lookup(t.Context(), req, &scan.TextReader{Yield: func(time.Duration) error { return stopped }})
		require.ErrorIs(t, err, stopped)

		var told time.Duration
		reader := &scan.TextReader{Yield: func(worked time.Duration) error {
			told = worked
			return nil
		}}
		found, err := w.shards[0].Lookup(t.Context(), req, reader)
		require.NoError(t, err)
		require.True(t, text == string(found[0].Text))
		require.EqualValues(t, len(text), reader.Work.ShownBytes)
		require.Positive(t, told)
	}
}
