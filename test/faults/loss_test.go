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
			store, shape := t.TempDir(), lean(2, 1)
			shape.StoreFlags = []string{"--store", store}
			tr := begin(t, 70, shape, func(config *checker.Config) { config.MayLoseData = true })
			time.Sleep(long) // so that the first bundles are collected, and can't stand in

			victim := tr.Members(harness.Shard)[0]
			victim.Kill()
			tr.works() // These pushes have no copy but their bundles.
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
			// Meanwhile the load's full pushes and deletions end the damage, but for repositories that it has left.
			time.Sleep(long)
			require.Contains(t, tr.judge().Partial, contract.ReasonDamaged)
		})
	}
}
