package cli

import (
	"fmt"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/spur-search/spur/api"
)

// describeBackup is for a cluster that has had one.
func describeBackup(s *api.Status) string {
	newest := "from " + humanize.Time(s.LastBackup)
	follower := s.BackupFollower
	switch {
	case follower != nil && follower.Behind:
		return fmt.Sprintf("falling behind: the follower lacks %v of writes, and the newest backup is %s; the log of `spur backup --follow` says why",
			time.Duration(follower.LagSeconds)*time.Second, newest)
	case follower != nil:
		return fmt.Sprintf("following, %d s behind", follower.LagSeconds)
	case s.BackupStale:
		return "stale: the newest is " + newest + "; `spur backup` says why it fails"
	}
	return newest
}
