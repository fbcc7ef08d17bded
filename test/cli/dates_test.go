//go:build integration

package cli_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/internal/sync/pushtest"
	"github.com/spur-search/spur/test/harness"
)

// walk returns the locations of each result, from pages of two.
func (u user) walk(ctx context.Context, query string) (results [][]contract.Location, err error) {
	for search := (contract.Search{Query: query, Limit: 2, MaxLocations: 100, TimeoutMS: 10_000}); ; {
		page, err := u.Admin.Search(ctx, search)
		if err != nil {
			return nil, err
		}
		if page.Has(contract.ReasonMissing) || page.Has(contract.ReasonBudget) {
			return nil, fmt.Errorf("it is partial: %v", page.Reasons)
		}
		for _, result := range page.Results {
			results = append(results, result.Locations)
		}
		search.Cursor = page.Cursor
		if page.Cursor == "" {
			return results, nil
		}
	}
}

// awaitDates waits until a query finds exactly some files, with these dates. They must then come newest first.
func (u user) awaitDates(query string, want map[string]time.Time) {
	u.t.Helper()
	var results [][]contract.Location
	harness.Eventually(u.t, query, func(ctx context.Context) (err error) {
		results, err = u.walk(ctx, query+" sort:updated")
		got := map[string]time.Time{}
		for _, at := range slices.Concat(results...) {
			got[at.Path] = at.Date
		}
		if err == nil && !maps.EqualFunc(got, want, time.Time.Equal) {
			return fmt.Errorf("it gives %v, and not %v", got, want)
		}
		return err
	})
	require.True(u.t, slices.IsSortedFunc(results, func(a, b []contract.Location) int { return b[0].Date.Compare(a[0].Date) }), results)
}

func TestEveryPusherAgreesWithGitsLogOnDates(t *testing.T) {
	t.Parallel()
	for name, start := range everyPusher() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			seed := uint64(len(name)) + uint64(name[0])
			t.Log("seed", seed)
			random := rand.New(rand.NewPCG(seed, 1))
			repo := pushtest.NewRandomHistory(pushtest.Init(t, filepath.Join(t.TempDir(), "acme/api")), seed)
			for range 4 {
				repo.Step()
			}
			u, catchUp := start(t, repo.Dir)
			for step := range 16 {
				repo.Step()
				repo.Git("tag", "--force", "v1", "main")
				if step%5 == 4 {
					repo.Prune()
				}
				catchUp()
				want := repo.Dates("main")
				u.awaitDates("needle", want)
				u.awaitDates("needle ref:v1", want)

				bound := slices.SortedFunc(maps.Values(want), time.Time.Compare)[random.IntN(len(want))]
				older := maps.Clone(want)
				maps.DeleteFunc(older, func(_ string, date time.Time) bool { return !date.Before(bound) })
				maps.DeleteFunc(want, func(_ string, date time.Time) bool { return date.Before(bound) })
				u.awaitDates("needle before:"+bound.Format(time.RFC3339), older)
				u.awaitDates("after:"+bound.Format(time.RFC3339), want)

				switch step {
				case 5, 9: // Each files every location anew.
					u.must("repo", "set", "acme/api", fmt.Sprint("--stars=", 100*step))
				case 7:
					shard := u.Processes("shard")[0]
					shard.Kill(t)
					u.AwaitRestart(shard)
				}
			}
		})
	}
}

func day(n int) time.Time { return time.Date(2025, time.March, n, 12, 0, 0, 0, time.UTC) }

func TestAnIndexedRepositoryGetsDatesFromItsNextPushOrPass(t *testing.T) {
	t.Parallel()
	for name, start := range everyPusher() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			repo := pushtest.Init(t, filepath.Join(t.TempDir(), "acme/api"))
			repo.At(day(1)).Commit(files{"old": "needle 1\n"})
			edge := repo.At(day(2)).Commit(files{"new": "needle 2\n"})
			repo.Git("tag", "v1")
			// While this file is there, git takes the repository for a shallow clone of one commit.
			repo.Write(files{".git/shallow": edge + "\n"})
			u, catchUp := start(t, repo)
			catchUp()
			undated := map[string]time.Time{"old": {}, "new": {}}
			u.awaitDates("needle ref:v1", undated)
			u.awaitDates("needle", undated)
			harness.Eventually(t, "the hint, which a busy machine may have no time for", func(context.Context) error {
				if said := u.run("search", "needle after:2025-03-01").Stderr; !strings.Contains(said, "have no date") {
					return errors.New(said)
				}
				return nil
			})

			require.NoError(t, os.Remove(repo.Join(".git/shallow")))
			if name == "up" { // It looks at a folder again once that has changed.
				repo.Git("tag", "v2")
			}
			catchUp()
			dated := map[string]time.Time{"old": day(1), "new": day(2)}
			u.awaitDates("needle", dated)
			u.awaitDates("needle ref:v1", dated)
			u.awaitLines("needle after:2025-03-02", "acme/api/new:1:needle 2")
		})
	}
}
