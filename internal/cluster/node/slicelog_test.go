package node

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/store/frame"
	"github.com/spur-search/spur/internal/wire"
)

const testSalt = frame.Salt(7)

func sliceNamed(object string) (wire.SliceKey, []byte) {
	return wire.SliceKey{Object: object, Shard: 3}, testSalt.Seal([]byte("the slice of "+object), 0)
}

func sliceLogAt(t *testing.T, dir string, head uint64) *sliceLog {
	l, err := openSliceLog(dir, head)
	require.NoError(t, err)
	return l
}

func addSlices(t *testing.T, l *sliceLog, acceptedBy uint64, objects ...string) {
	for _, object := range objects {
		key, data := sliceNamed(object)
		require.NoError(t, l.add(key, data, acceptedBy))
	}
}

// logged returns those of some objects whose slices a log gives. Each must be right.
func logged(t *testing.T, l *sliceLog, objects ...string) (found []string) {
	for _, object := range objects {
		key, want := sliceNamed(object)
		if data, ok := l.read(key, testSalt); ok {
			require.Equal(t, want, data)
			found = append(found, object)
		}
	}
	return found
}

func TestASliceStaysUntilASaveHasAllItsPushes(t *testing.T) {
	dir := t.TempDir()
	afterACrash := func() []string { return logged(t, sliceLogAt(t, dir, 0), "a", "b") }
	l := sliceLogAt(t, dir, 0)
	addSlices(t, l, 5, "a")
	l.mustTrim(t, 4)
	addSlices(t, l, 6, "b")
	addSlices(t, l, 8, "a") // Another push of the same bundle.
	require.Equal(t, []string{"a", "b"}, afterACrash())
	l.mustTrim(t, 7)
	require.Equal(t, []string{"a"}, afterACrash())

	l = sliceLogAt(t, dir, 9)
	l.mustTrim(t, 8)
	l.mustTrim(t, 9, &wire.Push{Bundles: []*wire.BundleRef{{Object: "a"}}})
	require.Equal(t, []string{"a"}, afterACrash())
	l.mustTrim(t, 9)
	left, err := os.ReadDir(dir)
	require.NoError(t, err)
	require.Empty(t, left)
}

func (l *sliceLog) mustTrim(t *testing.T, epoch uint64, pending ...*wire.Push) {
	require.NoError(t, l.trim(epoch, pending))
	require.NoError(t, l.sync())
}

func TestTheSliceLogKnowsThatABundleHadNothingForItsShard(t *testing.T) {
	dir, key := t.TempDir(), wire.SliceKey{Object: "a"}
	require.NoError(t, sliceLogAt(t, dir, 0).add(key, nil, 1))
	data, found := sliceLogAt(t, dir, 1).read(key, testSalt)
	require.True(t, found)
	require.Empty(t, data)
}

func TestATornOrSpoiltSliceIsLeftToTheStoreAndLoggedAgain(t *testing.T) {
	first := sliceLogAt(t, t.TempDir(), 0)
	addSlices(t, first, 1, "a", "b")
	path := first.open.path
	whole, err := os.ReadFile(path)
	require.NoError(t, err)
	for at := range whole {
		flipped := slices.Clone(whole)
		flipped[at] ^= 0x40
		for _, spoilt := range [][]byte{whole[:at], flipped} {
			require.NoError(t, os.WriteFile(path, spoilt, 0o600))
			l := sliceLogAt(t, first.dir, 1)
			found := logged(t, l, "a", "b")
			require.Less(t, len(found), 2)
			require.Equal(t, at >= len(whole)/2, slices.Contains(found, "a"))
			addSlices(t, l, 1, "a", "b")
			require.Len(t, logged(t, sliceLogAt(t, first.dir, 1), "a", "b"), 2)
			l.mustTrim(t, 1)
		}
	}
}

func TestTheLastReleaseTakesTheSliceLogForALeftover(t *testing.T) {
	const leftoverInFed33ff0 = `^\.?(manifest-[0-9a-f]{16}-|[a-z2-7]{16}\.(seg|loc|paths|long))`
	require.Regexp(t, leftoverInFed33ff0, fmt.Sprintf(sliceFileName, 1))
}
