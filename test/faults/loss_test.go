//go:build linux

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
		"segments":  func(_, content string) bool { return strings.Contains(content, "spurseg\n") },
		"locations": func(_, content string) bool { return strings.HasPrefix(content, "SPURLOC") },
		"bundles":   func(path, _ string) bool { return strings.Contains(path, ".bundle.") },
	} {
		t.Run(name, func(t *testing.T) {
			store, shape := t.TempDir(), minimal(2, 1)
			shape.StoreFlags = []string{"--store", store}
			tr := begin(t, 70, shape, func(config *checker.Config) { config.MayLoseData = true })
			// The load soon replaces its own files. These two stay damaged until they are pushed again.
			early, late := spread("early/r", "early", 100), spread("late/r", "late", 100)
			tr.push(early)
			time.Sleep(long) // so that the first bundles are collected, and can't stand in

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
			tr.Await("the loss to be logged", func(context.Context) error {
				if tr.status().DamagedRepos == 0 {
					return errors.New("no repository is damaged")
				}
				return nil
			})
			time.Sleep(long) // so that every shard has given up what it lost, and the load has met it
			for _, push := range []contract.Push{early, late} {
				tr.push(push)
				tr.finds("repo:"+push.Repo, len(push.Files))
			}
			require.Contains(t, tr.judge().Partial, contract.ReasonDamaged)
		})
	}
}
