package gitpush

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestProgressIsPrintedAtOnceAndThenOnlyAsNews(t *testing.T) {
	var log strings.Builder
	var now time.Time
	advance := printProgress(&log, 3, func() time.Time { return now })
	advance(0.1)
	now = now.Add(progressEvery)
	advance(0.25)
	advance(0.5)
	now = now.Add(progressEvery)
	advance(0.251)
	advance(0.75)
	require.Equal(t, "Indexing 3 repositories: 0%\nIndexing 3 repositories: 25%\nIndexing 3 repositories: 75%\n", log.String())
}
