package shard

import (
	"encoding/hex"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/index/disk"
)

// rescueInto adds a segment with some texts to a donor folder, and returns their ids.
func rescueInto(t *testing.T, folder string, texts ...string) (ids []blob.ID) {
	w, files := newWorld(t, 1), map[string]string{}
	for _, text := range texts {
		id, _ := blob.Hash([]byte(text))
		ids, files[id.String()] = append(ids, id), text
	}
	w.push(1, files)
	require.NoError(t, RescueAll(w.checkpoint(w.shards[0]), folder))
	return ids
}

func trim(t *testing.T, folder string, mayRemove func() bool, needed ...blob.ID) {
	donor := OpenDonor(folder)
	defer donor.Close()
	for _, id := range needed {
		donor.Need(id)
	}
	require.NoError(t, donor.Trim(t.Context(), mayRemove))
}

func inDonor(t *testing.T, folder string, ids []blob.ID) []blob.ID {
	found, err := FindInDonors(t.Context(), []string{folder}, ids)
	require.NoError(t, err)
	return found
}

func always() bool { return true }

func TestADonorIsTrimmedToWhatIsNeeded(t *testing.T) {
	folder := filepath.Join(t.TempDir(), "rescued")
	ids := rescueInto(t, folder, "alpha\n", "\x00beta", "deleted\n")
	needed := ids[:2]
	for range 2 {
		trim(t, folder, func() bool { return false }, needed...)
		require.ElementsMatch(t, ids, inDonor(t, folder, ids))
		require.Len(t, segmentFiles([]string{folder}), 2, "what is needed is copied once")
	}

	var later []blob.ID
	trim(t, folder, func() bool {
		later = rescueInto(t, folder, "gamma\n")
		return true
	}, needed...)
	require.ElementsMatch(t, needed, inDonor(t, folder, ids))
	require.Equal(t, later, inDonor(t, folder, later))

	trim(t, folder, always)
	require.NoDirExists(t, folder)
}

func TestTrimmingRemovesNoNeededContentThatItCannotRead(t *testing.T) {
	folder := t.TempDir()
	ids := rescueInto(t, folder, "alpha\n", "deleted\n")
	path := segmentFiles([]string{folder})[0].Name
	good, err := os.ReadFile(path)
	require.NoError(t, err)

	donor := OpenDonor(folder)
	defer donor.Close()
	donor.Need(ids[0])
	require.NoError(t, os.Truncate(path, 0))
	require.NoError(t, donor.Trim(t.Context(), always))
	trim(t, folder, always, ids[0])
	require.FileExists(t, path)

	require.NoError(t, os.WriteFile(path, good, 0o600))
	require.Equal(t, ids[:1], inDonor(t, folder, ids[:1]))
}

// spoilText changes a bit of a segment, so that it opens and no longer gives a blob.
func spoilText(t *testing.T, folder string, id blob.ID) {
	path := segmentFiles([]string{folder})[0].Name
	good, err := os.ReadFile(path)
	require.NoError(t, err)
	for at := 0; at < len(good); at += disk.PageSize {
		bad := slices.Clone(good)
		bad[at] ^= 1
		require.NoError(t, os.WriteFile(path, bad, 0o600))
		opened := openSegments(folder)
		lists := opened.has(id)
		opened.release()
		if lists && len(inDonor(t, folder, []blob.ID{id})) == 0 {
			return
		}
	}
	require.Fail(t, "no page has only text")
}

func TestABadCopyDoesNotStandForAGoodOne(t *testing.T) {
	noise := make([]byte, 8*disk.PageSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise) // It never fails.
	text := hex.EncodeToString(noise)
	for name, useGoodCopy := range map[string]func(good, folder string, needed blob.ID){
		"in a trim": func(good, folder string, needed blob.ID) {
			require.NoError(t, RescueAll(good, folder))
			trim(t, folder, always, needed)
		},
		"in a rescue": func(good, folder string, _ blob.ID) {
			_, err := Rescue(t.Context(), good, t.TempDir(), folder)
			require.NoError(t, err)
		},
	} {
		folder, good := t.TempDir(), t.TempDir()
		needed := rescueInto(t, folder, text)
		spoilText(t, folder, needed[0])
		rescueInto(t, good, text, "deleted\n")
		useGoodCopy(good, folder, needed[0])
		assert.Equal(t, needed, inDonor(t, folder, needed), name)
	}
}
