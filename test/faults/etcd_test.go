//go:build linux && stress

package faults

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

// With one member down and another's disk slow, the two that are left elect each other without end.
// Cutting them off from each other is the limit of that: both answer, and neither leads.
func TestSearchesGoOnWhileEtcdCanElectNoLeader(t *testing.T) {
	tr := begin(t, 37, redundant())
	stop := tr.staysComplete()
	secret := tr.newWord()
	require.NoError(t, tr.admin.PutRepo(t.Context(), "closing/r", contract.Settings{Public: true}))
	tr.push(spread("closing/r", secret, 10))
	tr.finds(secret, 10)

	down := tr.Follower(harness.Etcd)
	down.Kill()
	left := slices.DeleteFunc(tr.Members(harness.Etcd), func(m *harness.Member) bool { return m == down })
	require.NoError(t, tr.admin.PutRepo(t.Context(), "closing/r", contract.Settings{}))
	tr.Cut(left[0].Name, left[1].Name)
	tr.Cut(left[1].Name, left[0].Name)
	stopStranger := tr.meanwhile(func(ctx context.Context) error {
		page, err := tr.admin.As("").Search(ctx, contract.Search{Query: secret, TimeoutMS: longestTimeout})
		if err == nil && len(page.Results) > 0 {
			err = fmt.Errorf("a stranger sees %d private files", len(page.Results))
		}
		return err
	})
	// Longer than any search may wait.
	time.Sleep(longestTimeout*time.Millisecond + brief)
	stopStranger()

	tr.Heal()
	tr.servesFor(brief)
	stop()
	down.Start()
	tr.end()
}
