//go:build linux && stress

package faults

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

// noise returns text that doesn't compress, so that its size shows wherever it is kept.
func noise(random *rand.Rand, size int) string {
	text := make([]byte, size)
	for i := range text {
		text[i] = byte('!' + random.IntN(94))
		if i%80 == 79 {
			text[i] = '\n'
		}
	}
	return string(text)
}

// kept returns all that the object store and the rebuildable disks hold, by where it is.
func (tr *trial) kept() map[string][]byte {
	all := tr.Store.Objects(tr)
	for _, m := range tr.Members(harness.Catalog, harness.Shard) {
		for path := range harness.Files(m.Dir) {
			all[path], _ = os.ReadFile(path) // it may be gone by now
		}
	}
	return all
}

const (
	churnRounds, churnFiles, churnFileSize = 60, 32, 16 << 10
	churned                                = churnRounds * churnFiles * churnFileSize
)

// churn replaces all of one repository's files, again and again.
func (tr *trial) churn() {
	random := rand.New(rand.NewPCG(40, 0))
	for round := range churnRounds {
		push := contract.Push{Repo: "churn/r", Commit: fmt.Sprint(round), Full: true, Wait: true}
		for i := range churnFiles {
			push.Files = append(push.Files, contract.File{Path: fmt.Sprint(i), Content: noise(random, churnFileSize)})
		}
		tr.push(push)
	}
}

func within(limit int64, sizes map[string]int64) error {
	for place, size := range sizes {
		if size > limit {
			return fmt.Errorf("%s holds %d bytes, after %d were written and %d are live", place, size, churned, churned/churnRounds)
		}
	}
	return nil
}

// With no other load, what the cluster rightly keeps doesn't grow while the test waits. So every object counts.
func TestTheWholeStoreShrinksAfterChurn(t *testing.T) {
	t.Parallel()
	tr := &trial{T: t, Fleet: harness.NewFleet(t, minimal(2, 1))}
	tr.admin = tr.Members(harness.Gateway)[0].Admin
	tr.churn()
	tr.Await("the object store to shrink", func(context.Context) error {
		var size int64
		for _, object := range tr.Store.Objects(t) {
			size += int64(len(object))
		}
		return within(churned/4, map[string]int64{"the object store": size})
	})
	tr.finds("repo:churn/r", churnFiles)
}

func TestStoresStayBoundedUnderChurn(t *testing.T) {
	tr := begin(t, 40, minimal(2, 1))
	tr.churn()
	// The checker's load is still running, so the stores must shrink while they are in use.
	tr.Await("the churn to leave the disks", func(context.Context) error {
		sizes := map[string]int64{}
		for _, m := range tr.Members(harness.Shard) {
			for _, size := range harness.Files(m.Dir) {
				sizes[m.Name] += size
			}
		}
		return within(churned/4, sizes)
	})
	// Later objects don't count: they copy those disks, or the catalog, which the load keeps growing.
	earlier := tr.Store.Objects(t)
	tr.Await("the churn to leave the object store", func(context.Context) error {
		var size int64
		for name := range tr.Store.Objects(t) {
			size += int64(len(earlier[name]))
		}
		return within(churned/4, map[string]int64{"the object store": size})
	})
	tr.Await("etcd's log and history to be trimmed", func(ctx context.Context) error {
		etcd := tr.Members(harness.Etcd)[0]
		revision, err := etcd.Metric(ctx, "etcd_debugging_mvcc_current_revision")
		compacted, _ := etcd.Metric(ctx, "etcd_debugging_mvcc_compact_revision")
		keys, _ := etcd.Metric(ctx, "etcd_debugging_mvcc_keys_total")
		if err == nil && (keys > revision/2 || compacted < revision/2) {
			err = fmt.Errorf("it has %v keys at revision %v, and is compacted to %v", keys, revision, compacted)
		}
		return err
	})
	tr.end()
}

// The deleted repository is a small part of what its shards hold, and afterwards nothing is written,
// so no merge or checkpoint that is due for another reason will sweep it up.
func TestADeletedRepositoryLeavesTheDisks(t *testing.T) {
	t.Parallel()
	tr, random := &trial{T: t, Fleet: harness.NewFleet(t, minimal(2, 2))}, rand.New(rand.NewPCG(41, 0))
	tr.admin = tr.Members(harness.Gateway)[0].Admin
	large, secret := contract.Push{Repo: "stays/r", Commit: "c", Full: true}, contract.Push{Repo: "goes/r", Commit: "c", Full: true, Wait: true}
	for i := range 400 {
		large.Files = append(large.Files, contract.File{Path: fmt.Sprint(i), Content: noise(random, 8<<10)})
	}
	var traces []string
	for range 24 {
		path, content := fmt.Sprintf("%x", random.Uint64()), noise(random, 60)
		secret.Files, traces = append(secret.Files, contract.File{Path: path, Content: content}), append(traces, path, content[20:40])
	}
	holders := func() (places []string) {
		for place, content := range tr.kept() {
			if slices.ContainsFunc(traces, func(trace string) bool { return bytes.Contains(content, []byte(trace)) }) {
				places = append(places, place)
			}
		}
		return places
	}
	tr.push(large)
	tr.push(secret)
	for _, m := range tr.Members(harness.Shard) {
		tr.Await("a trace on "+m.Name+", without which this test shows nothing", func(context.Context) error {
			if places := holders(); !slices.ContainsFunc(places, func(place string) bool { return strings.HasPrefix(place, m.Dir) }) {
				return fmt.Errorf("only %v have one", places)
			}
			return nil
		})
	}

	require.NoError(t, tr.admin.DeleteRepo(t.Context(), secret.Repo))
	tr.Await("the deleted files to go", func(context.Context) error {
		if places, blobs := holders(), tr.status().Blobs; len(places) > 0 || blobs != 400 {
			return fmt.Errorf("there are %d blobs, and traces in %v", blobs, places)
		}
		return nil
	})
	tr.finds("repo:stays/r", 400)
}

func TestAnOldSnapshotIsGoneAndNeverWrong(t *testing.T) {
	tr := begin(t, 42, minimal(2, 1))
	tr.push(spread("paged/r", "paged", 40))
	tr.finds("paged", 40)
	search := contract.Search{Query: "paged", Limit: 5, TimeoutMS: longestTimeout}
	first, err := tr.admin.Search(t.Context(), search)
	require.NoError(t, err)
	tr.push(spread("paged/r", "replaced", 40))
	search.Cursor, search.Limit = first.Cursor, 1000
	tr.Await("the cursor to expire", func(ctx context.Context) error {
		page, err := tr.admin.Search(ctx, search)
		if contract.StatusOf(err) == http.StatusGone {
			return nil
		}
		require.NoError(t, err)
		require.True(t, page.Partial || len(page.Results) == 35, "%d results", len(page.Results))
		return errors.New("it still works")
	})
	_, err = tr.admin.Repo(t.Context(), "paged/r", first.Snapshot)
	require.Equal(t, http.StatusGone, contract.StatusOf(err))
	_, err = tr.admin.File(t.Context(), "paged/r", "dir0/f0.go", first.Snapshot)
	require.Equal(t, http.StatusGone, contract.StatusOf(err))
	tr.end()
}
