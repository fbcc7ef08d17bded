//go:build linux && stress

package faults

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker"
	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

// judgesSnapshotsByToday reads at a snapshot for whoever can read the repository now.
func judgesSnapshotsByToday(admin *contract.Client) bug {
	return func(e exchange) ([]byte, error) {
		if e.method == http.MethodGet && strings.Contains(e.path, "snapshot=") {
			today := e
			today.path = strings.Replace(e.path, "snapshot=", "unused=", 1)
			if _, err := today.forward(nil); err == nil {
				e.header.Set("Authorization", "Bearer "+admin.Token)
			}
		}
		return e.forward(e.body)
	}
}

// judgesSnapshotsByThen is the other half: whoever was once answered at a snapshot keeps that right.
func judgesSnapshotsByThen(admin *contract.Client) bug {
	var answered sync.Map // by token and URL
	return func(e exchange) ([]byte, error) {
		if e.method != http.MethodGet || !strings.Contains(e.path, "snapshot=") {
			return e.forward(e.body)
		}
		request := e.header.Get("Authorization") + e.path
		if _, before := answered.Load(request); before {
			e.header.Set("Authorization", "Bearer "+admin.Token)
		}
		answer, err := e.forward(e.body)
		if err == nil {
			answered.Store(request, true)
		}
		return answer, err
	}
}

// showsReplacedCommits tells a reader who is held back which commit the others see. Its pushes don't
// wait, so that writers get to their grants while indexing is behind.
func showsReplacedCommits(admin *contract.Client) bug {
	return func(e exchange) ([]byte, error) {
		e.path = strings.TrimSuffix(e.path, "?wait=true")
		return e.withPage(func(page *contract.Page) {
			for _, behind := range page.Lag.Behind {
				if repo, err := admin.Repo(e.caller, behind.Repo, page.Snapshot); err == nil && page.Commits != nil {
					page.Commits[behind.Repo] = repo.Indexed
				}
			}
		})
	}
}

// hidesYoungLag reports only what is over 10 seconds old, so a new reader gets a silent zero.
func hidesYoungLag(e exchange) ([]byte, error) {
	e.path = strings.TrimSuffix(e.path, "?wait=true")
	return e.withPage(func(page *contract.Page) {
		page.Lag.Behind = slices.DeleteFunc(page.Lag.Behind, func(behind contract.Behind) bool { return behind.Seconds < 10 })
		page.Lag.Repos = len(page.Lag.Behind)
	})
}

func ignoresIfMatch(e exchange) ([]byte, error) {
	e.header.Del("If-Match")
	return e.forward(e.body)
}

func isLong(name string) bool { return strings.Count(name, "/") > 1 }

// withoutLongNames drops the results that such a repository holds, and returns its names.
func withoutLongNames(page *contract.Page) (names []string) {
	page.Results = slices.DeleteFunc(page.Results, func(result contract.Result) bool {
		name := result.Locations[0].Repo
		if isLong(name) && !slices.Contains(names, name) {
			names = append(names, name)
		}
		return isLong(name)
	})
	return names
}

func missesLongNames(e exchange) ([]byte, error) {
	return e.withPage(func(page *contract.Page) { withoutLongNames(page) })
}

// blamesDamage withholds some repositories as the API says, though nothing was lost.
func blamesDamage(e exchange) ([]byte, error) {
	return e.withPage(func(page *contract.Page) {
		page.Damaged = withoutLongNames(page)
		if len(page.Damaged) > 0 {
			page.Partial, page.Reasons = true, append(page.Reasons, contract.ReasonDamaged)
		}
	})
}

func ranksBackwards(e exchange) ([]byte, error) {
	return e.withPage(func(page *contract.Page) { slices.Reverse(page.Results) })
}

// symbolIsText answers symbol: as a search of the content.
func symbolIsText(e exchange) ([]byte, error) {
	if e.path != "/api/v1/search" {
		return e.forward(e.body)
	}
	return e.forward(bytes.ReplaceAll(e.body, []byte("symbol:"), []byte("content:")))
}

// anyTokenPushes makes every push as the admin.
func anyTokenPushes(admin *contract.Client) bug {
	return func(e exchange) ([]byte, error) {
		if strings.HasPrefix(e.path, "/api/v1/push") {
			e.header.Set("Authorization", "Bearer "+admin.Token)
		}
		return e.forward(e.body)
	}
}

// countsForTheAdmin counts what the caller can't read too.
func countsForTheAdmin(admin *contract.Client) bug {
	return func(e exchange) ([]byte, error) {
		if e.path == "/api/v1/count" {
			e.header.Set("Authorization", "Bearer "+admin.Token)
		}
		return e.forward(e.body)
	}
}

