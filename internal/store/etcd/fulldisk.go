package etcd

import (
	"go.etcd.io/etcd/client/pkg/v3/logutil"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"

	"github.com/spur-search/spur/internal/store/durable"
)

// newEtcdLogger leaves out warnings, which come many times a second while a peer is down.
func newEtcdLogger(exit zapcore.CheckWriteHook) (*zap.Logger, error) {
	config := logutil.DefaultZapLoggerConfig
	config.Level = zap.NewAtomicLevelAt(zapcore.ErrorLevel)
	return config.Build(zap.WithPanicHook(exitIfDiskIsFull{exit}))
}

// exitIfDiskIsFull follows each message with which etcd gives up. A full disk is no bug, so the process
// ends with that message and no panic, as it does when etcd's write-ahead log has no room.
type exitIfDiskIsFull struct{ exit zapcore.CheckWriteHook }

func (h exitIfDiskIsFull) OnWrite(entry *zapcore.CheckedEntry, fields []zapcore.Field) {
	for _, field := range fields {
		cause, _ := field.Interface.(error)
		if durable.IsFull(cause) {
			h.exit.OnWrite(entry, fields)
			return
		}
	}
	zapcore.WriteThenPanic.OnWrite(entry, fields)
}
