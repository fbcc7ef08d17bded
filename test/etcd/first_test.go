//go:build stress

package etcd_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"
)

// The first two names found the cluster, and the third joins it. Each step is a change of the victim's folder.
func TestAKillAtAnyStepOfTheFirstStartIsSurvived(t *testing.T) {
	t.Parallel()
	for _, kill := range []struct {
		name   string
		victim int
		all    bool
	}{{"a founder", 0, false}, {"the joiner", 2, false}, {"all during the founding", 1, true}, {"all during the joining", 2, true}} {
		t.Run(kill.name, func(t *testing.T) {
			t.Parallel()
			for step, more := 1, true; more && !t.Failed(); step++ {
				t.Run(fmt.Sprint(step), func(t *testing.T) { more = killFirstStart(t, kill.victim, kill.all, step) })
			}
		})
	}
}

// killFirstStart reports false if the start has fewer steps.
func killFirstStart(t *testing.T, index int, all bool, step int) bool {
	c := newTrio(t)
	for _, m := range c.members {
		m.spawn()
	}
	victim := c.members[index]
	serves := func() bool { return strings.Contains(victim.Output(), "msg=serving") }
	folder := victim.RunSteps(step, serves, filepath.Join(victim.dir, "member"))
	if folder == "" {
		return false
	}
	t.Logf("killed with:\n%s", folder)
	killed := []*member{victim}
	if all {
		killed = c.members
	}
	for _, m := range killed {
		m.Crash()
	}
	for _, m := range killed {
		m.spawn()
	}
	c.await(c.members...)
	c.write(2)
	c.requireNothingLost()
	return true
}

// This step is so short that a kill rarely meets it in both.
func TestFoundersThatWereKilledBeforeTheirFirstEntriesStart(t *testing.T) {
	t.Parallel()
	c := newTrio(t)
	for _, m := range c.members[:2] {
		require.NoError(t, os.MkdirAll(datadir.ToMemberDir(m.dir), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(m.dir, "starting"), nil, 0o600))
		empty, err := wal.Create(zap.NewNop(), datadir.ToWALDir(m.dir), nil)
		require.NoError(t, err)
		require.NoError(t, empty.Close())
	}
	c.start(c.members...)
	c.write(2)
	c.requireNothingLost()
}
