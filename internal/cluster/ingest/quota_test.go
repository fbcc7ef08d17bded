package ingest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/index/room"
)

func TestAQuotaCountsARightGuessAsItDoesAWrongOne(t *testing.T) {
	deleted := func(path string) api.PushLine { return api.PushLine{Path: path, Delete: true} }
	for name, guessing := range map[string]struct {
		header api.PushHeader
		lines  func(guess string) []api.PushLine
	}{
		"at content": {change("c1", "c2"), func(guess string) []api.PushLine { return []api.PushLine{inline("env", guess)} }},
		"at content, beside a new file": {change("c1", "c2"), func(guess string) []api.PushLine {
			return []api.PushLine{inline("env", guess), inline("new", "text")}
		}},
		"at content, in a full push": {full("c2"), func(guess string) []api.PushLine { return []api.PushLine{inline("env", guess)} }},
		"at a path, with a date": {change("c1", "c2"), func(guess string) []api.PushLine {
			return []api.PushLine{{Path: guess, Date: time.Unix(1e9, 0)}}
		}},
		"at a path": {change("c1", "c2"), func(guess string) []api.PushLine {
			return []api.PushLine{deleted(guess), deleted("env"), inline("new", "text")}
		}},
	} {
		needed := map[string]uint64{}
		for _, guess := range []string{"right", "wrong"} {
			c := newCluster(t)
			c.must(full("c1"), inline("env", "right"), inline("right", "known"))
			result, _ := c.pushWithToken(guessing.header, guessing.lines(guess)...)
			require.Equal(t, "ok", result, name)
			needed[guess] = c.needed
		}
		require.Positive(t, needed["wrong"], name)
		require.Equal(t, needed["wrong"], needed["right"], name)
	}
}

func TestNoQuotaCountsADeletionOrTheAdminsTidying(t *testing.T) {
	c := newCluster(t)
	c.must(full("c1"), inline("a", "1"), inline("b", "2"), inline("c", "3"), inline("d", "4"))
	require.Positive(t, c.needed)
	result, _ := c.pushWithToken(change("c1", "c2"), api.PushLine{Path: "a", Delete: true})
	require.Equal(t, "ok", result)
	require.Zero(t, c.needed)
	c.must(full("c3"), inline("d", "4"), inline(".gitignore", "*"))
	require.Zero(t, c.needed)
}

func TestAQuotaCountsARowForEachFileAndEachNewDate(t *testing.T) {
	c := newCluster(t)
	c.must(full("c1"), inline("a", ""), inline("b", ""))
	require.Greater(t, c.needed, uint64(2*room.RowBytes))
	dates := func(at int64) []api.PushLine {
		return []api.PushLine{{Path: "a", Date: time.Unix(at, 0)}, {Path: "b", Date: time.Unix(at, 0)}}
	}
	c.must(change("c1", "c2"), dates(1e9)...)
	require.Greater(t, c.needed, uint64(2*room.RowBytes))

	for _, lines := range [][]api.PushLine{dates(1.1e9), {inline("c", ""), inline("d", "")}} {
		c = newCluster(t)
		c.must(full("c1"), inline("a", ""), inline("b", ""))
		result, _ := c.pushWithToken(change("c1", "c2"), lines...)
		require.Equal(t, "ok", result)
		require.Greater(t, c.needed, uint64(2*room.RowBytes))
	}
}
