package rpc

import (
	"context"
	"time"
)

// Listen opens a stream and passes on its messages, until either fails or the
// peer says nothing for the length of silence. A paused peer keeps its
// connection open, so silence is the only sign of it.
func Listen[T any, Stream interface{ Recv() (*T, error) }](ctx context.Context, silence time.Duration, open func(context.Context) (Stream, error), each func(*T) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timer := time.AfterFunc(silence, cancel)
	defer timer.Stop()
	stream, err := open(ctx)
	if err != nil {
		return err
	}
	for {
		message, err := stream.Recv()
		if err != nil {
			return err
		}
		timer.Stop()
		if err := each(message); err != nil {
			return err
		}
		timer.Reset(silence)
	}
}
