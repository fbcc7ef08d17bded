package ingest

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/panics"
)

func TestAPanicInReadingALargePushFailsOnlyThatPush(t *testing.T) {
	c := newCluster(t)
	lines := bulk("a", 100, 100_000)
	begun := io.LimitReader(body(full("c1"), lines...), 8*chunkBytes)
	broken := readerFunc(func([]byte) (int, error) { panic("a bug in a decoder") })
	_, err := c.Push(t.Context(), Sender{}, io.MultiReader(begun, broken), "", false)
	require.ErrorContains(t, err, panics.ErrCaught.Error())
	c.must(full("c1"), lines...)
}
