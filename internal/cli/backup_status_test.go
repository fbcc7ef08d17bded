package cli

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
)

func TestTheStatusSaysHowFarAFollowerIsBehind(t *testing.T) {
	s := &api.Status{LastBackup: time.Now().Add(-2 * time.Hour), BackupFollower: &api.BackupFollower{LagSeconds: 9}}
	require.Equal(t, "following, 9 s behind", describeBackup(s))
	s.BackupFollower = &api.BackupFollower{LagSeconds: 7200, Behind: true}
	require.Contains(t, describeBackup(s), "falling behind: the follower lacks 2h0m0s of writes")
}
