package gitpush_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/gitpush"
)

func TestAStandingFlagGoesByWhatTheServerRemembers(t *testing.T) {
	const off, readers, public = api.HistoryOff, api.HistoryReaders, api.HistoryPublic
	for name, c := range map[string]struct {
		flag                 api.History
		wasApplied           bool
		now, applied, chosen api.History
		want                 api.History
	}{
		"a new repository":                          {flag: public, want: public},
		"the admin has closed it":                   {flag: public, applied: public, chosen: off, want: off},
		"it was closed before the flag was applied": {flag: public, chosen: off, want: off},
		"the flag has changed since":                {flag: public, applied: off, chosen: readers, want: readers},
		"the admin has opened it":                   {flag: off, now: readers, applied: off, chosen: readers, want: readers},
		"a restore has undone the flag":             {flag: off, wasApplied: true, now: public, applied: public, want: off},
		"a restore has undone the first flag":       {flag: off, wasApplied: true, now: public, chosen: public, want: off},
		"it was closed in release 0.7":              {flag: public, wasApplied: true, want: off},
	} {
		flag := gitpush.HistoryFlag{Value: c.flag, IsStanding: true, WasApplied: c.wasApplied}
		require.Equal(t, c.want, flag.SettingAfter(&api.Repo{History: c.now, DefaultHistory: &c.applied, ChosenHistory: c.chosen}), name)
	}
}
