//go:build linux && stress

package faults

import (
	"context"
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker"
	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

// What is lost for good may be withheld, if the answer says so. Nothing else may be left out, mixed or leaked.
func TestAnswersStayRightWhileDataIsLostForGood(t *testing.T) {
	for name, isLost := range map[string]func(path, content string) bool{
		"segments": func(_, content string) bool { return strings.Contains(content, "spurseg\n") },
		"bundles":  func(path, _ string) bool { return strings.Contains(path, ".bundle.") },
	} {
		t.Run(name, func(t *testing.T) {
			tr, unchanged := loseOnlyCopies(t, true, isLost)
			tr.Await("the loss to be logged", func(context.Context) error {
				if tr.status().DamagedRepos == 0 {
					return errors.New("no repository is damaged")
				}
				return nil
			})
			time.Sleep(long) // so that every shard has given up what it lost, and the load has met it
			for _, push := range unchanged {
				tr.push(push)
				tr.finds("repo:"+push.Repo, len(push.Files))
			}
			require.Contains(t, tr.judge().Partial, contract.ReasonDamaged)
		})
	}
}

func TestNothingIsWithheldIfOnlyLocationsAreLost(t *testing.T) {
	tr, unchanged := loseOnlyCopies(t, false, func(_, content string) bool { return strings.HasPrefix(content, "SPURLOC") })
	for _, push := range unchanged {
		tr.finds("repo:"+push.Repo, len(push.Files))
	}
	tr.servesFor(long)
	require.Contains(t, tr.Members(harness.Shard)[0].Log(), "rebuilding a shard's lost locations")
	require.NotContains(t, tr.judge().Partial, contract.ReasonDamaged)
}

// loseOnlyCopies empties the disk of a process whose shards have no twins, and removes some objects of the store.
func loseOnlyCopies(t *testing.T, mayLoseData bool, isLost func(path, content string) bool) (tr *trial, unchanged []contract.Push) {
	store, shape := t.TempDir(), minimal(2, 1)
	shape.StoreFlags = []string{"--store", store}
	tr = begin(t, 70, shape, func(config *checker.Config) { config.MayLoseData = mayLoseData })
	// The load soon replaces its own files. These two stay as they are.
	early, late := spread("early/r", "early", 100), spread("late/r", "late", 100)
	tr.push(early)
	pushed := tr.fullStatus().Log.Head
	time.Sleep(long)
	tr.awaitFloorPast(pushed) // so that no replay of the log can stand in

	victim := tr.Members(harness.Shard)[0]
	victim.Kill()
	// These pushes have no copy but their bundles.
	tr.push(late)
	tr.works()
	gateway := tr.Members(harness.Gateway)[0]
	gateway.Kill() // It keeps the newest bundles in memory.
	require.NoError(t, os.RemoveAll(victim.Dir))
	for path := range harness.Files(store) {
		if content, err := os.ReadFile(path); err == nil && isLost(path, string(content)) {
			_ = os.Remove(path) // It may have been collected meanwhile.
		}
	}
	tr.StartAll()
	return tr, []contract.Push{early, late}
}
