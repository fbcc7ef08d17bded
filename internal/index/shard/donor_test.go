package shard

import (
	"encoding/hex"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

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

func inDonor(t *testing.T, folder string, ids []blob.ID) []blob.ID {
	found, err := FindInDonors(t.Context(), []string{folder}, ids)
	require.NoError(t, err)
	return found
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
	folder, good := t.TempDir(), t.TempDir()
	needed := rescueInto(t, folder, text)
	spoilText(t, folder, needed[0])
	rescueInto(t, good, text, "deleted\n")
	_, err := Rescue(t.Context(), good, t.TempDir(), folder)
	require.NoError(t, err)
	require.Equal(t, needed, inDonor(t, folder, needed))
}
