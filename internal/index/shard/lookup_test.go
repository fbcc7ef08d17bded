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

func TestALookupFindsNoContentForAnOversizedFile(t *testing.T) {
	w := newWorld(t, 1)
	w.push(1, map[string]string{"dump.sql": oversized, "empty": ""})
	standIn := blob.Oversized([]byte("dump.sql"))
	req := &wire.LookupRequest{Epoch: w.epoch(), Wants: []*wire.Want{{Blob: standIn[:]}, {Blob: blob.Empty[:]}}}
	found, err := w.shards[0].Lookup(t.Context(), req, new(scan.TextReader))
	require.NoError(t, err)
	require.Len(t, found, 1)
	require.Equal(t, blob.Empty[:], found[0].Blob)
}

// Earlier releases accepted such a push, and it may still be waiting in the log.
func TestAnOversizedFileThatWasMovedByItsIDStaysOversized(t *testing.T) {
	w := newWorld(t, 1)
	w.push(1, map[string]string{"dump.sql": oversized})
	standIn := blob.Oversized([]byte("dump.sql"))
	moved := w.newPush(1, map[string]string{"dump.sql": deleted})
	moved.ops = append(moved.ops, &wire.Op{Blob: standIn[:], Path: []byte("old/dump.sql")})
	unsearched := func(p *testPush) uint32 {
		w.stage(p, p.ops)
		w.apply(&wire.Update{Accepted: []*wire.Push{p.Push}, Published: []uint64{p.Seq}})
		return w.search(&wire.SearchRequest{View: w.now("content:insert"), CountOversized: true}, admin).Oversized[0]
	}
	require.EqualValues(t, 1, unsearched(moved))

	removed := w.newPush(1, nil)
	removed.ops = []*wire.Op{{Blob: standIn[:], Path: []byte("old/dump.sql"), Remove: true}}
	require.Zero(t, unsearched(removed))
}
