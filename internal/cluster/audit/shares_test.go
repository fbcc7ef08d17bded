package audit

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnyNumberOfAddressesLeaveRoomForUsers(t *testing.T) {
	const disk = 1 << 20
	log, err := Open(filepath.Join(t.TempDir(), "audit"))
	require.NoError(t, err)
	size := func() int64 {
		file, err := os.Stat(log.path)
		require.NoError(t, err)
		return file.Size()
	}
	log.FreeBytes = func() (int64, error) { return disk - size(), nil }
	for i := range 1000 {
		who := Caller{Address: fmt.Sprint(i)}
		if log.SharesTaken(who) < 1 {
			require.NoError(t, log.Write(&Entry{Address: who.Address, Detail: Detail{Query: strings.Repeat("q", 4000)}}))
		}
	}
	require.InEpsilon(t, disk/2, size(), 0.02)
	require.Zero(t, log.SharesTaken(Caller{User: "ann", Address: "1"}))
}

func TestFloodsShutOutNoOtherStrangerAndNoNamesake(t *testing.T) {
	const disk = 8 << 20
	log, err := Open(filepath.Join(t.TempDir(), "audit"))
	require.NoError(t, err)
	log.FreeBytes = func() (int64, error) {
		file, err := os.Stat(log.path)
		require.NoError(t, err)
		return disk - file.Size(), nil
	}
	flood := func(who Caller) {
		for log.SharesTaken(who) < 1 {
			require.NoError(t, log.Write(&Entry{User: who.User, Pushes: who.Pushes, Address: who.Address, Detail: Detail{Query: strings.Repeat("q", 4000)}}))
		}
	}
	flood(Caller{User: "ci", Pushes: true})
	for i := range 15 {
		flood(Caller{Address: fmt.Sprint(i)})
	}
	require.Less(t, log.SharesTaken(Caller{Address: "another"}), 1.0)
	require.Zero(t, log.SharesTaken(Caller{User: "ci"}))
}

func TestARotationThatFreesNoSpaceGivesNoNewShare(t *testing.T) {
	log, err := Open(filepath.Join(t.TempDir(), "audit"))
	require.NoError(t, err)
	log.FreeBytes = func() (int64, error) { return 1 << 20, nil }
	who := Caller{User: "ann"}
	for log.SharesTaken(who) < 1 {
		require.NoError(t, log.Write(&Entry{User: who.User, Detail: Detail{Query: strings.Repeat("q", 4000)}}))
	}
	require.NoError(t, os.Rename(log.path, log.path+".1"))
	require.GreaterOrEqual(t, log.SharesTaken(who), 1.0)
	require.NoError(t, os.Truncate(log.path+".1", 1<<16)) // As if it were compressed to a quarter.
	require.InDelta(t, 0.25, log.SharesTaken(who), 0.01)
}
