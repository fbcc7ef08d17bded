//go:build linux && stress

package faults

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

func TestANewReplicaIsWarmedOnlyWhileItsTwinServesAndKeepsQueriesOffItsDisk(t *testing.T) {
	shape := paired(2)
	shape.Shards = 1
	tr := begin(t, 94, shape)
	large := contract.Push{Repo: "large/random", Commit: "1", Full: true, Wait: true}
	for i := range 50 {
		var lines strings.Builder
		for range 2000 {
			fmt.Fprintln(&lines, rand.Text())
		}
		large.Files = append(large.Files, contract.File{Path: fmt.Sprint(i, ".txt"), Content: lines.String()})
	}
	tr.push(large)
	pushed := tr.fullStatus().Log.Head
	tr.servesFor(long)
	tr.awaitFloorPast(pushed) // A replica that restores less is too small to be warmed.
	const private = "a_query_that_nobody_else_may_read"
	for i := range 20 {
		tr.finds(fmt.Sprint(private, i), 0)
	}

	const warmed = "warmed a new replica"
	renewed, twin := tr.Members(harness.Shard)[0], tr.Members(harness.Shard)[1]
	stop := tr.staysComplete()
	tr.diskFrom("", t.TempDir()).inject(tr, renewed)()
	tr.AwaitHealthy()
	stop()
	require.Equal(t, 1, strings.Count(renewed.Log(), warmed))

	twin.Pause()
	tr.diskFrom("", t.TempDir()).inject(tr, renewed)()
	tr.servesFor(0)
	require.Equal(t, 1, strings.Count(renewed.Log(), warmed))
	twin.Resume()
	tr.end()

	tr.KillAll()
	require.NoError(t, filepath.WalkDir(tr.Dir(), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() && strings.HasPrefix(path, filepath.Join(tr.Dir(), harness.Shard)) {
			data, _ := os.ReadFile(path)
			require.False(t, bytes.Contains(data, []byte(private)), path)
		}
		return err
	}))
}
