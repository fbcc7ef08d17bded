package tree

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/release"
	"github.com/spur-search/spur/internal/store/frame"
)

// FuzzDecode seals its input, so that the parsers behind the checksums are reached.
func FuzzDecode(f *testing.F) {
	var e encoder
	e.add(Entry{Path: []byte("a/b"), Oversized: true})
	e.add(Entry{Path: []byte("a/c"), Deleted: true})
	run := e.finish()
	end := run.blocks[0].end
	f.Add(run.data[:end-4], end)
	f.Add(run.data[end:len(run.data)-4], end)
	f.Fuzz(func(t *testing.T, body []byte, size int) {
		data := frame.Seal(slices.Clone(body), 0)
		if entries, err := decodeBlock(data, 0); err != nil {
			require.ErrorIs(t, err, frame.ErrDamaged)
		} else {
			require.NotEmpty(t, entries)
		}
		if blocks, err := decodeIndex(data, size, 0); err != nil {
			require.True(t, errors.Is(err, frame.ErrDamaged) || errors.Is(err, release.ErrTooNew), err)
		} else if len(blocks) > 0 {
			require.Equal(t, size, blocks[len(blocks)-1].end)
		}
	})
}

func TestALaterVersionIsNotDamage(t *testing.T) {
	later := []byte(magic + "anything")
	later[len(magic)-1]++
	_, err := decodeIndex(frame.Seal(later, 0), 0, 0)
	require.ErrorIs(t, err, release.ErrTooNew)
	require.NotErrorIs(t, err, frame.ErrDamaged)
}
