package mirror

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
)

func TestAReportIsBoundedAndMakesNothingLookFresher(t *testing.T) {
	const repos = 2*api.MaxSyncList + 1
	var h health
	h.begin("ours", nil, nil, nil)
	second := func(n int) time.Time { return time.Unix(int64(n), 0) }
	for i := range repos {
		h.noteCheck(fmt.Sprint("o/", i), second(i), nil)
		h.noteCheck(fmt.Sprint("o/", i), second(repos), errors.New("down"))
	}
	var added []int
	for {
		_, report := h.next(second(repos), time.Hour)
		if report == nil {
			break
		}
		require.Len(t, report.Failing, api.MaxSyncList)
		require.Equal(t, second(0), report.Failing[0].LastChecked)
		require.Equal(t, second(api.MaxSyncList), report.LastChecked)
		added = append(added, len(report.Add))
		h.noteSent(report)
	}
	require.Equal(t, []int{api.MaxSyncList, api.MaxSyncList, 1}, added)
}
