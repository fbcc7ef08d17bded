package etcd

import (
	"io/fs"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
)

type countedExits int

func (c *countedExits) OnWrite(*zapcore.CheckedEntry, []zapcore.Field) { *c++ }

func TestOnlyAFullDiskEndsEtcdWithoutAPanic(t *testing.T) {
	var exits countedExits
	logger, err := newEtcdLogger(&exits)
	require.NoError(t, err)
	giveUp := func(cause error) func() {
		return func() { logger.Panic("failed to save snapshot", zap.Error(&fs.PathError{Op: "write", Err: cause})) }
	}
	require.NotPanics(t, giveUp(syscall.ENOSPC))
	require.Panics(t, giveUp(syscall.EIO))
	require.EqualValues(t, 1, exits)
}