func TestTheCheckerCatchesPlantedFaultsOfRankCountsAndTokens(t *testing.T) {
	tr := begin(t, 65, minimal(2, 1))
	tr.catches(400, func() {},
		plant("worst file first", ranksBackwards, checker.RuleOrder),
		plant("symbol finds uses", symbolIsText, checker.RuleMatch),
		plant("push token with all rights", anyTokenPushes(tr.admin), checker.RuleToken),
		plant("count of hidden files", countsForTheAdmin(tr.admin), checker.RuleAccess))
}

func TestTheCheckerCatchesPlantedLeaks(t *testing.T) {
	tr, delayIndexing := beginStarvable(t, 62)
	tr.catches(200, delayIndexing,
		plant("snapshot from before a grant", judgesSnapshotsByToday(tr.admin), checker.RuleSnapshot),
		plant("snapshot from before a removal", judgesSnapshotsByThen(tr.admin), checker.RuleAccess),
		plant("replaced commit", showsReplacedCommits(tr.admin), checker.RuleReplaced),
		plant("new reader held back in silence", hidesYoungLag, checker.RuleLag),
		plant("ignored If-Match", ignoresIfMatch, checker.RuleVersion),
		plant("long names not found", missesLongNames, checker.RuleComplete),
		plant("damaged with a good copy", blamesDamage, checker.RuleDamaged))
}

// landsLate is a gateway that stalls before some writes, and makes them even if their callers have gone.
func landsLate(method, path string) bug {
	const stall, longStall = 20 * time.Millisecond, 100 * time.Millisecond
	return func(e exchange) ([]byte, error) {
		if e.method == method && strings.HasPrefix(e.path, path) {
			select {
			case <-time.After(stall):
			case <-e.caller.Done():
				time.Sleep(longStall)
			}
			e.caller = context.WithoutCancel(e.caller)
		}
		return e.forward(e.body)
	}
}

// landsAfterTheNext is landsLate for writes that break a promise only by landing in a short moment. One whose
// caller has gone is made just after the next write that it would undo, however long that takes to come.
// late and next each name what a request is about, or give "" for a request of another kind.
func landsAfterTheNext(late, next func(exchange) string) bug {
	const stall = 20 * time.Millisecond
	var held sync.Map // by what they are about
	return func(e exchange) ([]byte, error) {
		if subject := late(e); subject != "" {
			select {
			case <-time.After(stall):
			case <-e.caller.Done():
				e.caller, e.etag = context.WithoutCancel(e.caller), new(string)
				held.Store(subject, e)
				return nil, context.Canceled
			}
		}
		answer, err := e.forward(e.body)
		if err != nil {
			return answer, err
		}
		if value, ok := held.LoadAndDelete(next(e)); ok {
			abandoned := value.(exchange)
			_, _ = abandoned.forward(abandoned.body) // Nobody waits for its answer.
		}
		return answer, nil
	}
}

func pushedRepo(e exchange) string {
	push, _ := e.push()
	return push.Repo
}

// tokensUser names the user whose token a request makes, or whose tokens it revokes.
func tokensUser(method string) func(exchange) string {
	return func(e exchange) string {
		var request struct{ User string }
		if e.method != method || e.path != "/api/v1/tokens" || json.Unmarshal(e.body, &request) != nil {
			return ""
		}
		return request.User
	}
}

func TestTheCheckerCatchesAbandonedWritesThatLandLate(t *testing.T) {
	tr := begin(t, 63, minimal(2, 1))
	tr.catches(400, func() {},
		plant("settings", landsLate(http.MethodPatch, "/api/v1/repos/"), checker.RuleAccess),
		plant("team", landsLate(http.MethodPut, "/api/v1/teams/"), checker.RuleAccess),
		plant("deletion", landsLate(http.MethodDelete, "/api/v1/repos/"), checker.RuleDurable, checker.RuleComplete),
		plant("revocation", landsAfterTheNext(tokensUser(http.MethodDelete), tokensUser(http.MethodPost)), checker.RuleToken),
		plant("push", landsAfterTheNext(pushedRepo, pushedRepo), checker.RuleDurable))
}

// A paused gateway's kernel takes the request and the close, and the caller goes on through the other.
func TestWritesAbandonedAtAGatewayThatKeepsStalling(t *testing.T) {
	shape := minimal(2, 1)
	shape.Members[harness.Gateway] = 2
	tr := begin(t, 64, shape)
	stalling := tr.Members(harness.Gateway)[0]
	for range 80 {
		stalling.Pause()
		time.Sleep(150 * time.Millisecond)
		stalling.Resume()
		time.Sleep(50 * time.Millisecond)
	}
	report := tr.end()
	require.Positive(t, report.Checked["abandoned patch"]+report.Checked["abandoned put"])
	require.Positive(t, report.Checked["abandoned team"])
}
