package segment

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/base/release"
	"github.com/spur-search/spur/internal/index/disk"
)

var update = flag.Bool("update", false, "rewrite the stored segments in testdata")

// goldenDocs have two tiers, each flag, an empty text, several blocks, a long line, and both forms of list.
func goldenDocs() []Doc {
	var program strings.Builder
	for i := range 600 {
		fmt.Fprintf(&program, "func Handler%d() error { return nil }\n", i*i)
	}
	return []Doc{
		{Info: Info{Key: Key{0, blob.ID{1}}, Flags: 0, RawSize: 0}, Text: nil},
		{Info: Info{Key: Key{0, blob.ID{2}}, Flags: Lossy, RawSize: 30}, Text: []byte("\u212aelvin \ufffd привет\nno final newline")},
		{Info: Info{Key: Key{7, blob.ID{0, 1}}, Flags: Binary, RawSize: 1234}, Text: nil},
		{Info: Info{Key: Key{7, blob.ID{3}}, Flags: 0, RawSize: 25_000}, Text: []byte(program.String())},
		{Info: Info{Key: Key{7, blob.ID{4}}, Flags: 0, RawSize: 6000}, Text: []byte("short\n" + strings.Repeat("var minified=1;", 400) + "needle\n")},
	}
}

// A failure here means that stored segments would be misread: see docs/formats/segment.md.
func TestStoredSegmentsStillRead(t *testing.T) {
	docs := goldenDocs()
	defineSome(docs)
	for name, fresh := range map[string]*Segment{"small": build(t, docs), "indexed": write(t, docs)} {
		path := "testdata/v6-" + name + ".segment"
		if *update {
			require.NoError(t, os.WriteFile(path, bytesOf(t, fresh), 0o644))
		}
		s, err := Open(disk.Local().Path(path))
		require.NoError(t, err)
		requireDocs(t, s, docs)
		requireCover(t, rand.New(rand.NewPCG(1, 0)), s, docs, 200)
		require.Contains(t, offered(s, literal("KELVIN"), false), uint32(0))
		require.False(t, s.Outdated())
		require.Equal(t, bytesOf(t, fresh), bytesOf(t, s), "the writer's output changed")
		s.Release()
	}
}

// Earlier versions are read only to be indexed again.
func TestSegmentsOfVersions2To5StillRead(t *testing.T) {
	docs := goldenDocs()
	defineSome(docs)
	for _, name := range []string{"v2-small", "v2-indexed", "v3-small", "v3-indexed", "v4-small", "v4-indexed", "v5-small", "v5-indexed"} {
		s, err := Open(disk.Local().Path("testdata/" + name + ".segment"))
		require.NoError(t, err)
		require.True(t, s.Outdated())
		requireDocs(t, s, docs)
		s.Release()
	}
}

// The first small segments had no rows, and a filter on every block.
func TestSegmentsOfVersion1StillRead(t *testing.T) {
	docs := goldenDocs()
	for _, name := range []string{"small", "small-filters", "indexed"} {
		s, err := Open(disk.Local().Path("testdata/v1-" + name + ".segment"))
		require.NoError(t, err)
		require.True(t, s.Outdated())
		requireDocs(t, s, docs)
		_, err = copyAll(s, docs)
		require.ErrorContains(t, err, "indexed again")
		s.Release()
	}
}

// The stored segments use only a little of each table.
func TestBuiltInTablesAreThoseOfVersion1(t *testing.T) {
	for path, want := range map[string]string{
		"codec/dictionary.bin": "2f3eaad8fa8b2295",
		"grams/frequent.bin":   "12e0bb78f8ecc240",
	} {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, want, fmt.Sprintf("%x", sha256.Sum256(data))[:16], path)
	}
}

func TestALaterVersionIsNotDamage(t *testing.T) {
	data := slices.Clone(bytesOf(t, build(t, goldenDocs())))
	footer := data[len(data)-footerSize:]
	le.PutUint32(footer[len(magic):], version+1)
	le.PutUint32(footer[footerSize-4:], disk.Checksum(footer[:footerSize-4]))
	path := filepath.Join(t.TempDir(), "later.seg")
	require.NoError(t, os.WriteFile(path, data, 0o600))
	_, err := Open(disk.Local().Path(path))
	require.ErrorIs(t, err, release.ErrTooNew)
	require.NotErrorIs(t, err, ErrDamaged)
}
