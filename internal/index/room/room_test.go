package room

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// accountOf returns that of a disk with 100 bytes free, of which 60 are its reserve.
func accountOf() *Account {
	a := NewAccount(func() (int64, bool) { return 100, true })
	a.Audit(func() *Books {
		books := &Books{Free: 100}
		books.Add(Replica{Merge: 40, Refiling: 10})
		books.Add(Replica{Merge: 30, Refiling: 10})
		return books
	})
	return a
}

func TestOnlyAWriterThatGivesItsRoomBackMayTakeTheReserve(t *testing.T) {
	a := accountOf()
	_, err := a.Claim(Need{Work: Copies, Peak: 50, Lasting: 50})
	require.Equal(t, Shortage{Copies, 10}, err)
	require.ErrorIs(t, err, syscall.ENOSPC)
	_, err = a.Claim(Need{Work: Upgrades, Peak: 130})
	require.Equal(t, Shortage{Upgrades, 30}, err)
	_, err = a.Claim(Need{Work: Merges, Peak: 100})
	require.NoError(t, err)

	require.Equal(t, []Shortage{{Copies, 10}, {Upgrades, 30}}, a.Waits(time.Time{}))
	require.Empty(t, a.Waits(time.Now().Add(WaitLasts)))
}

func TestAClaimCountsUntilTheBooksShowIt(t *testing.T) {
	a := accountOf()
	release, err := a.Claim(Need{Work: Pushes, Lasting: 30})
	require.NoError(t, err)
	require.EqualValues(t, 20, a.Lacking(Need{Lasting: 30}))
	a.Audit(func() *Books {
		release() // Too late for these books.
		return a.books
	})
	require.EqualValues(t, 20, a.Lacking(Need{Lasting: 30}))
	a.Audit(func() *Books { return a.books })
	require.Zero(t, a.Lacking(Need{Lasting: 30}))
}

func TestLargeWritersTakeTurnsAndSmallOnesPass(t *testing.T) {
	a := accountOf()
	release, err := a.Claim(Need{Work: Merges, Peak: 96})
	require.NoError(t, err)
	_, err = a.Claim(Need{Work: Merges, Peak: 60})
	require.ErrorIs(t, err, ErrTurn)
	_, mayGamble := a.ClaimAlone(Need{Work: Merges, Peak: 200})
	require.False(t, mayGamble)
	releaseSmall, err := a.Claim(Need{Work: Merges, Peak: 10})
	require.NoError(t, err)
	require.Empty(t, a.Waits(time.Time{}))

	release()
	releaseSmall()
	_, mayGamble = a.ClaimAlone(Need{Work: Merges, Peak: 200})
	require.True(t, mayGamble)
}
