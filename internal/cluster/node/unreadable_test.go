package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/wire"
)

func TestAPushIsReportedUnreadableOnlyAfterFailingLongBesideAStoreThatWorks(t *testing.T) {
	for name, test := range map[string]struct {
		failure  error
		patience time.Duration
	}{
		"absent":  {errUnreadable, 10 * time.Second},
		"failing": {errOnlyUnread, 30 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			h := newTestHost(t)
			r := replicaOf(t, h, openWith(t, h, "needle\n"), 0)
			o := &obstacle{pushes: []*staging{{push: &wire.Push{Seq: 2}}}}
			r.obstacles.noteRead(o, "bundle", test.failure)
			now := o.since
			reportedAfter := func(passed time.Duration, storeWorks bool) bool {
				now = now.Add(passed)
				r.obstacles.confirm(r.obstacles.list(), storeWorks, now)
				return len(r.report().Unreadable) > 0
			}

			require.False(t, reportedAfter(test.patience-time.Second, true))
			require.False(t, reportedAfter(time.Hour, false))
			require.False(t, reportedAfter(test.patience-time.Second, true), "an outage starts the time again")
			require.True(t, reportedAfter(time.Second, true))
			r.obstacles.noteRead(o, "bundle", nil)
			require.False(t, reportedAfter(time.Second, true))
		})
	}
}
