package roles

import (
	"bufio"
	"io"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestALogThatNobodyReadsHoldsOnlyItsFirstLineUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, pipe := io.Pipe()
		log, began := slog.New(slog.NewTextHandler(newDroppingWriter(pipe), nil)), time.Now()
		log.Info("first")
		for range 1000 {
			log.Info("dropped")
		}
		require.Equal(t, logPatience, time.Since(began))

		lines := bufio.NewScanner(reader)
		require.True(t, lines.Scan())
		synctest.Wait()
		go log.Info("later")
		require.True(t, lines.Scan())
		require.Contains(t, lines.Text(), "later")
	})
}
