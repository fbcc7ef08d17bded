package shard

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/blob"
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
