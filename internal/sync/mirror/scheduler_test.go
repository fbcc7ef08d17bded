package mirror

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
)

// A pass renames a repository in one job, and pushes it in the next.
func TestAFinishedJobDoesNotMakeTheNextOneBePassedOver(t *testing.T) {
	const jobs = 200_000
	s := newScheduler(t.Context(), 1, func(_ job, err error) { t.Error(err) })
	defer s.close()
	ran := 0
	j := job{record: &record{}, do: func(context.Context) error {
		ran++
		return nil
	}}
	for range jobs {
		s.finish([]job{j})
	}
	require.Equal(t, jobs, ran)
}
