package patch

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKeysHoldTheirRecords(t *testing.T) {
	own, first := Commit{ID: "9f2c", Place: 26}, Commit{ID: "5e01", Place: 3, Side: true}
	for want, record := range map[string]Record{
		"0000001am9f2c/src/a.go":                      {Commit: own, First: own},
		"0000001am9f2c|7|z/src/a.go":                  {Commit: own, First: own, Push: 7, Change: 35},
		"0000001am9f2c|1|||5||-8 -7 3 3/src/a.go":     {Commit: own, First: own, Push: 1, Repeats: 5, Own: LinesOf([][2]int32{{-7, -8}, {3, 3}})},
		"0000001am9f2c|||10|5|00000003s5e01/src/a.go": {Commit: own, First: first, Arrived: 36, Repeats: 5},
	} {
		key := record.Key([]byte("src/a.go"))
		require.Equal(t, want, strings.ReplaceAll(string(key), separator, "|"))
		require.Equal(t, record, RecordOf(key))
		require.Equal(t, own, CommitOf(key))
		require.Equal(t, "src/a.go", string(Path(key)))
		require.True(t, IsMainline(key))

		stub := Stub{record, 1 << 63, 2}
		parsed, ok := StubOf(stub.Key())
		require.True(t, ok)
		require.Equal(t, stub, parsed)
		require.True(t, IsMark(stub.Key()))
	}
	_, isStub := StubOf(own.Mark())
	require.False(t, isStub)
}

func TestTheLongestKeyFitsAndKeepsItsArrival(t *testing.T) {
	own, first := Commit{ID: strings.Repeat("a", MaxCommitBytes)}, Commit{ID: strings.Repeat("b", MaxCommitBytes)}
	key := Record{Commit: own, First: first, Push: 1<<64 - 1, Change: 1<<64 - 1, Arrived: 1 << 63, Repeats: 1<<32 - 1}.Key(make([]byte, MaxPathBytes))
	require.LessOrEqual(t, len(key), maxKeyBytes)
	require.EqualValues(t, uint64(1<<63), RecordOf(key).Arrived)
}

func TestAChangeIsTheSameAtAnyLine(t *testing.T) {
	change := Change([]byte("@@ -1 +1 @@\n-a\n+b\n"))
	require.Equal(t, change, Change([]byte("@@ -7 +9 @@\n-a\n+b\n")))
	require.NotEqual(t, change, Change([]byte("@@ -1 +1 @@\n-b\n+a\n")))
}
